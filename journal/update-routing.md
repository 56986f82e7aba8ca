# Routing updates

## Problem

A log entry costs far more than an update: in the [design study](design-study.md), Ratis took 4 cores at 50 ms batches and up to 9 at 20 ms. Acknowledgements must still have a p99 of 100 ms, writes must resume within 1.5 s of a failure, and an update without a timestamp must never apply twice.

## Decisions

**Deduplicate batches in the state machine.** The alternative was to resend only timestamped updates and to report the rest as `UNAVAILABLE`. That is also wrong in small ways: a resent update that had applied reports `applied: false`, and a delayed first attempt can apply after its retry reported `NOT_FOUND`. With a session id and a batch number, every batch can be resent, and sent to a new leader while the old call is still open.

**Poll for terms instead of following hints.** A follower's hint names a paused leader until the election ends. Asking all replicas which term they lead needs no timeout on the old call, and one poll per node covers all its partitions.

**Delay by the size of the previous flush.** A fixed tick makes a sequential client wait a whole tick per hop. A token bucket only postpones that. 1 ms per update of the previous flush reaches the maximum delay above 1,000 updates/s and is near zero when idle.

**Answer lookups from the leader's memory.** Lookups first went through the log. With a cold cache nearly every request then took two paced commits. A grant is safe however old it is, so only a missing entry needs the log.

**Screen every batch.** Redirects were expected to be rare, and stayed in the log. But a request is as slow as its slowest update, and after a bulk load the region map is redrawn: the benchmark's acknowledgement p50 was 23 ms at scale 0.03, without migration, and 76 to 78 ms at scale 0.1, about three paced commits. An fsync took about 1 ms. The leader now withdraws every operation that would change nothing, and answers it at once. The gateway acts on that only if it has not resent the batch, because another attempt could execute the operation. Skipping the delays for redirected updates was rejected on an estimate of five times as many entries during a migration.

## Measurements

Three nodes and three gateways in one process over loopback with fsync, without the engine; 40 partitions, 2,000,000 trucks, uniform open-loop load of 60,000 updates/s in requests of 50; 15 s per figure. The machine was a shared 32-core AMD EPYC with a load average of 20 to 33. The harness was a throwaway, and the versions were not alternated.

| Case | Request p50 / p99 |
| --- | --- |
| Lookups through the log | 74 / 132 ms; 91 / 264 ms in the first 15 s |
| Lookups from memory (with row prefetching, not measured apart) | 39 to 40 / 64 to 75 ms in three runs; 66 and 132 ms at p99 in the first 15 s |
| One node stopped | no errors; slowest request 992 and 1,015 ms in two runs |

Loading the 2,000,000 trucks took 11.4 to 14.9 s. The process used 3.2 cores, Raft and the load generator included: 0.8 on the Raft threads (apply included), 0.9 on the network threads and 0.35 on the routers.

These figures predate screening. With it, and handoff batches of 500, `bench --workload independent --scale 0.1` gave an acknowledgement p50 / p99 of 56 / 126 ms in one run at a load average of 93. The 76 to 78 ms before it were measured with `anticorrelated`.
With handoff batches of 1% as well, `anticorrelated` at scale 0.1 gave 52 / 71 ms in one run of 20 s at a load average of 69, against 76 / 115 ms before both changes.

## Owners without redirects

A gateway learned an owner only by updating that truck. With 2,000,000 trucks and 20,000 updates/s per gateway, 7% of the updates were redirected, and 17% at four times that scale.
So nearly every request missed a proposal and took a second round. The cache also had 4,194,304 entries in sets of four, for 5,000,000 trucks.

| option | verdict |
| --- | --- |
| Read the local replicas' rows | Gained 27 ms at p99 in a prototype, but a gateway of its own has no replica. |
| Writers choose a gateway by the truck's id | Makes each cache smaller, but no warmer, and needs every client's help. |
| A subscription of its own to each partition | Another stream, with its own failover and flow control. |
| **Hints on the replies to batches** (`OwnerHints`) | Chosen. Each operation earns 32 hints of 8 bytes: one pass over the partition's rows, and then arrivals. A gateway without writers gets none. |

A hash of 32 bits, which the row table already has, was too short: 0.1% of 5,000,000 trucks would collide, which is one redirect in every large request. The cache now stores 48 bits and grows.

With redirects gone, the send tick between two proposals served nothing, so gateways send once per proposal.

| run | redirected updates |
| --- | --- |
| `anticorrelated` at scale 1.0, before (the design study) | 7% |
| the same with `long-burst`, at 103,000 updates/s, 35 s after the load began | 0.007% |

The gain in the acknowledgement's latency was not measured by itself: every run that had the CPUs to itself also had other changes.
A driver without queries failed to isolate the write path, because zones now load before their first query. It was removed again.

## The write path after that

The last run above, on 32 shared vCPUs that were saturated. Cores are by thread, and shares by the profiler.

| work | cores | largest parts |
| --- | --- | --- |
| Raft threads | 0.71 | executing updates 42%, parsing entries 12%, the handoff planner's scan 9%, screening 5% |
| update requests on the gateways' event loops | about 0.3 | parsing 0.09 |
| routers, and the virtual threads that finish requests | 0.15, 0.14 | |
| proposals, log, feed, snapshots | 0.06, 0.05, 0.07, 0.04 | |
| all peer transport, with candidates and answers | 0.57 | 200 of 7,600 messages a second are batches and replies |

That is about 2.1 cores at 103,000 updates/s. **A flat encoding was not built.** All parsing and serializing of the internal form is about 0.15 of those cores, and it would add a second entry format to every reader.

**Not built either: partial responses.** A request still waits for its slowest partition. Failing its stragglers early would make a retry report `applied: false` for an update that applied. It needs a streaming call.

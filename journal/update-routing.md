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

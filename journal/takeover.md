# Takeovers and new leaders

## Problem

A kill at scale 1.0 delayed answers by about 4 s, against a target of 2 s. An [earlier timeline](silent-failures.md#a-kill-at-scale-10) showed zones that
waited for new leaders, and builds that used few cores. The plan was a second replica with warm certificates, and streams that continue from the zone's sequence.

All figures are for `anticorrelated` on one AMD EPYC VM with 32 vCPUs, **which ran unrelated builds and benchmarks throughout**. CPU times vary by about a fifth.

## CPU time of each step

`bench/engine/run --scale 0.3 --partitions 12 --zones 9 --intervals 3,3 --standbys 3 --leader-changes 6 --seed 77`, with the server's ticks. Zones and partitions have
nearly their sizes of scale 1.0: 134,000 candidates with 1,060 queries, and 50,000 trucks. Means of six takeovers, and of two rounds of leader changes, in seconds:

| step | before | after | on 8 idle cores | change |
| --- | --- | --- | --- | --- |
| Copy the standby's table | 0.015 | 0.008 | 0.008 | One copy of its array, instead of an array per truck that collections then copied. |
| The assembler's index and filters, on a second thread | 0.22 | 0.19 | 0.19 | It applies no batch, so it needs no private copy of the trucks. |
| The zone's certificates | 1.07 | 0.97 | 0.31 | None: the difference is within the noise. |
| Register the queries | 0.39 | 0.03 | 0.03 | Only partial certificates have stored values, so the others are masked out before the scan. |
| Replay 0.5 s of the tail | 0.08 | 0.08 | 0.03 | None. |
| **A takeover** | **1.78** | **1.28** | **0.38** | |
| A new leader's certificates and 9 streams | 0.48 | 0.37 | | Digests and reach radii are columns. A truck that the zone holds is tested against the filters only later. |
| The zones' inventories for it | 0.086 | 0.022 | | Digests are a column. |

The steady load did not change: 0.48 and 0.49 cores in partitions, and 1.40 and 1.38 in zones. The columns take 8 bytes per candidate and 12 per truck of a leader.

A certificate takes 3 to 5 µs, with two searches that visit 30 to 55 trucks, and closed trucks are the cheapest. So hints from the owner would gain little. A fifth of the
build is serial, in a dozen steps of which none exceeds 3% of it.

**Roofline.** A node of three has 11 zones and 13 leaderships, which take about 24 s of CPU time with their streams. A node of six takes half of that.

## Warm followers

`--warm-followers` with 12 leader changes, otherwise as above:

| the next leader | partition cores at scale 0.3 | a change of leader |
| --- | --- | --- |
| builds its certificates at the failure (chosen) | 0.49 | 0.34 to 0.41 s |
| keeps them warm | 0.84 | 0.05 to 0.06 s |

At scale 1.0 that is 1.2 cores all the time, to save 4 s of CPU time once. New leaders are not on the critical path either: their streams are ready before the last zone's certificates. So
warm followers exist only in the benchmark.

Inventories stay. With cached digests they take 1 to 4 ms per zone and partition, and their round trip overlaps the leader's build. A stream that continues from a
sequence would save only that, and takeovers and splits would still need them.

## Passive against active standbys

The same runs apply one zone's log to a table, and to a second evaluator with all queries, whose deltas are discarded:

| standby | cores per zone | memory per zone | for 32 zones | at a takeover: CPU time, on 8 idle cores |
| --- | --- | --- | --- | --- |
| passive (chosen) | 0.001 to 0.002 | 33 MB | 0.05 cores, 1.1 GB | 1.28 s, 0.38 s |
| active | 0.10 to 0.19 | 123 MB | 3 to 6 cores, 3.9 GB | 0.19 s for the filters, on one thread |

So an active standby saves 0.2 s where cores are idle. Where they are not, it saves 12 s of CPU time per failed node of three, but permanently takes a quarter to a half of the 12 spare cores of
a 32-core machine. It exists only in the benchmark.

## On a cluster

The roofline did not explain the real times, so the nodes ran with a CPU profiler and a log of deoptimizations. Three nodes and the driver shared 24 of the vCPUs, at scale 0.5
with 20 partitions. The killed node had 5 zones and 7 leaderships. **Each row is one kill, and the other load differed between rows,** so only the profiles prove a cause.

| version | seed | highest freshness | what the profile showed |
| --- | --- | --- | --- |
| Before, with the history checker | 71 | over 7 s | The optimizing compiler took 18.5 s of CPU time in 7.5 s, at three times the engine's priority. |
| The steps above, and the compiler throttled | 73 | 8.7 s | `Sectors.raiseBounds` ran unoptimized for over a second. |
| Also kernels never inlined | 75 | 5.6 s | Index builds ran in the interpreter, for 5 s of CPU time instead of 0.3. |
| Also idle machine code kept | 75 | 2.5 s | Under a tenth of the engine's time was in unoptimized code. |
| The same without the throttle | 75 | 3.6 s | The compiler took 5 to 7 cores instead of 2. Two partitions had no stable leader for 1.6 s. |
| Throttled, with prompt elections | 76 | 3.1 s | All leaders were elected after 0.33 s. The CPUs were saturated from 0.5 to 2.5 s. |

- **The JVM discards the code of a failover.** It unloads compiled methods that have been idle for some marking cycles, and the heap trimmer starts such cycles. A minute after the load,
  the code that builds an index ran in the interpreter, with no deoptimization in the log. So no warm-up could help. `-XX:NmethodSweepActivity=0` keeps it.
- **An inlined kernel has no optimized code of its own.** A build of 150,000 certificates takes branches that the node has never seen, which deoptimizes the kernel's caller. With 20 kernels
  never inlined, two simultaneous runs in process (scale 0.15, seed 78, the last 10 s) took 0.53 instead of 0.56 cores in zones, 0.20 instead of 0.22 in partitions, and 0.11 instead of 0.15 for moves.
- **The compiler competes with the rebuilds.** A peer's failure causes about 500 deoptimizations, nearly all in gRPC, Netty, Raft and routing. The throttle confines the optimizing
  compiler to one CPU for 3 s. The last certificates were built after 1.8 s with it, and 2.6 s without. Fewer compiler threads would slow every start, and a lower priority cannot be raised again.
- **Failure:** the throttle came first, and made the two faults above several times longer. It is safe only while the engine needs no compilation in a failover.
- **Elections ran into the takeovers.** The preferred follower campaigned at its next heartbeat, up to 150 ms after the other had. Votes then took 100 to 280 ms, and a late grant of a pre-vote let the loser
  depose the winner. In four earlier kills, the last leader started after 0.9 to 1.2 s. It now campaigns 15 ms after the stream ends, and such grants are dropped.

Timeline of the kill that took 2.5 s:

| seconds | step |
| --- | --- |
| 0.2 | The killed process's sockets close. |
| 0.3 | The takeovers begin. |
| 0.3 to 0.7 | Their serial steps, and the new leaders' first builds |
| 0.7 to 1.8 | The zones' certificates, beside the snapshots of all new streams, which end at 1.6 s |
| 1.7 to 2.0 | The tails are replayed. |
| 2.0 to 2.2 | The first own cuts. They include updates from 0.25 s before the kill. |

The runs of the third and the last row also restarted the node, and then stopped another cleanly. The highest freshness was 0.9 and 0.6 s during the restart, and 1.5 and 1.0 s during the stop.
No sampled answer was wrong in the last five rows, and each run reset 5 to 53 of the 15,000 queries.

`bench --fault kill,restart` at scale 0.4 (seed 77) compared 368 answers on a busier machine, whose recorder stalled for 11 s in all. After the kill, writes resumed in 1.2 s, every query was fresh
in 3.3 s, and 0.2% were reset. The clean stop delayed answers by up to 0.6 s, and the nodes' returns by 2.0 and 1.8 s, without a reset. Only `listing` failed, and its reported cases precede the faults.

## Scale 1.0

Three nodes and the driver on an otherwise idle VM of 32 vCPUs, with seed 881 and without a profiler. One kill each, 30 s into the load. The second commit also has changes to ticks, routing and
admission, and the first run's vCPUs waited 86 s for their host against 10 s, so not all of the difference is due to the changes above.

| commit | server cores before the kill | certificates built | first own cuts | highest freshness | ack p99 in the 5 s after the kill | reset, of 30,000 | answers verified, wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c3d5be4 | 20.5 | 2.6 to 3.7 s | 4.5 to 5.2 s | 6.3 s | 2.6 s | 80 | 7, 0 |
| 76b2141 | 16.5 | 2.2 to 3.7 s | 2.7 to 4.4 s | 4.7 s | 3.4 s | 53 | 14, 0 |

Acknowledgements were later in the second run, and the cause is not known. The throttle leaves deoptimized network code unoptimized for 3 s, so compare with
`-Dskyline.disableCompilerThrottle=true` first. At scale 0.5 the p99 was 1.4 and 1.6 s with the throttle, and 2.2 s without it in the run with late elections.

## What is left

- **The target of 2 s is missed on one shared machine,** whose CPUs are saturated: at scale 0.5, of about 22 busy cores, the driver takes 4 to 7, the steady work 8, and the compiler 2. At scale 1.0 about 10 cores
  are spare for 24 s of rebuilds, so 2 s is below that machine's roofline. Separate machines have not been measured with these changes.
- A zone's 1.3 s of CPU time is near the floor of a passive standby. Where cores are idle, the steps above add up to about 1.3 s from the kill, which is an estimate.
- A leader marks the trucks that reach a zone again after its takeover, although it has just closed a stream for the same tile. Those streams take an estimated 3 s of CPU time per kill at scale 1.0.

## The cost of a change of leader

`bench/engine/run --scale 0.3 --partitions 12 --zones 9 --intervals 3,3 --leader-changes 6 --seed 771091` at 5887ede, on 8 vCPUs of a busy machine. Means of two rounds,
for a partition of 50,000 trucks. No update arrives during a change.

| work | per change |
| --- | --- |
| Snapshots, leader to zones | 67 and 69 KB, or 7.5 KB per zone. That is 1.4% of [a whole one](shared-feedback.md#streams-that-continue). Their trucks are not counted. |
| Inventories, zones to leader | About 1.1 MB, computed from 12 bytes for each of 10,100 candidates per zone |
| CPU time of the new leader | 0.57 and 0.30 s |
| CPU time of each zone | 8 and 1 ms |

So a zone keeps its trucks and certificates, and almost nothing is resent. A stream does not continue from the zone's sequence, though: it starts with an inventory's round trip,
the new leader builds its certificates, and no follower can serve it.

# The zone log, and passive standbys

## Problem

Every change of a zone's owner rebuilt it from all partitions and sent every answer again: 11 to 15 s after a kill at scale 1.0. An active
standby, which was the same zone without queries, removed the rebuild. But it doubled the shipping and the certificate work, so its budget turned it off at
full load. Its cuts also differed from the owner's, so no query could [resume](resume.md). The target is 2 s, with 99% of the queries resumed.

Unless stated, figures are from `bench --workload anticorrelated --scale 0.5` on six nodes and a driver, each an 8-vCPU AMD EPYC VM whose network
also takes CPU time. A killed node restarts after 8 s. **Each row is one run with its own seed, and the engine changed between rows.**
A kill's figure is the highest freshness in the 10 s after it.

## Active against passive

| standby | zone threads, cores on 5 nodes | shipped per update | memory | kills | queries reset, of 15,000 |
| --- | --- | --- | --- | --- | --- |
| active, with no memory limit | 4.5 to 4.8 | 5.6 | 17.9 GB | 3.3 and 3.6 s | 7,417 |
| passive, first version | 3.0 | 2.7 | 14.3 GB | 5.1 s | 6 |
| passive, after the steps below | 2.7 to 3.1 | 2.5 | 17.4 GB | 2.8, 2.1 and 2.9 s | 41, with a restart |

The active standby still has the better 99th percentile during a kill: under 1.0 s, against up to 1.9 s. It has no certificates to build,
and its time goes to resets, which most queries pass early. An active follower of the log would have both gains, for the cost of a
second evaluator. The following state is that, but only planned moves use it.

## Design

| choice | alternative | reason |
| --- | --- | --- |
| The owner pushes to the first fallback of the route | Gateways request standbys | Only the owner knows which zones are loaded, and placement has one source. |
| The log's progress is the fallback's sign of the owner's health | Probes | It costs no message, and also shows an owner that is cut off from partitions. |
| A checkpoint is ranges of slots between the entries | One copy | A copy of 35 MB would stop the zone for 30 ms and needs a buffer. Parts need no snapshot, since later entries overwrite them. |
| The table lags, and the tail leads to the present | A current table with undo records | The evaluator can only move forwards. |
| The assembler restores a private copy on a second thread | One after the other | Its index and filters take 0.25 s, and new leaders' announcements would wait for the build. |
| A successor follows the log until the owner has no clients | It subscribes while it warms up | Two assemblers publish different cuts, so every query would be reset. Aligning their cuts [was tried and undone](bugs/hotspot-lags.md#failed-attempt-successors-subscribe-first). |

The simulation found one flaw in its first 25 seeds, and failed 19 of them. After a pause the old owner had its own cuts, so queries were reset as they
returned. It now starts again from the fallback's log. 700 seeds have passed since.

## Roofline

One zone of 183,000 candidates, on one thread in process:

| step | CPU time |
| --- | --- |
| Certificates, which up to 8 threads share | 1.0 s |
| The rest of the evaluator's load, on one thread | 0.3 s |
| The assembler's index and filters, beside those | 0.25 s |
| Registering 1,100 queries (profile on the cluster) | 0.3 s |

So eight idle cores need about 0.7 s. The best takeover answered after 0.75 s.

## Steps

| change | certificates built after | kills |
| --- | --- | --- |
| First version | 1.6 to 5.6 s, also at scale 1.0 | 5.1 s |
| The same run with `-XX:+AlwaysPreTouch` on every second node | 0.6 and 0.8 s there, 2.7 to 4.1 s on the others | 5.7 and 6.3 s |
| Stores get their size at once, and a heap reserve of 2 KB per truck | 0.7 to 2.6 s | 4.4, 5.5, 5.1 and 3.0 s, in two runs |
| All resumptions in one round trip, a takeover in the warm-up, and no copy of the checkpoint kept | 1.3 to 2.1 s | 3.5, 3.6 and 3.0 s; a pause 3.0 s |
| A resumed query takes over the restored one | 1.0 to 1.8 s | 2.8, 2.1 and 2.9 s |

- **Wrong guess:** that the engine was slow. Samples showed 1.5 s of Java work per zone in a build of 2.5 to 3 s, with idle cores. The time went to the first touch of
  new heap: threads took up to 200 ms to reach a safepoint. Growing arrays by a third at a time had allocated 1,030 MB per takeover; it is now 400 MB.
- The reserve of 2 KB per truck left collections of 100 to 200 ms, because the young generation grew into it. With 3 KB, one of 10 takeovers at scale 1.0
  had a pause over 100 ms. At 2 KB, memory on six nodes rose by 2 to 3 GB.
- The time from a zone's first own cut until its last query was fresh fell from about 0.7 to 0.2 s with the single round trip, which was measured with two other changes.
- Reusing the restored query cut the step between the replay and the first tick from 0.25 to 0.4 s to under 0.13 s.

## Scale 1.0

| filling of the reserve | kills | the minute after each, while the node rejoins and gets zones | queries reset, of 30,000 | memory |
| --- | --- | --- | --- | --- |
| all at once, 10 s after a takeover | 8.4 and 4.1 s | up to 9.1 and 8.1 s | 427 | 29.6 GB |
| 32 MB/s | 3.9 and 4.1 s | up to 1.4 and 3.0 s | 42 | 24.4 GB |

**Failure:** the first version of the reserve touched a gigabyte per node within seconds. The two runs also differ in seed and in the hosts' other load, so
pacing may not explain all of the difference. In the second, the last zone had its own cut 3.5 s after each kill, and all 57 sampled answers were right.

## With the history checker

Seven runs of `bench --fault` at scale 0.05 and 0.1, each with three nodes and the driver on one such VM, injected 46 faults in quick succession and compared
5,932 answers. No run violated `durability`, `exactness`, `monotonic_cuts`, `no_mixing` or `freshness`.

| fault | count | every query is fresh | faults that reset over 1% of the queries |
| --- | --- | --- | --- |
| `kill` | 19 | 0.2 to 4.3 s | 5 |
| `restart` | 8 | 0.2 to 0.5 s | 1 |
| `pause` | 7 | 1.0 to 3.5 s | 3 |
| `partition`, `one-way-partition`, `link-loss` | 10 | 0.3 to 7.0 s, mostly only after the repair at 5 s | 2 |
| `overlap` | 2 | 1.9 and 4.1 s | 2 |

Those 13 faults reset 5 to 55% of the queries. Four were examined. Three came within 2 s of a planned move: a follower has no standby of its own, and its predecessor closes
the queries that have moved. In the fourth, the standby was on a node that had just recovered, and a gateway passed it over for its probation.
`listing` failed in every run, and the reported cases precede the first fault. `rejoin_freshness` failed in one, after an `overlap`.

## What is left

- The target of 2 s is missed.
- A follower could forward the log, which would close the gap around planned moves.
- In the 3 s after a kill, the five survivors spend 7 to 8 more CPU-seconds in zones, 2.5 in new leaders, and 4 to 10 in the optimizing compiler. The nodes that
  get both leaders and a zone are saturated, while a third of the cluster idles. Four fifths of that compilation is outside the engine, in code that
  had never seen a failure. A warm-up of the engine cannot reach it.
- A clean restart kept the 99th percentile at 0.85 s and the maximum at 2.0 s, while a node received checkpoints and grew its heap. When a successor stops following,
  its queries wait 0.25 to 0.7 s for its first own cut.
- Merged zones, and shards that are joined, have no common log and reset their queries.

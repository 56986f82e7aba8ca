# What grows with the scale, and what holds the memory

Two targets were measured after [the new pruning in partitions](partition-pruning.md), and **both are missed**. The machine was a 32-vCPU Xeon that other work shared, at a load average
of 20 to 110. Every figure is of a single run, and no verified answer was wrong.

## Cost per update by scale

The target is a growth of at most 25% from `realtime` at scale 0.1 to the largest that fits. These are µs per update of `bench/engine/run --workload realtime --partition-tick-ms 50`.
The large runs measure only 2 to 3 s after a warm-up of 3 to 4 s. The small ones measure 4 to 20 s after 6.

| scale, partitions, zones | build | partition | assembly | evaluation | moves | total | shipped | answer entries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.1, 4, 4 | fd924660 | 2.4 | 1.6 | 36.7 | 5.6 | 46.3 | 1.36 | |
| 0.8, 32, 32 | fd924660 | 4.4 | 2.6 | 56.7 | 8.0 | 71.7 | 2.06 | |
| 0.1, 4, 4 | 087d01b3 | 2.3 | 1.1 | 33.5 | 5.3 | 42.2 | 1.37 | |
| 0.8, 16, 12 | 087d01b3 | 3.5 | 1.2 | 62.9 | 12.4 | 80.0 | 1.49 | |
| 0.1, 4, 4 | 54449f4b, profiled | 2.2 | 1.1 | 37.8 | 4.8 | 45.9 | 1.37 | 30.5 |
| 0.8, 32, 32 | 54449f4b, profiled | 4.6 | 1.7 | 63.5 | 8.0 | 77.8 | 2.06 | 60.7 |

The growth is 55 to 70%. The partitions' term was 17 µs plus 5 for each reached zone, and is now 2 to 5 µs in all, so it explains only 2 µs of the 25 to 32.

**The output itself doubles.** Eight times the queries get twice the answer entries per update, because an answer grows with the fleet. In the profile, comparing certificates with queries
grew from 11.4 to 22.0 µs, building certificates from 6.4 to 10.5, and the rest of the evaluation from 20 to 31. Events per update rose by a third.

**Wrong guess:** that fewer, larger zones would flatten it. Twelve zones ship 28% less than 32, but were no cheaper: the copies that they save are the cheap ones, and a move scans a larger zone.
A full-load run of other processes overlapped that row, which probably inflated it. So larger zones save memory (5.9 million candidates instead of 8.0), and no CPU time.

`realtime` at scale 0.2 was not run on real nodes.

## Memory

The target is 14 GB for `anticorrelated` on three nodes with one evaluator per zone. That configuration was not measured here. These runs had two, of which control shed some:

| build | partitions | resident, GB | end to end: p50, p99, maximum | note |
| --- | --- | --- | --- | --- |
| 85c7dc05 | 15 | 15.9 to 18.8 | 0.28, 1.6, 3.6 s | Zones still changed their sources all the time. |
| 39b69a21 | 40 | 19.2 to 26.1 | 0.59, 2.6, 4.4 s | A CI run shared the machine. It was meant to have 16 partitions and one evaluator, but a port was in use. |

Heap dumps attribute the live data:

| holder | bytes | at the full load |
| --- | --- | --- |
| a zone | 1,030 per candidate: certificate 365, truck 220, and about 30 columns and tables with 445 | 3.7 GB for 16 evaluators of 225,000 candidates, and 4.4 GB with 40 partitions |
| a replica's rows and directory | 290 per truck | 0.56 GB per node |
| a replica's engine | 420 per truck: its copy of the truck 230, and the pruner with its hidden trucks 190 | 0.8 GB for each streaming replica of all partitions; it was 1.5 |
| a zone's log of deltas | | 32 MB per evaluator |

With one evaluator that is 7 to 8 GB. The JVM's native memory is 0.65 GB per node, and the free heap at least 0.5. **The rest is growth under load that is not explained.** In the second run a node's heap
rose from 5.2 to 6.6 GB in the first 35 s of updates, with the same zones. In the engine benchmark, 50 s of updates grew the zones by 8% and the partitions' engines not at all. So look outside the engines:
at the logs of deltas, Raft's entries, the rows' replaced pages, and the backlog of that late start.

| change | gain |
| --- | --- |
| The new pruner | 550 → 190 bytes per truck and streaming replica |
| A large store grows by an eighth instead of a third | The certificates of four zones grew from 251 to 282 MB in one step. A third would have given 335. |
| The pruner shares the certificates' chunked reverse lists | 421 → 407 MB per million trucks |
| Points from the intrinsic sine and cosine, trucks copied straight into kept buffers, ids compared in place | Those sites were about 12% of a node's allocation of 1 GB/s. The rate was not measured again, and the CPU time did not change. |
| Keeping only records in the partitions' engines, without their points | An estimated 0.16 GB per streaming replica, for trigonometry in each snapshot. Not built. |

## The first seconds

In both runs the warm-up was late, with maxima of 5.9 and 8.3 s. **Wrong guess:** that cold code is slow then. In a profile of one node over the first 10 s of the second run, interpreted and
quickly compiled frames had 2.5% of the samples, against 2.3% half a minute later. The optimizing compiler had 12% instead of 5%, the collector 13% instead of 10%, and zones 46% instead of 34%.
The machine had no idle CPU, so this does not show what an idle one does. Young pauses averaged 38 ms: 13 to copy objects and 10 to scan cards.

With all zones loading at once in new JVMs, 28 evaluators were live after 8 to 11 s, and the last four after 16 to 17 s. One zone in a warm JVM took 1.5 to 2.2 s in the first run, and 4 to 7 s in the second.
The partitions' first build is about 8 µs per truck on each streaming replica, and assembly 2 µs per candidate. Neither was shortened much.

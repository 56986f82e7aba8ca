# The first seconds of a load

## Problem

At the full load of `anticorrelated`, answers were up to 3.5 s late in the first seconds with one evaluator per zone, and 4.5 to 7 s with two.
[An earlier entry](bugs/late-at-start-of-load.md) blamed the compiler.

## Causes

All full-load runs had an idle Xeon VM with 32 vCPUs. One run logged every collection, sampled the phases each second, and profiled the first 6 s.

| suspect | finding |
| --- | --- |
| **Growth of the heap** | The heap had shrunk while the node was idle, and the load then added 700 MB. A full heap grows inside the pause, region by region, and nearly one thread at a time takes the page faults. Pauses of 150 to 440 ms followed each other, about 20 per node during the zones' loading and the load's start. The first touch of 1 GB took 0.14 to 3.0 s on this VM. |
| **Admission** | With one evaluator, a zone's tick took 62 ms instead of 32 for 3 s, which is harmless. Yet requests waited up to 2 s for admission. See [write-admission.md](write-admission.md). |
| **The compiler** | C2 took 6.5 cores in the first 2 s, 2.7 in the next 3, and still about 1 after 25 s. Before the load it had used 75 s per node. Two fifths of its time in the load went into methods that it had compiled before. The longest compilations, of up to 0.8 s, were callbacks that inline a whole protocol stack. |
| Deoptimized vector kernels | Not found. No profile had the Vector API's fallback. |
| Lazily built state | Found for `highway`: the engine benchmark spends 223 µs per update in the first 4 s, and 38 later. A warm node shows the same. |

## The heap

The heap now starts at 4 GB, and expands to four times its content whenever that fills half of it. The untouched part takes no memory. It shrinks only after 16 GB of
allocation without growth, so under load, or after 5 idle minutes. Growth after that expands it again in one step.

| | before | after |
| --- | --- | --- |
| pauses over 80 ms, per node and run | 20 to 23 | 0 |
| maximum delay in the warm-up, one evaluator | 3.5 s | 1.3 s, with admission off, so that is not the heap's gain alone |

| option | verdict |
| --- | --- |
| Start at the maximum | The first version. G1 touches its whole bitmap, which took 436 MB beside a heap of 24 GB with 1 GB in use. |
| Shrink 30 collections after the peak | The second version. The garbage of the zones' loading hid the later growth, and the subscriptions supplied the collections, so the heap shrank as the load began. Growth now counts from the smallest size. |
| Shrink, and expand again at once | Not built. Each expansion moves the young generation to untouched pages, and the old ones stay resident. |
| Touch new pages on a background thread | Not built. The next pause uses the new top of the heap within 0.4 s. |
| Generational Shenandoah | One run with one evaluator: a p99 of 225 ms against 217, 15.1 cores against 13.8, and 32 GB against 14.7. **Wrong guess:** that G1's steady pauses of 15 to 25 ms decide the p99. |

**Open.** In runs of `world` and `realtime`, a heap that had shrunk expanded again within 20 s, with one or two pauses of 200 to 300 ms. Each such expansion now doubles the allocation that the next shrinking needs.

## The young generation

A collection copies the data that is in flight, 60 to 120 MB, whatever the size of the young generation. With 384 MB, `realtime` at 174,000 updates a second had five pauses a second of about 27 ms,
and the collector took 2.4 of 17.4 cores. The survivor space of 48 MB overflowed, so marking started every 2.5 s.

The young generation now has 96 MB per core of the node, between 384 MB and 1 GB, and at most a twelfth of a large heap. A fifth of that may survive. On three nodes with 32 cores that is 768 MB, which costs 1.15 GB of resident memory in all.
By calculation it halves the number of pauses. Letting G1 choose the size was not tried: it follows the pause goal, which the pauses already reach.

## The compiler

One node and the driver on 4 vCPUs, `anticorrelated` at scale 0.08, one run each while the other vCPUs were busy. The compiler's work does not depend on the scale.

| flags | C2 before the load, s | in its first 24 s | zones and gateway afterwards, cores |
| --- | --- | --- | --- |
| default, `InlineSmallCode=2500` | 40.7 | 13.6 | 0.43, 0.29 |
| `MaxInlineLevel=6`, `FreqInlineSize=150` | 34.0 | 11.4 | 0.45, 0.29 |
| `InlineSmallCode=1000` | 35.6 | 9.9 | 0.45, 0.27 |
| **`InlineSmallCode=500`**, with the thread counts of 32 cores | 27.8 | 7.9 | 0.42, 0.30 |

In the engine benchmark, run side by side, the zones took 0.179 cores with 500 and 0.182 with 2,500 on `anticorrelated`, and 0.193 and 0.209 on `highway`.
No method of the engine passes a vector to another, so less inlining boxes none.

The ahead-of-time cache was not tried again. JDK 25 links no classes ahead of time beside an incubator module, and [its profiles gained nothing measurable](launcher.md).

## A restart of all nodes

The target is fresh answers 15 s after the processes start. One run at the full load, with two evaluators and no class archive, **took about 45 s.** Nothing was changed for it.

| seconds | step | cores in use |
| --- | --- | --- |
| 0 to 5 | The JVMs start, and the ports open. | |
| 5 to 20 | Each node's Raft thread installs its snapshots and replays its logs, for about 8 s of CPU time. Those long steps delay the elections: control had a leader at 15 s. | 18 to 25, of which C2 took 5 to 13 and reconnecting clients 2 to 4 |
| 14 to 24 | The partitions' engines build, for about 75 s of CPU time. | 18 |
| 24 to 30 | Both evaluators of every zone build. | 23 |
| 30 to 45 | Queries open, on both evaluators. The writers' backlog then takes all free cores. | 16 to 26 |

The steps are in series, and take about 800 s of CPU time together, so 15 s needs less work and not only more threads. In order of their likely gain: apply the groups' logs on several threads,
load second evaluators only after the first answers, and keep the partitions' certificates in their snapshots.

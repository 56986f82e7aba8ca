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

The heap now starts at 4 GB, and expands to four times its content whenever that fills half of it. The untouched part takes no memory. It shrinks only after 30 young
collections without growth, so under load, or after 5 idle minutes. Growth after that expands it again in one step.

| | before | after |
| --- | --- | --- |
| pauses over 80 ms, per node and run | 20 to 23 | 0 |
| maximum delay in the warm-up, one evaluator | 3.5 s | 1.3 s, with admission off, so that is not the heap's gain alone |

| option | verdict |
| --- | --- |
| Start at the maximum | The first version. G1 touches its whole bitmap, which took 436 MB beside a heap of 24 GB with 1 GB in use. |
| Shrink, and expand again at once | Not built. Each expansion moves the young generation to untouched pages, and the old ones stay resident. |
| Touch new pages on a background thread | Not built. The next pause uses the new top of the heap within 0.4 s. |
| Generational Shenandoah | One run with one evaluator: a p99 of 225 ms against 217, 15.1 cores against 13.8, and 32 GB against 14.7. **Wrong guess:** that G1's steady pauses of 15 to 25 ms decide the p99. |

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

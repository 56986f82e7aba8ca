# K24: nodes with less than a core may keep slow vector kernels

**Admitted by** the repository: [the demo goes stale on 2 vCPUs](../restarts.md). **The kernels are fixed. The demo can still be stale for a moment.**

**Cause.** Such nodes collected no type profiles, so the optimized kernels allocated their vectors for good, as in [K10](hotspot-lags.md).
Allocation shows that on a busy machine too. These are the MB of the third full warm-up in one JVM, with the other compiler and collector flags of a small node, two runs each:

| profiles | MB |
| --- | --- |
| None | 3,934 and 12,170 |
| None, and the kernels excluded from C1, so that the interpreter profiles them (failed) | 4,164 and 4,161 |
| All but those of branches | 994 and 1,427 |
| All (chosen) | 870 and 883 |

**Fix.** The five flags are removed.

**Cost.** `bench --workload anticorrelated --scale 0.005 --partitions 4 --fault restart-all --seed 4711`, with three nodes and the driver on 2 vCPUs of a busy machine. Seconds, in the order of the runs:

| profiles | checker's warm-up | restart until all have rejoined | until all are ready |
| --- | --- | --- | --- |
| All | 73 | over 64, when the script's timeout ended it | |
| None | 58 | 51 | 77 |
| All | 64 | 59 | 78 |

**The demo.** On 2 vCPUs of a shared machine, 0.4.0 showed a stale answer in 1 of 5 runs with 20,000 trucks, once, 4 s after the first answer, and in 0 of 2 with 2,000.
Its load starts after the nodes are ready and the first answer has arrived, so the order is not the cause. The zone's first ticks took up to 0.76 s after up to 0.74 s in their queue,
in runs that stayed fresh. The presumed cause is still that [three JVMs compile on two cores](../overload-and-cold-start.md#the-demos-first-seconds).
A load that starts slowly would only hide it, and a longer warm-up would add to a start of 30 s.

**Failed attempt: a lower priority for the optimizing compiler.** Nodes with less than a core each called `CompilerPriority.lowerPriority` after they had joined. On 2 vCPUs of a busy machine:

| | 0.5.0 | nice 9 |
| --- | --- | --- |
| `demo --duration 10`: highest `cut_age` in its first 8 s, in six pairs of simultaneous runs, s | 0.68, 0.66, 0.92, 1.85, 0.76, 0.71 | 0.58, 0.91, 0.54, 0.77, 0.49, 0.59 |
| The `restart-all` above, one simultaneous run each: from the restart until all queries are fresh, s | 63 | 83 |
| Its violations of `rejoin_freshness` | 115 | 987 |

No run of the demo drew a stale answer, though the age of 1.85 s is one. The demo gains a little, but a restart under load is slower, presumably because the engine stays unoptimized for longer. The priority cannot be raised again, so the change was not kept.

**Test.** `TypeProfileFlagsTest.nodeWithLessThanOneCoreCollectsProfiles` checks only the flags, since the compiler's result varies between runs.
`AdmissionFreshnessTest.lightLoadOnUncompiledEnginesStaysFresh` models the demo on virtual time, and is expected to fail.

# K24: nodes with less than a core may keep slow vector kernels

**Admitted by** the repository: [the demo goes stale on 2 vCPUs](restarts.md). **The kernels are fixed. The demo was not run again, and may still go stale.**

**Cause.** Such nodes collected no type profiles, so the optimized kernels allocated their vectors for good, as in [K10](k10-hotspot-lags.md).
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

The demo's stale first seconds have [another presumed cause](overload-and-cold-start.md#the-demos-first-seconds): three JVMs compile on two cores.

**Test.** `TypeProfileFlagsTest.nodeWithLessThanOneCoreCollectsProfiles` checks only the flags, since the compiler's result varies between runs. No test shows the stale demo.

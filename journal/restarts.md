# Restarts

## Problem

After `restart-all` at scale 0.02, with three nodes and the driver on 6 vCPUs, every query was fresh only after 32 to 36 s. The CPUs
were saturated throughout. Timeline at f856a5f, without a class archive:

| seconds after the restart | step |
| --- | --- |
| 3 | The peer port opens. |
| 9 to 10 | The public port opens. |
| 13 | Writes resume. |
| 18 to 22 | The leaders have built their certificates, in ticks of 5 to 8 s for 5,000 trucks. |
| 30 | The zones have loaded. |

All figures are from AMD EPYC VMs **whose other vCPUs ran unrelated benchmarks**. One build took 18 and 31 s in consecutive restarts, so only
large differences count.

## The compiler

The full warm-up in a process of its own, on one vCPU, one run each. A warm JVM needs under 2 s for it.

| C2 compiles | CPU time of the process | of its third repetition |
| --- | --- | --- |
| The engine and the Vector API's classes | 20.0 s | 4.1 s |
| The same, with the kernels never inlined | 14.9 s | 3.2 s |
| Only the kernels | 8.2 s | 4.1 s, of which 3.8 s in the engine |

C2 needs only 0.3 to 0.6 s for the 21 methods that use vectors. They waited behind callers that took up to a second each. After a warm-up with 900 trucks,
which takes 1.2 s, building 15,000 trucks and a zone took its thread 0.7 s instead of 2.8 s.

## Options on the cluster

`restart-all`, seconds from the restart until every query is fresh. One figure per restart, not alternated. Only the rows that say so had a class archive.

| version | seconds | kept |
| --- | --- | --- |
| Before | 35.8, 32.1, 32.7 | |
| The small warm-up, beside the start | 28.2, 27.2 | yes |
| Also C2 only for the kernels, at a fiftieth of the usual counts | 26.9 | |
| The same, and no profiling in C1 | 14.3 | no: it doubles the engine's steady CPU time in process |
| No profiling, C2 for the engine, kernels at a fiftieth of the counts | 18.2; 16.7 with an archive | [withdrawn](#profiles-are-needed) |
| The same with an archive, the usual counts and a profiler | 18.0, but the warm-up took 6 to 8 s instead of 2.5 | no |
| That version with an archive, zones loading at nice 0 | 18.9 | no |
| The same, zones loading at nice 2 and the compilers at nice 5 | 32.0 | no |
| The same, zones loading at nice 2 and the serial collector | 31.0 | no |
| That version, engine threads at nice 0 for 30 s | 31.1, 18.1, 17.1, 19.1, and 34.2 with a profiler | no |

- **Profiling was the largest part.** With few cores, network code is never optimized, but it ran with C1's profiling until it was hot enough to be refused by C2.
  The price: C2 has no profiles for the engine either. At scale 0.05, the zones took about 0.85 cores instead of 0.55, and the nodes 4.3 instead of 4.2.
- **Wrong guess: priorities.** Zones did load in 2 to 5.5 s instead of 7 to 8, but the gateways' event loops then lagged by over 3 s. On saturated CPUs only less work helps.
- **Wrong guess: safepoints.** Reaching them took 0.4 to 0.5 s in all over six JVM lifetimes, and 70 ms at most. Those JVMs did collect 64 to 73 times for class metadata, which
  `MetaspaceSize` is meant to prevent. Its gain was not measured.
- **Left:** in the first 19 s, a profile shows a sixth of the nodes' CPU time in C1, an eighth in class loading without an archive, and no other large part.
  The AOT cache was not tried again; see [launcher.md](launcher.md).

Nodes with more cores get the small warm-up too, but keep their compiler settings. Their restarts were not measured.

## Profiles are needed

With `--variant yard,wide-clouds` on 4 vCPUs, the version without profiles needed 80 to over 110 s until the end of the checker's warm-up, against 54 to 66 s
before, and once failed `recovery`. C2 had compiled `Probability.addRival` and `Sectors.raiseBounds` with calls to the Vector API's Java fallback, for good. Both carry a
vector from one iteration to the next. Zone cores in process at scale 0.02 with those variants, one run each:

| profiles | the usual counts | kernels at a fiftieth of the counts |
| --- | --- | --- |
| none | 0.12 | 1.40 |
| calls only | 0.11 | 1.24 |
| all | 0.11 | 0.10 |

On the cluster the fallback also appeared at the usual counts, with no profiles and with those of calls only, but not with all. So the compiler settings are the former ones again, and
only the small warm-up stays. With it the checker's warm-up ended after 35 s, against 63 s, side by side. Nodes with less than a core [collect them too](bugs/slow-kernels-on-small-nodes.md).

## Moving work

A restart with SIGTERM of one of three nodes under load, at scale 0.05 with 12 partitions and 11 zones in the US. Scale 0.1 saturates the 6 vCPUs without any restart.
Seed 62002, one run each, with no wrong answer. Highest freshness, in seconds:

| version | while the node stops | while it gets its work back | time until it has it |
| --- | --- | --- | --- |
| Before: three zones and a leader at once | 1.8 | 0.6 | 27 s |
| One move at a time (`MovePacer`) | 2.1 | 0.8 | 36 s |
| Also spaced transfers at the stop, and unrelated savings of a quarter of the CPU time | 0.9 | 0.5 | 33 s |

**The 26 and 38 s of scale 1.0 did not reproduce at this scale, so the pacing has no shown gain.** It is kept because a zone's load takes ten times the CPU time there. The peak here
came from the stop, when each successor built two partitions at once.

At scale 1.0 on 32 vCPUs, a restart then peaked at 1.8 s instead of 38 s. That is one run, and includes [the other changes](tick-lengths.md).

The pacer slows down instead of stopping while cuts are late, since the imbalance can be what makes them late.

## Fallbacks

Plain rendezvous hashing once gave eight of nine zones to one survivor. Round-robin would be even, but one more zone would change every fallback and reload every
standby. With bounded loads, the split is even and an added zone changes fewer than 1.5 others on average (`FallbackOrderTest`).

## A partition that never elected a leader

`--fault random --seed 51001` failed `recovery` after `overlap`, which ended with the kill of two nodes. The logs of one partition on disk:

| node | term | last index | phase |
| --- | --- | --- | --- |
| 1, restarted | 12 | 6,272 | catching up |
| 2, restarted | 12 | 6,294 | catching up |
| 3 | 7 | 6,302 | caught up |

Only node 3 could campaign, and the others dropped its pre-votes for term 8. Nothing told it their term. Now a replica answers such a pre-vote with its term.
`RejoinTest` builds that state, and timed out before the change.

## Result

`--fault random --duration 300 --seed 51001` at 153cb3a, one run of 14 faults with 532,102 acknowledged updates and 1,589 compared answers. That commit also has
unrelated savings of CPU time, and the withdrawn compiler settings. It had no `freshness` violation, against 202 at ebe71f9, **358 of `rejoin_freshness`** against 1,191, and **129 of `listing`**, a newer verdict. The ten reported
violations of `rejoin_freshness` followed `old-disk-lagging`, the first fault. Every query was fresh 25.9 s after that restart, 7.4 s after `majority-loss` and 14.7 s after `restart-all`.
The ten reported violations of `listing` were gaps of about 2 s during the cluster's first start, before any fault.

`FaultRunTest` passed twice on 4 vCPUs and twice on 2. On 2, every node was ready 73 and 76 s after `old-disk-lagging`, 39 and 67 s after `empty-disk`, and 58 and 54 s after
`restart-all`. An [older run](overload-and-cold-start.md#three-nodes-on-2-cores) took 33, 22 and 72 s. Whether the warm-up or the busy host made the first two slower was not isolated.

Not tried: loading the zones that were in use before the public port opens, so that this work does not compete with the clients' backlog.

# Cold gateways

## Problem

`listing` failed in the seconds after a gateway started, and `rejoin_freshness` when zones loaded in a new JVM. **Both are reduced, and neither is solved.**

All runs are `anticorrelated` with 8 partitions. Three nodes and the driver share 8 vCPUs of a 32-vCPU machine whose other vCPUs were busy, at load averages of 25 to 90.

## Causes

Sources: `schedstat` of every thread once a second, CPU profiles, the compilation log, and stack samples every 50 ms of an event loop whose tick was late.
A stalled loop ran for about 25% of the time and waited for a CPU for about 70%, so no lock held it. Class loading and linking were 12% of its CPU time.

| cause | evidence | change |
| --- | --- | --- |
| One pass of the loop dispatches and completes a whole backlog of unary calls before any timer runs. | In a stall of 3.8 s, 29 of 55 samples read such calls and 16 completed them. | `SlicedReads` gives a connection 20 ms per pass. Responses go through a `SlicedExecutor`. |
| The HTTP/2 window is used up on a connection that also carries such calls. Its update presumably waits behind them. | A stream had a window of 0 for 4.5 s. | `StreamWindow` reserves a quarter of the connection's window. While the rest is used up, queries are listed without changes. |
| A listing waits behind other sessions' work, up to 680 ms after the last one. | Writes were 2.1 s apart, with stalls of at most 1.3 s. | Overdue listings bypass the queue. A lagging loop lists queries in its keepalives. |
| C2 runs at nice 0, and zones load at nice 8. | In the 10 s after the port opened, C2 took 20 s of CPU time, and zones and partitions 2.9 s. | C2 runs at nice 9 after the kernels' warm-up. The serial steps of a node's first loads run at nice 0. |
| Half of the vector kernels are not optimized when their warm-up ends. | `Certificate.classify` reached C2 after 17.6 s, and `Probability.addRivals` after 26.9 s. | At a fiftieth of the call counts: after 2.8 and 3.2 s. |
| A gateway is ready before its zones have loaded. | Ready 0.2 s after the rejoin, and fresh 5.5 s later. | Readiness counts queries that have yet to resume. |

## Gains

One `restart-all` per figure, at scale 0.02. Sliced reads alone (seed 771021) took the longest stall from 3.8 to 1.5 s, and the stalls over 500 ms from 29 to 10.
The other gateway changes were not measured by themselves.

Seconds from the restart until every query is fresh, alternating, with a class archive, on seeds 771051 to 771053:

| version | seconds | kept |
| --- | --- | --- |
| The gateway changes | 17.3, 14.2, 17.0 | yes |
| Also early kernels | 12.1, 15.8, 13.2 | yes |
| Also C2 at nice 12 | 10.3, 12.3, 9.6 | at nice 9, the existing level |
| Also loads at nice 5 | 12.5, 12.4, 10.2 | no |
| Also six compiler threads instead of four | 12.4, 12.3, 10.9 | no |

Without an archive, on seeds 771061 to 771063, first loads at nice 0 gave 13.1, 13.1 and 15.6 s, against 13.6, 15.6 and 16.5 s.

**Cost.** One pair without faults at scale 0.1 (seed 771081), whose builds also differ in unrelated commits: 3.07 cores instead of 3.04, and a freshness p99 of 211 ms
instead of 210. The first subscriptions took 8.8 s instead of 6.4, and the p99 of moves was 23 ms instead of 17. Scale 1.0 was not measured.

**Failed:** ten times the usual call counts for C2 outside the engine. C2 still took 2.3 to 2.9 cores. C2 at nice 12 from the JVM's start, without early kernels,
gave 27.8 s at scale 0.05, the slowest run.

## Result

`--fault random`, 14 faults per run. No other verdict failed.

| commit | scale | seed | `listing` | `rejoin_freshness` | seconds until writes / fresh after `restart-all` |
| --- | --- | --- | --- | --- | --- |
| 6fa477f, before | 0.02 | 771011 | 117 | 664 | 9.6 / 18.2 |
| 5887ede | 0.02 | 771071 | 12 | 423 | 12.9 / 18.8 |
| 5887ede | 0.02 | 771073 | 0 | 1,484 | 9.7 / 16.0 |
| 5887ede | 0.05 | 771072 | 8 | 26,130 | 14.5 / 26.6 |

These runs have different seeds and were not alternated. They do not show the shorter recovery of the table above.

## What is left

- In seeds 771071 and 771072, every reported `listing` violation was on the marked stream of a restarted gateway, with gaps of 1.9 to 3.4 s. In traced runs, such a stream waited within a
  message of 310 to 750 KB of first answers, which exceeds the reserve of 256 KB. Not built: holding an answer until the shared window admits all of it.
- `rejoin_freshness` allows 4 s from the rejoin until every query is fresh. When two or three nodes restart, that takes 3.5 to 6 s at scale 0.02 and up to 13 s at 0.05, on saturated CPUs.
- C2 is back at nice 0, after [runs at scale 1.0](hotspot-regression.md).

# Ticks on all free cores

## Problem

A zone was mostly one thread. Threads shared a step only above fixed sizes (750 changes, 2,048 pairs, 200,000 entries), in equal shares, and at most 8 of them.
A switch divided those sizes by 16 once the zone had used over 0.6 cores for 2 s, so a sudden burst of costly trucks missed it. Real fleets were up to a minute late while a third of the machine idled.

All figures are single runs of `bench/engine/run` on Intel Xeon vCPUs with AVX-512, at a load average of 10 to 50 from other work, where equal runs differ by 10%.
So slow ticks are given as CPU time and as *span*: the duration on 8 idle cores, derived from the CPU time of each task (`--closed-loop-seconds`).

## One rule instead of thresholds

| option | verdict |
| --- | --- |
| Lower thresholds | The cost of a truck varies a hundredfold, so no count fits. Small ticks would wake threads for nothing. |
| `ForkJoinPool` | It forks before it knows the cost, the engine's workers need numbered state, and the simulation cannot schedule it. |
| **The caller starts alone, times its tasks, and adds one worker per 3 ms of remaining work** | Chosen. A step below 6 ms wakes no thread. Workers take tasks from one counter, so uneven tasks balance themselves. |

The engine only divides each step into short tasks, and has no clock. The state of a worker is created at its first task, so a quiet zone has one instead of eight.
Under the simulation's virtual clock no step is long, so a seed still gives the same run on every machine. The engine's simulation runs the tasks in reverse on three workers instead.

## Catching up

`realtime` with `full-density` at scale 0.04 and 3 zones of up to 108,000 candidates, with `--pause-ms 1500`:

| tick | gap | CPU time | span |
| --- | --- | --- | --- |
| after the pause | 1,500 ms | 1,106 ms | 370 ms |
| the next | 400 ms | 282 ms | 87 ms |

The zone was on time from the third tick, without a refetch. **Wrong guess:** that the rebuild from scratch keeps a zone late. It takes 0.74 CPU seconds per second of backlog,
which is no more than the events of the same updates. A zone stayed late because it had less than one core, or used only one.

With 2 zones of up to 140,000 candidates, the spans were 517, 202, 102 and 70 ms. 12% of that CPU time is still serial: the index's new layout 2.8%, regrouping 1.5%, and no other step over 1%.
Those steps and the assembly were left on one thread.

## Groups and equal pickups

`carrier-repricing` with `full-density` at scale 0.5, in the tick in which 25,000 parked trucks change their price:

| | CPU time | span |
| --- | --- | --- |
| With the rule above | 506 and 488 ms, in two ticks | 425 and 442 ms |
| A group's departures and arrivals as one *cohort* each, only for the pickups that its certificate reaches, and on all workers. The queries of a pickup sorted by cutoff, so that a change is two ranges. | 194 and 103 ms | 105 and 88 ms |

The two changes of the second row were not measured apart. The look-ups per truck and query were 19% of a profile of 3 s, and the comparison per query under 3%.

One evaluation for all equal *queries* was not built. An evaluation already serves all plain queries of a pickup, whatever their thresholds. What remains per query is its stored
values, which are 7% of a zone's time on `depot`, and sharing them would need a leader among the queries that changes with every move.

`dominant-pickups,dominant-churn` at scale 0.5 has ticks of 420 to 610 ms of CPU time when all 8 dominant trucks change, and spans of 114 to 164 ms. So the state beneath a dominant truck is not kept.

## A surge

`surge` with `full-density` at scale 0.5 took 11.6 cores in 8 zones with ticks of 100 ms, nearly all in one zone, and 36% of it in the exact products before and after each change.
At scale 0.15, a product had 13 pickups, 43 listed rivals, 12 undecided ones, and 6.6 that it applied. 28% of the compared pickups had the truck as a member.

| change | result | verdict |
| --- | --- | --- |
| The unchanged rivals are multiplied once for both states | 252 to 227 µs per update at scale 0.15, side by side | Kept. The last bit can then differ from a scan's, so a value within 1e-12 of a window's threshold is evaluated as before. |
| A multiplication by the inverse of a rival's weight instead of a division | 227 to 202 µs, in a run whose other stages were 3 to 11% faster too | Not kept: users would see 0.5000000000000001 for 0.5. |
| Longer ticks | The hot zone took 1,255 ms of CPU time after a gap of 100 ms, 1,974 ms after 300 ms, and 2,440 to 2,950 ms after 500 ms. | Kept, as a rule of the cut's pace |

Nearly every open truck of such a zone changes in every tick, so its cost follows the number of ticks. **Parallel ticks made that worse:** the pace followed the wall-clock time of a tick, which threads keep short
by using more cores. A zone above 2 cores now takes every fourth epoch, and above 5 cores every eighth. For the same reason, frequent moves in a dense zone wait for its next tick: each group reads all dense trucks.

## Moves

A move on `anticorrelated` took 1.15 ms. It reads 15,500 rows of the reach table and 3,200 certificates, of which 1,640 are certain at both pickups and 1,150 pruned at both. 78 are undecided at the new pickup.

| option | result | verdict |
| --- | --- | --- |
| The reach table by gathers, 16 rows at a time | 21.7 to 18.5 µs per update, side by side | Kept |
| Fixed tiles from greedy splits at eighths, with the exponents 0.2, 0.5 and 1 of the radius ([patch](parallel-ticks/greedy-tiles.patch)) | 0.32 to 0.33 of the evaluation's time, against 0.32 | No gain |
| Incremental moves from a list of the trucks whose bands are near the pickup | A query moves every 30 s, and an open certificate changes every few seconds. Certificates change 600 times as often as queries move, so any structure that they maintain must cost under 1 µs per change. | Not built |

A window's move takes 1.5 ms, of which 0.9 ms is the same scan. A refill now doubles the window's slack, up to 8 times. A window of 3 with a slack of 1 that loses its first truck 100 times is
refilled at most 20 times. The engine benchmark has no holds, so the gain on `dispatch` is not measured.

## The cost table

`bench/engine/run --mode table --intervals 8,8` at 99e6e346, without `port-pickups`, verified 8 answers in each of its 15 rows. It includes the changes of other entries, and other work filled the machine,
so it shows no single gain. In µs per update: `independent` 50, `anticorrelated` 74, `resurface` 74, `hotspot` 91, `overlap` 483, `metro` 60, `depot` 53, `highway` 132, `world` 200, `realtime` 46, `surge` 149,
`replay` 82, `carrier-repricing` 58, `dominant-pickups` 63 and `long-burst` 63.

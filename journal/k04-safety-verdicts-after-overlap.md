# K4: one run failed three safety verdicts after `overlap`

Admitted by the repository. At f12eeb0, seed 991101 reported five violations for the truck `reordered-178`. The sent updates were not kept.
The [greedy search](history-search.md) of the checker was blamed and replaced.

**Status: not reproduced, and not decided.**

## Experiment

A model built f12eeb0 with its server logic unchanged, and made the driver check every truck with both searches: the greedy one, and the complete one of fad6b65.
Both used the `ModelTruck` of fad6b65. The driver sent ten times as many reordered trucks, each with the original distribution of updates. The command was
`bench --workload metro --scale 0.001 --partitions 8 --warmup 0 --duration 200 --fault overlap`, on 4 saturated vCPUs that also ran other tests.

| seed | faults | acknowledged updates | reordered trucks | with at least 9 versions at one sequence, as in the report | rejected by the greedy search | by the complete search |
| --- | --- | --- | --- | --- | --- | --- |
| 991101 | 5 | 176,361 | 2,915 | 2,059 | 0 | 0 |
| 991111 | 5 | 156,006 | 2,358 | 1,544 | 0 | 0 |

Both runs failed `listing`, and the second also `late_frame` and `late_server_flag`. No other verdict failed.

## What follows

- The server of that commit lost and misordered nothing in 3,603 trucks with the reported pattern.
- The greedy search raised no false report either, so these runs do not confirm the explanation. Its support is still the false reports on generated and simulated histories, and the stored feed of the one truck.
- Ten faults cannot exclude a rare race.

No test shows this bug, because no failing history exists. A run now saves the history of each failing truck for `bench check-truck`.

# K4: one run failed three safety verdicts after `overlap`

Admitted by the repository. At f12eeb0, seed 991101 reported five violations for the truck `reordered-178`. The sent updates were not kept.
The [greedy search](../history-search.md) of the checker was blamed and replaced.

**Status: a correct history gives the same report under the greedy search. The run itself cannot be checked again.**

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

## A correct history with the same report

A model ran the search of f12eeb0 on generated correct histories of one truck, with the distribution of the reordered trucks. The first 9 to 19 updates commit at one sequence, as after an outage.

| results of that batch | updates per history | histories | rejected by the greedy search | with `durability` 1, `exactness` 1 and `api_rules` 3 | rejected by the complete search, of those that the greedy one rejected |
| --- | --- | --- | --- | --- | --- |
| Each says whether the update was applied | 50 | 57,373 | 0 | 0 | |
| A third are results of retries, which say `applied: false` | 24 | 78,014 | 23,170 | 113 | 0 |

The trigger is thus a retry of applied updates, as when a leader fails between the commit and its response. The complete search accepted all 23,170. Three of the 113 also match the rest of the report: versions 1 to 9 share a
sequence, an early version is matched with a later update of equal content, and the check ends at version 9. One is kept for `TruckCheckTest.acceptsNineVersionsAtOneSequenceWithTheResultsOfRetries`.

This shows that the old checker gives the recorded symptoms for a correct server, so that the report is no evidence of a defect. It does not show that the lost history was correct, nor that it had such
retries. A run now saves the history of each failing truck for `bench check-truck`.

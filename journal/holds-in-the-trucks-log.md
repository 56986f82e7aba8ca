# Holds in the truck's log

## Problem

Two bookings of one truck with `available: false` both succeeded, in 100 of 100 races. Exactly one must win, through handoffs,
failovers and retries, and a hold must expire on time.

## Design

A hold or a release is an update with only a `HoldCommand`. It takes the router's path, so it gets grants, redirects, the retry
of a frozen truck and the at-most-once batches without new code. The alternatives below were weighed by reading, not built.

| question | chosen | rejected |
| --- | --- | --- |
| Where is the hold? | In the row's extension. Handoffs, snapshots and the copy-on-write capture of a backup then carry it. | A table beside the rows needs its own capture at an export's cut. |
| Where are the ended ids? | In `EndedHolds`, which an adoption carries like the writers. | In the row, 2,000 ids are 28 KB that every position update copies. A small limit would make a popular truck unbookable. The price is that a backup lacks them. |
| A release for an unknown truck | It registers the truck at its directory, and the registration is dropped with the id. | A row without values has no form in an export, and would make a cluster count as not empty for a restore. |
| A release without capacity for its id | It succeeds, and the truck refuses new holds for an hour. | Refusing it breaks "a release always succeeds". |
| Which clock ends a hold? | The partition's age. A confirmed clock counts only at a `Restart` entry, for the downtime less 2 s. | The clock alone ends holds early after a step of the only clock. The age alone extends every hold by a whole outage. |
| A refusal after an attempt with an unknown outcome | The client libraries release the id before they report it. | Recording every refused id on the server lets a race of many dispatchers fill the truck's list. |

Reading the age's code found one way to expire early. Two threads took their `elapsed_ms` and then proposed, so an entry with a
minute of idle time could follow a hold that had begun after that minute. Both steps now run under one lock. No test provokes it.

The first version of the downtime rule was wrong. It kept the offset of the last confirmed entry through unconfirmed ones, so a
later restart charged an old downtime to holds that had begun after it. A test on real processes, with one wrong clock and one node
down, booked 25 of 40 trucks twice. The simulation's faults had never combined an outage with an unconfirmed clock, and the unit
test had the wrong order built in. An unconfirmed entry now clears the offset, which can only make a hold late.

## Checks

`HoldSimulationTest` checks linearizability just in time, with calls of unknown outcome enabled until their id has ended. That
keeps the state sets small, because every dispatcher releases its id in the end. 120 further seeds of each scenario passed.

| planted defect | found by |
| --- | --- |
| An adoption carries no ended ids | the linearizability check |
| An adoption moves the end 700 ms earlier | that, and the bounds on an expiry |

Fault runs on real processes use the same model. Three dispatchers race for each of four trucks that jump between partitions, and a reader polls each truck.
The replay of a truck's feed accepts any start or end of a hold, and `HoldCheck` then requires one start per id that has won, and at most one per id that may have.
So the oracle, the exports and the reads are checked against holds too. Callers are closed loops, because every call in flight multiplies the model's states.

## Measurements

Three nodes on 4 shared vCPUs, on a host with a load of 60 to 80 on 32. Two holds race for one truck 100 times a second over HTTP,
and the winner releases. Times count from the scheduled send. No race had two winners.

| cluster | p50 | p99 | maximum |
| --- | --- | --- | --- |
| idle, just started, 300,000 trucks | 16 ms | 121 ms | 301 ms |
| idle, three more runs | 11 to 15 ms | 39 to 63 ms | 83 to 144 ms |
| one node killed; a refused connection counts as a response | 12 ms | 45 ms | 173 ms |
| `anticorrelated` at scale 0.03, two runs | 38 and 40 ms | 117 and 94 ms | 212 and 150 ms |
| at scale 0.02 beside the whole test suite, where the updates' p99 was 2,222 ms | 50 ms | 307 ms | 588 ms |

A hold waits for the same ticks as an update, whose p99 was 206 ms over the whole run at scale 0.03. The target of 100 ms at the full load is
[missed](compact-frames.md#dispatch-against-its-targets). One remedy is to let a hold flush its gateway's outbox and its leader's batch at once.

The benchmark at scale 0.03 reported 4 wrong answers. Each was a truck of the hold load, which the driver did not know: with a second
writer it needs `--verify-from-feed`. The run at scale 0.02 had that option, and held trucks that dominate their
surroundings and have labels. All of its 219 verified answers were right.

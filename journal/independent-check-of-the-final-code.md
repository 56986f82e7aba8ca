# The independent check of the final code

A model that wrote none of the product's code read the changes of behaviour from 06c48aae to 078991d7, and tested the promises on real processes. It is the first check of this release at the full load.
Apart from those two runs, up to seven clusters shared 6 vCPUs, so nothing else here says anything about speed or freshness. Each scenario ran once unless it says otherwise. The fleets were seeded, but their timing was not.
[The scripts](independent-check-of-the-final-code) are beside this entry.

## Findings

No run found a wrong member or probability, a lost update in the cluster, a cut that decreased, two overlapping holds, or an untrue `stale: false`.

| finding | evidence | now |
| --- | --- | --- |
| **A cluster that was filled to its admission limit no longer restarted with the same heap.** Nodes of 384 MB exited with `OutOfMemoryError`. No data was lost. | The case of an earlier bug failed in both runs on 078991d7. It passed on 2d715ef0, and on 804b33e3 beside the second failure. | **Open, and the cause is unknown.** The segmented stores were suspected, but a third run with the engine of 804b33e3 failed too. A later change of the server or an older race remains. Several zones were loading before the exit. No test shows it. |
| **The first fix of the Kafka sink still lost a tie.** Reading predicted it. | 615 of 5,000,000 short topics. The shortest had the timestamps 0, 1, -2000 and 2100, a restart, and 0. | 1a2b3ea2: none of 5,000,000 topics, now also with unacknowledged writes, writes of dead tasks and lagging commits. The same fuzzer fails on the first fix. |
| **The fix lets a late record supersede a newer update.** A null value that is an hour late gains 36 s, so a return with an `observed_at_ms` within that time is not applied. | Arithmetic, not run | **Not fixed.** It is the price of [the ties](kafka-connectors.md#ties-with-a-closed-run), and the manual states it. |
| A record that was refused as over 5 minutes ahead can apply when it is delivered again, and the uncommitted records after it then apply a second time. | Only read | **Not fixed** |
| **`init` exited with "Resolution is pending", and created no cluster.** gRPC throws that if a call starts while its channel becomes idle, so any peer call could get it. | One start among the cases of earlier bugs. A loop of calls then got it in 3 of 7,083 `enterIdle` calls. | 804b33e3, which was read. The race was not run against it. |
| The rewritten manual omitted the sink's gain, gave a wrong error code for five limits, and had eight smaller gaps. | See below | Reported to its author, who corrected it in 9e010822 and 5985329a |

## Faults at the full load

Both runs are `bench --scale 1 --fault`, with three nodes and the driver on 32 vCPUs. The recorder adds load, and paused for 6 and 11 s, so these delays are worse than those of [the ordinary benchmark](faults-at-the-full-load.md).

| build, workload, seed | recorded | safety verdicts | other verdicts |
| --- | --- | --- | --- |
| 6fc5769c, `anticorrelated`, 40401 | 6.3 million acknowledgements, 11.0 million frames, 2,305 calls of holds, 84 answers, one export | No violation | `listing`: two queries were in no frame for 1.7 s, before the first fault |
| 5e96ec4a, `metro`, 40402 | 10.1 million, 12.5 million, 3,948, 147, one export | No violation | `rejoin_freshness`: 27,710 violations. Those that were read followed the loss of the majority, which is a known issue. |

| run | fault | all queries fresh after, s | maximum end-to-end delay, s (target) | queries reset, % (target 0.5) |
| --- | --- | --- | --- | --- |
| first | `kill` | 4.3 | 4.4 (1.5) | 18.9 |
| first | `partition` | 9.3 | 9.7 (2) | 0.2 |
| second | `empty-disk` | 14.8 | 25.1 | 29.7 |
| second | `majority-loss` | 31.9 | 66.0 | 41.4 |
| second | `one-way-partition` | 9.0 | 24.8 (2) | 1.6 |

**All three faults that have a target missed it.** The second run did not hold its load, and its writers were still behind when the next fault began.

## Promises and runs

`combined.py` has four writers with late, partial and removing updates, four clients that contend for holds, a consumer of the feed, one-shots with old `min_cut`s, and 40 to 60 standing queries with windows, filters, details, moves and resumes.
A separate brute-force oracle computes sampled answers from the feed at their cuts. In every run, the same comparison at a wrong cut had to fail, and did.

| promise | what ran | result |
| --- | --- | --- |
| Durability, the update rules, and a feed that lists each change once and in order | Nine runs on three to five nodes. Growths met kills, restarts of one and of all nodes, pauses, a slow node, cut links and an added node. There were also an empty disk and a drain. | Every applied update was in the feed at its sequence, and every truck equalled the model. |
| Exactness, monotonic cuts, `min_cut`, windows and filters | The same runs | 21,100 answers through 1,423 promotions, none wrong |
| `stale: false` is true, in frames and one-shots. | The same runs | 38,521 frames |
| Of concurrent holds one succeeds. | The same runs | 1,704 holds, no overlap |
| A backup is the fleet at one cut, and a restore gives its answers. | Four backups during growths, kills and a pause, and 30 queries after each of two restores into one node | Equal to the feed and the oracle |
| The predicted first builds and the segmented stores are exact. | 15 fleets of 4,000 to 25,000 trucks on one node, with assertions on: roads, cities, yards, a port and continents | 5,800 answers. The largest error was 2e-10. Only one fleet ran with the segments. |
| The same, across the ends of segments | `EvaluatorSimulation` on new seeds, in a private build with segments of 8 KB | 83,723 answers through 2,664 changes of the segment, none wrong |
| The connectors lose nothing through kills. | `ConnectorsTest` on a real broker, at 804b33e3 | 8 of 8 pass |
| A newcomer can follow the manual. | The README's cluster, every `curl` example, most commands and two examples, from a clean clone at e3d690fb and from the distribution at 804b33e3 | All work as written. |

06c48aae and 2bbb6789 were read, and the runs with growths and failovers cover their code. No run counted the resets or refusals that they prevent.

**Two runs on 2d715ef0 failed the verdict `recovery`,** because their nodes were not ready within 150 s of a repair. The demo also printed no answer in 100 s during the second. Builds shared those CPUs, and the nodes' logs show that they could not reach themselves.
Both seeds passed on 5e96ec4a, and the demo on 804b33e3, with less other work. So starvation is the likely cause, but that was not proven.

## Earlier bugs

| build | of the 99 distinct cases |
| --- | --- |
| 2d715ef0 | 95 pass. Three failed in their setup, and passed on 5e96ec4a: one had found the bug of `init`, and two had errors in the harness. |
| 804b33e3 | 43 ran and passed. One more was ended by a time limit of 300 s around it. |
| 078991d7 | 33 ran, mostly others. 30 pass, **the restart with a full heap fails,** and two timed out in their setup on saturated CPUs: the feed across a restart, and unwritten streams. |

So 73 passed on one of the last two builds, and 26 did not or were not run there. **The case with 4,096 partitions never passed:** in its only run, on shared CPUs, the node was not ready after 150 s.

`earlier-cases.patch` has the ports, which are those of the earlier checks. `init` runs once, `backup` replaces `export`, and `recover` replaces options and automatic recoveries. The two cases of equal queries require promotions.
Two ports are stricter: empty founders must not become ready, and a recovery at new addresses must keep every truck.

## Not checked

- Rolling upgrades, tokens and wrong clocks, beyond the cases of earlier bugs. The console, the tutorial and the walkthrough were not run.
- The Java client's new choice of gateways, other than in the two runs at the full load, which precede its last change. The other clients ran only in the cases of earlier bugs.
- The full load on the last build, and so with either change of the engine. More than five nodes, sites and role pools.
- Whether a fleet took the predicted builds or filled a second segment. They were sized to do so, but a node does not report it.
- The moves, renames and splits of classes were not read. A failed sync, and a power loss.

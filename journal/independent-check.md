# The independent check of 0.2.0

A model that wrote none of the system listed its promises, recorded what clients sent and received during faults, and checked the record.
It did so at f1c1550, and again at 799d7a7. Each seed was chosen before its run, and ran once. [The final check](#the-final-check) has the current verdicts.

## Promises, and verdicts at 799d7a7

| promise | checked by | verdict |
| --- | --- | --- |
| Durability | History checker, scripts, three power losses | Held, except when a sole founder's configuration is restored with its disk |
| Exactness | History checker; a separate brute-force oracle over WebSocket and HTTP | Held |
| Monotonic cuts | The same | Held |
| Freshness | History checker | Held from readiness on. **Failed** from the rejoin on, in two of seven runs. |
| No mixing | History checker | Held |
| Error codes, linearizable reads, exports, the feed, revisions | History checker | Held. The simulation has [found a gap in the feed](server-simulation.md) that these runs did not reach. |
| A query is listed once a second | History checker | **Failed** in six of seven runs |
| Partitions with a majority take writes; every node recovers | History checker | Held |
| After a kill, writes within 1.5 s and answers within 2 s | History checker | Held in 6 of 6 kills at scale 0.02. Answers **missed** it in 2 of 2 at scale 0.1. |
| Arrival order, backups, cluster identity, upgrade, resume | Scripts | Held |
| With one node dead, writes resume within 5 s of a second node's start | Script | **Missed** in 2 of 8 restarts, by at most 0.3 s, counted from the process start |

## History checker

Each run had all its nodes and the driver on one 8-vCPU AMD EPYC VM. The defaults are three nodes, scale 0.02, 8 partitions and `--duration 240`.
Scale 0.1 had 16 partitions, and seed 884017 ran for 180 s.

| mix | `--fault` |
| --- | --- |
| disks, 4 nodes | `node-loss,empty-disk,old-disk,old-disk-lagging,kill` |
| regions, 5 nodes | `region-loss,node-loss,old-disk,pause,partition` |
| control, 6 nodes | `control-loss,kill,slow-client,overload,clock-jump` |
| quick | `kill,pause,partition,restart,empty-disk,overlap` |
| drain | `external`, for 170 s: add nodes 4 and 5, drain 1, empty 4 during the drain, erase 1, kill 3 |

| commit | seed | workload | faults | count | acknowledged updates | answers compared | `rejoin_freshness` | `listing` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f1c1550 | 881016 | `anticorrelated` | `random` | 14 | 476,818 | 1,353 | 0 | 452 |
| f1c1550 | 881017 | `metro` | `random` | 14 | 483,995 | 1,420 | 11 | 88 |
| f1c1550 | 881018 | `anticorrelated` | disks | 4 | no verdict | | | |
| f1c1550 | 881019 | `metro` | regions | 8 | 441,760 | 1,193 | 2,457 | 36 |
| f1c1550 | 881020 | `anticorrelated` | control | 12 | 596,440 | 1,171 | 0 | 55 |
| f1c1550 | 882016 | `hotspot`, `limits` | `random` | 14 | 536,671 | 1,501 | 0 | 281 |
| f1c1550 | 882017 | `metro`, scale 0.1 | quick | 12 | 2,113,102 | 1,460 | 163 | 398 |
| f1c1550 | 882019 | `anticorrelated` | disks | 10 | 421,952 | 1,165 | 0 | 0 |
| f1c1550 | 882020 | `resurface`, `dominant-churn` | `kill,overlap,pause,one-way-partition,restart` | 15 | 431,063 | 1,283 | 0 | 5 |
| f1c1550 | 7401 | `metro` | drain | 1 | 319,864 | 817 | no verdict | 186 |
| 799d7a7 | 883016 | `anticorrelated` | `random` | 14 | 490,540 | 1,399 | 0 | 346 |
| 799d7a7 | 883017 | `metro` | `random` | 14 | 450,364 | 1,249 | 0 | 72 |
| 799d7a7 | 883018 | `anticorrelated` | disks | 9 | 442,350 | 1,194 | 54 | 48 |
| 799d7a7 | 883019 | `metro` | regions | 10 | 428,190 | 1,207 | 0 | 42 |
| 799d7a7 | 883020 | `anticorrelated` | control | 12 | 616,197 | 1,129 | 0 | 1 |
| 799d7a7 | 884017 | `anticorrelated`, scale 0.1 | quick | 9 | 1,647,350 | 1,070 | 2,458 | 6 |
| 799d7a7 | 8501 | `metro` | drain | 1 | 321,685 | 802 | no verdict | 0 |

No other verdict failed. Only seeds 882019 and 8501 exited with 0. The report describes ten violations per verdict, so the causes below are of those.

- `listing` failed in the first 27 s of the load, and after restarts of several nodes. Seed 884017 also had it after `empty-disk`, and once across a `pause`.
- `rejoin_freshness` failed after `old-disk-lagging`, `region-loss` and `overlap`.
- At scale 0.1, all four kills missed the 2 s target for answers: 3.4 and 6.6 s at f1c1550, and 2.6 and 2.8 s at 799d7a7. Writes took at most 1.3 s.
- Seed 881018 ended when a restarted node found its peer port in use. The VM's ephemeral ports begin at 16,384, inside the launcher's range. The runs
  from 882016 on had a network namespace with Linux's default range.

## Scripts

A throwaway Node.js program drove real processes over HTTP and WebSocket, with its own model of the update rules and its own oracle. Its steady load was
240 updates/s. The results are of 799d7a7, and f1c1550 had the same verdicts.

| scenario | seeds at f1c1550; at 799d7a7 | result |
| --- | --- | --- |
| Grow from one node to three, and restore the first disk, also while the others are paused | 7202; 8202 | No acknowledgement in 20 s alone. None of 8,952 trucks lost, also after a rolling restart. |
| The same, with the first node's earlier configuration | 7501; 8601 | **Two clusters**; see below |
| A directory, feed cursors and `min_cut` of a previous cluster, of 0.2.0 and of 0.1.0 | 7001, 7304; 8102, 8402 | The node exits with 2, and all 32 requests are `OUT_OF_RANGE`. No truck is lost or revived. |
| Shuffled full, partial and removing updates of 1,500 trucks, with a kill | 7101; 8101 | Every truck equals the model after 9,044 updates. |
| Export and import midway, then late and replayed updates to both clusters | the same | Both equal the model, and their exports are equal. |
| One node dead for 12 s, then SIGTERM, SIGKILL or an old disk of a second; 3 and 4 nodes | 7103, 7301; 8301, 8401 | Nothing lost. Every partition writes 3.7 to 5.3 s after the process start, always before the node's port opens. Over 5 s: 2 of 8, and 3 of 8 at f1c1550. |
| Upgrade from 0.1.0 under load after SIGTERM, SIGKILL and 15 s of mixed versions; then an empty disk | 7102, 7302, 7303; 8103, 8104, 8302 | Trucks, a tombstone, the feed and an old `min_cut` carry over, and the answer is exact. |
| Resume 30 queries after each of six kills of their gateway | 7201; 8201 | 150 of 150 resume without a reset within 3 s, and 16 of 30 after 12 s. 745 compared answers are exact, and no cut decreases. |
| Three power losses of the machine with all three nodes, which drop unsynced writes | none; 1 to 4 | None of 21,924 trucks lost. |

### A restored configuration makes two clusters

A machine image from before a cluster of one grew holds the old disk and a configuration whose only seed is the node itself. With the others reachable, the
node rejoined and lost nothing. With them paused for 20 s, it acknowledged 3,684 updates alone. Fifteen seconds after they resumed, both sides still served:
the others lacked 3,298 of those updates, and the node lacked 3,096 of 3,888 earlier ones. `status` on the others only called the node silent.

Nothing on that machine distinguishes it from a cluster of one, so it cannot refuse the first writes. The nodes could detect the split once they meet, and do not.
The failure model did not exclude this case, and now does.

## Review of changed tests

| change since edc39c7 | as strict? |
| --- | --- |
| `ModelTruck` in the history checker | Yes. It follows the revised update rules, and also compares `available` and `expired`. |
| `TruckCheck` | Yes, for those rules. An unapplied removal or full update is in no feed, so the replay tries both orders where they overlap in time, and only there. An expiry is accepted only after the TTL. Four new cases of `HistoryCheckerTest` cover these rules. |
| `RestartIT` | Yes. It still compares whole records, now with `field_times_ms`. |
| `MembershipTest.movesSoleMemberAndRefusesInvalidTargets` | Its assertions are the same, but it now removes the stopped node from the seeds. That is a documented change of behaviour, and `OldDiskRejoinTest` asserts the new wait. |
| `EngineBenchmarkTest.answersAreExactAtCutsThatLagWithoutAReserve` | **No, at first.** With its bound lowered from 10 to 1, it verified 2 lagging answers instead of 34. Commit 799d7a7 restores the bound with `resurface` and 300 ticks, which gave 14. |
| `FeedbackTest` for `RefetchTest` | Yes for hiding, silent partitions, progress under repeated losses and the size of a refetch, mostly with exact counts. **It has no case** for feedback while a snapshot is missing. The case of a backlog of offers went with `Zone.isSettled`. |
| `FeedbackTest` for `LeaderChangeTest` | Its bound is tighter: exactly the changed truck. **Its input is narrower:** one constructed fleet instead of 20 random ones. Both test cost, not exactness. |
| `min_cut`, from the browser to the JavaScript client | Yes. The client's tests assert the exact `min_cut` and `resume` that it sends, and that no cut decreases across a real reconnect. The browser test still checks the answer after a kill, but no longer the command. |

## Not checked

Scales above 0.1; separate machines, packet loss and delay; TLS; `explain`; `--force-recovery-without`; the feed's 10 minutes and a tombstone's 24 hours.

## The repeat at 07c8b65

Another model that wrote none of the system ran the history checker, once per seed. At most two runs shared 16 vCPUs of a machine with other load.
Each had 8 partitions and scale 0.05; `overlap` had scale 0.01 and 1,000 trucks at the port. The runs at 07c8b65 cover every injected fault kind.

| commit | seed | workload, nodes | faults | count | acknowledged updates | answers compared | failed verdicts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f12eeb0 | 991101 | `metro`, 3 | `random` | 14 | 1,103,266 | 1,370 | **`durability` 1, `exactness` 1, `api_rules` 3**, `rejoin_freshness` 1,107, `listing` 4 |
| f12eeb0 | 991102 | `anticorrelated`, 4 | disks, `pause,partition,overlap` | 8 | 836,553 | 1,014 | `listing` 14 |
| 07c8b65 | 992101 | `anticorrelated`, 3 | `random` | 14 | 1,106,915 | 1,426 | `listing` 418 |
| 07c8b65 | 992102 | `metro`, 6 | control | 5 | 762,564 | 608 | `listing` 972 |
| 07c8b65 | 992103 | `overlap`, 5 | `kill,region-loss,node-loss` | 3 | 116,231 | 524 | `listing` 10 |

**Seed 991101** had no safety violation when it was [repeated with a complete search](history-search.md#seed-991101). Here, its five safety violations concern one truck, `reordered-178`, whose versions 1 to 9 committed at one sequence after the `overlap` fault.
The probable cause is `TruckCheck`'s greedy search, which matched versions 4 and 6 to later updates of equal content. The stored feed has version 15 at the
sequence that the reported update's acknowledgement names. Version 9 follows the rules if version 6 comes from the applied update that the search left unmatched.
The sent updates were not kept, so no complete replay proves this, and the check of that truck ended at version 9.

Changed tests since 6a6d40f that are less strict:

- `ClusterSimulationTest` runs 4 and 4 seeds instead of 10 and 12, with 20 s of faults instead of 30 s, and no longer checks `confirmSequences` directly.
  It now checks answers too, but ignores the `listing`, `freshness`, `rejoin_freshness` and `recovery` verdicts.
- `LinkHealthTest` expects a stream timeout of 10 s instead of 700 ms. The liveness service's tests cover the detection of a lost peer.

Not checked: draining and adding nodes, memory admission at its limit, power loss, upgrades, restores of backups, scales above 0.05, and the list above.

## The final check

A third model that wrote none of the system repeated the check. Its only changes are the report's `periods` and one restored bound of a test.
The final code is 5887ede.

### What checks each promise

| promise | verdicts of the history checker | limit |
| --- | --- | --- |
| Durability, linearizable reads, no writes without a majority | `durability` | With `external`, the checker does not know which partitions lack a majority. |
| Exactness, update rules, exports | `exactness`, `undecided` | About 5 answers a second are compared, from 300 queries. Every update has a time, so server-assigned times are not checked. |
| Monotonic cuts | `monotonic_cuts` | |
| Freshness | `freshness`, `rejoin_freshness` | No verdict in the warm-up, or with `external`. |
| No mixing | `no_mixing`, `late_frame`, `late_server_flag` | On most streams, the bound is 2.5 s instead of 2 s. |
| Error codes, one-shot answers, the feed, revisions, slow clients | `api_rules` | |
| A listing once a second | `listing` | With `external`, only in the warm-up. |
| Writes with a majority; recovery | `availability`, `recovery` | With `external`, only the final freshness of all queries. |
| Restore, upgrade, cluster identity, expiry on time, the feed's 10 minutes | none | Checked by the scripts below. |

### On separate machines

Scale 1.0 with `--fault external`, on six nodes and one driver. Each was an 8-vCPU AMD EPYC VM with 32 GB. Their speeds vary, and their traffic passes through
tunnels that use the same vCPUs. The first run was a rehearsal with one kill and one power loss, after which every query was fresh in 7.6 and 8.4 s.

| commit | seed | workload | duration | acknowledged updates | frames | answers compared | failed verdicts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d1621e0 | 1209401 | `anticorrelated` | 90 s | 8,777,830 | 43.6 million | 837 | `listing` 106 |
| 5887ede | 1209402 | `anticorrelated` | 280 s | 20,335,771 | 75.1 million | 1,758 | **`late_frame` 5,869, `late_server_flag` 361**, `listing` 18,124 |
| 5887ede | 1209403 | `metro` | 280 s | 21,320,891 | 87.9 million | 1,917 | **`late_frame` 265,288, `late_server_flag` 19,652**, `listing` 8,909 |

No update was lost, no answer was wrong, no cut decreased, and `no_mixing` held. Each cell below is `anticorrelated` / `metro`, with times in seconds.
The *gap* is the first period in which some partition acknowledged nothing. The next two columns, `writes_ms` and `fresh_ms`, count from its start and include the client's queues.
Resets are sums over 5 s periods, each rounded up, until the next fault.

| fault, in order | gap | writes resume | every query is fresh | queries reset, % |
| --- | --- | --- | --- | --- |
| Kill, with a start after 8 s | 1.1 / 0.7 | 2.1 / 1.3 | 4.4 / 4.8 | 0.1 / 0.4 |
| Power loss, likewise | 1.3 / 1.2 | 1.8 / 1.4 | 4.4 / 8.0 | 0.2 / 0.6 |
| Pause of 5 s | 1.0 / 0.9 | 1.9 / 1.8 | 5.3 / 6.4 | 16.5 / 17.7 |
| Kill | 0.9 / 0.6 | 2.1 / 1.6 | 9.4 / 6.2 | 10.5 / 0.4 |
| Partition of one node for 5 s | 0.9 / 1.4 | 1.8 / 2.5 | 10.1 / 20.4 | 8.6 / 7.5 |
| Power loss | 1.4 / 1.4 | 2.3 / 4.5 | 4.6 / 7.7 | 0.3 / 0.6 |
| SIGTERM and a start | under 0.5 / 0.7 | none / 2.4 | highest delay 1.6 / 2.4 | 0.2 / 0.1 |
| Drain a node; kill another, and restore its disk of 215 s earlier | 0.7 / 0.8 | 1.7 / 1.7 | 6.9 / 6.4 | 0.4 / 0.2 |

- **All ten kills and power losses missed both targets**, 1 s for writes and 2 s for answers.
- The ten described violations of each verdict precede the first fault, and lie in the first 61 s, when 30,000 queries subscribe at once. The report gives no times for the others.
  Those frames arrived up to 4.6 s after the missing update's acknowledgement. The drivers were 69 and 84% busy, and stalled for 33 and 23 s in all. The record does not show where the frames waited.
- Between faults, some query often lacked an update for 2 to 4 s. With `anticorrelated`, the delay reached 7.7 s in the 15 s after the pause. With `metro`, answers were late for 10 s during the final read of the fleet and the feeds.
- Nearly all resets of a pause followed its end. During the partition of `metro`, one node took over two zones, and needed 6.6 and 9.1 s; more takeovers began after the repair.
- The node with the old disk was ready 51 and 68 s after its start, each time as the drain ended. Other restarts took 7 to 15 s.
- Checking one history took 16 minutes on 8 vCPUs.

### On one machine

Scale 0.05, 8 partitions and three nodes unless stated, with the driver on the same vCPUs. Other work loaded the rest of the 32-vCPU machine, and during
seeds 1209301 to 1209303 these vCPUs too. Together the runs cover every fault kind.

| commit | seed | workload, vCPUs | faults | count | acknowledged updates | answers compared | failed verdicts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6fa477f | 1209301 | `metro`, 7 | `random` | 14 | 1,130,992 | 1,386 | `rejoin_freshness` 7,273, `listing` 14 |
| 6fa477f | 1209302 | `anticorrelated`, 7 | `random` | 14 | 1,074,602 | 1,315 | `rejoin_freshness` 10,297, `listing` 215 |
| 6fa477f | 1209303 | `anticorrelated`, 7 | `region-loss,node-loss,old-disk,pause,kill`, 5 nodes | 6 | 866,967 | 965 | `rejoin_freshness` 10,956, `listing` 134 |
| 6fa477f | 1209304 | `metro`, 7 | control, 6 nodes | 7 | 818,002 | 780 | none |
| 1c12c70 | 1209305 | `metro`, 7 | `external`, 6 nodes: a kill, a restart, a drain with an old disk | 3 | 756,394 | 837 | none |
| 1c12c70 | 1209306 | `anticorrelated`, 7 | `restart-all,majority-loss,old-disk-lagging,partition` | 6 | 766,090 | 873 | **`freshness` 5,390**, `rejoin_freshness` 6,101, `listing` 108 |
| ad6dc41 | 1209307 | `metro`, 10 | `random` | 14 | 981,696 | 1,180 | `rejoin_freshness` 211 |
| ad6dc41 | 1209308 | `anticorrelated`, 10 | those of 1209306, `slow-client,overload` | 8 | 1,064,329 | 938 | `rejoin_freshness` 9,673 |
| ad6dc41 | 1209309 | `depot`, `limits`, `dominant-churn`, 10 | `kill,node-loss,overlap,link-loss,restart,old-disk`, 4 nodes | 10 | 887,914 | 1,121 | none |
| ad6dc41 | 1209310 | `hotspot`, 10 | `kill,pause,partition,empty-disk,overlap` | 9 | 678,935 | 832 | `rejoin_freshness` 226 |
| 5887ede | 1209311 | `anticorrelated`, 10 | `random` | 14 | 1,124,552 | 1,402 | `rejoin_freshness` 14,806, `listing` 2 |

- The described violations of `rejoin_freshness` all follow `overlap` or the restart of a majority. After `region-loss`, every query was fresh 22 and 38 s after the restart.
- Seed 1209306 failed `freshness` after `restart-all`: all nodes were ready 10 s after their start, and the last query was fresh 14 s later.
  It did not recur in the four `restart-all` faults after 9ed7d18 changed readiness.
- In seed 1209311, writes and fresh answers took 0.3 and 0.6 s after `kill`, 0.7 and 1.9 s after `pause`, 2.2 and 3.8 s after `one-way-partition`, and 9 and 19 s from the restart of all nodes.

### Scripts on real processes

A new throwaway Node.js client, with its own model and brute-force oracle, drove nodes of 6fa477f on 3 vCPUs at about 200 updates/s. All trucks equalled the
model at the end. Where it watched queries, every applied update was in the feed, no cut decreased, and all 1,229 compared answers were exact.

| scenario | seeds | result |
| --- | --- | --- |
| Two nodes add a third. The second is paused, the others commit, the third is killed, and the first restarts empty. | 12113, 12114 | No acknowledgement for 35 s, and `status` names the third node. Nothing is lost after its return. Seed 12105 committed no new truck during the pause, so it proves less. |
| A cluster grows from one node to three, and the first restarts on its first disk while the others are paused | 12106 | No acknowledgement for 25 s, and nothing lost after a rolling restart. |
| The same with its first configuration | 12116 | It acknowledges updates alone, as the failure model says, and exits with 2 and the remedy 0.7 s after the others resume. |
| Add two nodes and drain two, with an old disk during each change, then start a drained node on its first disk | 12103 | None of 35,180 updates lost, and no reset. Groups had four members at each kill, but a client cannot force an uncommitted removal. |
| A directory, feed cursors and `min_cut` of another cluster of the same name | 12102 | The node exits with 2, and all 26 requests are `OUT_OF_RANGE`. |
| Shuffled updates and removals with a kill; backup, restore, then late and replayed updates to both clusters | 12102 | Equal trucks, `applied` flags and exports. |
| One node dead, and four restarts of a second, one on an old disk | 12109 | Every partition writes 2.7 to 3.7 s after the process start. |
| Eight stalled gRPC uploads, to `Health/Check` and to `ApplyUpdates`; 40 gzip bodies of 30 MiB | 12115 | A request of 5,000 updates takes at most 0.9 s, and 36 of the bodies are `RESOURCE_EXHAUSTED`. In seeds 12101 and 12111, the script's gzip bodies were malformed or unfinished. |
| A patched `Leadership` whose tick throws an exception or an `Error` at random | 12112 | All 26 are logged and restart the streams. |
| Upgrade from edc39c7 under load, after SIGKILL and SIGTERM; then an empty disk, a disk of 0.1.0 and a kill | 12104, 12110 | The 64,122 earlier updates, their feed, a tombstone and the queries' cuts carry over. |
| Resume 24 queries after six kills of their gateway | 12108 | 120 of 120 resume after at most 3 s, and 15 of 24 after 14 s. |
| A TTL of 30 s, with a kill and an empty disk | 12107 | The 500 silent trucks expire after 32 to 35 s, and no others. A new position ends the expiry, and a replay does not. |
| Empty each of three disks in turn, kill a node, and read the whole feed after 10 minutes | 12117 | It is complete, for 487,440 updates. |

Seeds 12201 to 12209 repeated these at 5887ede, except the restored configuration, the patched tick, the upgrade after SIGTERM and the feed's 10 minutes. Nothing was lost,
and 932 answers were exact. Writes resumed 3.6 to 4.6 s after the second node's start. All 120 queries resumed after at most 3 s, and none of 24 after 14 s.

### Tests changed since 07c8b65

| change | as strict? |
| --- | --- |
| `TruckCheck`, `ReplayRules` | Yes. Every earlier rule remains, a read must end after every update in its version was sent, and an exhausted search fails the run. It accepts any combination of unapplied removals and full updates that overlap in time, instead of one, as the update rules do. |
| `ModelTruck`, `HeldAnswer`, `ZoneLogTest`, `CapacityShareTest` | Yes. The model rounds half-even, and the log's checkpoint is now read as a table. The last test is new, and no bound of it has changed. |
| `ClusterSimulationTest` | Stricter: 10 and 12 seeds, 30 s of faults, `confirmSequences`, and no ignored verdict. |
| `SingleEventScenario`, `UnloggedAnswers` | **No.** It exempts resets of answers that no standby received. Without the exemption, 7 of 300 seeds from 1209000 fail, all after an isolation; with it, none. It exempts a query of the last 350 ms on any coordinator, and no event meets a zone split. |
| `WatchClient.avoidGateways`, and its `listing` | **No.** Simulated clients already left an isolated gateway after 800 ms, and now never return to it. The age bounds therefore exclude the libraries' detection. `listing` does not count on a slowed gateway. |
| `LinkHealthTest` | The timeout and the doubled probation left with their code. `CoordinatorTimeoutTest` bounds the detection to 650 to 1,100 ms. |
| `FaultRunTest` | Stricter: it checks `availability`, with up to a minute per fault. It still ignores five verdicts that bound a delay. |
| `PartitionStateTest.assertIsUsable` | Yes. It skips free slots, and now checks the row count. |
| `OldDiskRejoinTest` | Yes. It waits for its precondition instead of 120 ms, and its assertion is the same. |
| `PlantedFaultTest`, `SimulatedZone` | Yes. Two mutations of `PickupScreen` have equivalents in its successors, and seven are new. Takeovers start from a table, as in the server. |
| `RolePlanningTest` | **No, at first.** A pool's bound rose from 35 to 40 nodes. The pools have 22, 33 and 28, so it is 35 again. |

### Not checked

- At scale 1.0: added nodes, a lost majority, upgrades, restores, expiry, and the freshness verdicts.
- On the final code: `region-loss`, `node-loss`, `control-loss`, `clock-jump`, `overload` and `slow-client`.
- At all: TLS, `explain`, `--force-recovery-without`, injected packet loss and delay, slow disks, role pools and long ticks, memory admission at its limit, and a tombstone's 24 hours.

## The repeat at c4dc804

After [one later change of scheduling](hotspot-regression.md), another model ran `metro` at scale 0.05 with `--fault random` and seed 738291: 14 faults, 1,071,572 acknowledged
updates and 1,349 compared answers. Only `rejoin_freshness` failed, 19,920 times; the printed cases follow `restart-all`. Writes resumed 3.3 s after the
`one-way-partition`, against a target of 2 s. Scale 1.0 was not repeated.

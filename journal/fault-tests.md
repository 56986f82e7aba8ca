# Fault tests

The checker was written without a part in the system, from the specification's promises. docs/concepts.md lists them
and how each is checked. This entry has the design choices, the runs and the findings.

## Does the checker find real bugs?

Besides the planted histories of `HistoryCheckerTest`, two bugs were planted in the server (seed 3, scale 0.005):

| planted bug | fault | verdict |
| --- | --- | --- |
| A restarted voter waits for a majority of reports, not for all | one `old-disk-lagging` | 2,133 durability and 1,179 exactness violations |
| A freshness probe stays valid for 2.6 s, not 1.85 s | one `partition` | 14 no-mixing violations, nothing else |

## Choices, and the checker's own mistakes

**Ground truth.** Acknowledgements alone cannot give the fleet at a cut, because outcomes can be unknown. The feed alone
trusts the system. So the feed is the truth for the oracle, and a model proves it a replay of what was sent.

**Send time of a frame.** The first version assumed that a frame arrives within 500 ms. On saturated machines that gave
1,173 violations, some in bursts of frames with one receive time, which a client cannot tell from a queue in its own
process. The replacement uses only causal bounds. A marker command every 50 ms makes it tight: it flags 2.05 s where the
first flagged 2.5 s, but only on 12 queries per gateway, on one-shot queries and after moves. It has found nothing in the
real server. The old rule's hits were only counted: 1,077 of 29 million frames. Time that a frame waits in the gateway's
own outbound buffer stays invisible to markers.

**Equal updates.** 20 feed entries were reported as "not the result of any update", all in runs with long outages. The
two with full diagnostics were price updates beside an earlier update of the same price with an unknown outcome. The
generator repeats a price when its rejection sampling gives up, and the greedy replay would then give the first entry to
the later update. The checker now searches among updates that differ only in time. Three reruns of that seed (106) were
clean. The other 18 had no diagnostics, so for them this cause is an inference.

**Empty regions.** One or two of 40 partitions took no update through several faults in a row while queries were fresh,
presumably because their regions had no trucks. Availability is now required only of partitions that were active just before.

**Proxies** are used only in runs with network faults, since a proxy accepts connections that a killed node would refuse.

**Load.** The first version added 15 probes per partition per second, 750 unary calls a second in all, which alone
saturated a cold cluster on 6 vCPUs. It is now 260 a second. On 2 cores even that kept three nodes with 2,000 trucks from
serving for 2 minutes (3 of 3 runs), so below scale 0.01 the extra rates shrink with the scale. That fits the test to its
machine and does not fix finding 2: on 2 shared cores it takes 4 minutes, of which the restart of all nodes takes one.

## Review of those changes

A reviewer who wrote neither the system nor the checker judged the four changes above. One was as strict as the check
that it replaced.

| change | was the old check wrong? | was the new one as strict? | now |
| --- | --- | --- | --- |
| Markers instead of a transit allowance | As a proof, yes: the promise is about the send time, and nothing bounds the transit. But none of its 1,173 hits was shown to be false. | No. It is tighter on 36 queries over `Watch`. On the workload's 600 queries over `WatchPacked`, a false flag on a frozen cut passed unless the query moved. Two planted tests were deleted. | Both rules apply. The old one is the verdict `late_frame`, with its old limits, and fails the run. |
| Search among equal updates | Yes. A greedy match can reject a legal history. | Yes. A truck passes only if one whole replay meets every old condition. | Kept. Neither version checked that the feed's order respects real time, which matters more once matches are searched. It is now checked. |
| Availability only for active partitions | Yes, for a partition that gets no update. That the silent partitions were empty was never confirmed. | No. A partition that was already stuck before a fault looked idle, and was left out of the verdict and of `writes_ms`. | A partition is exempt only if no update failed or waited in that window. |
| Lower extra rates | No. **It fitted the test to the machine**, twice: 15 probes per partition became 100 in all, and then all extra rates shrank below scale 0.01. | No. The markers shrank too, so at scale 0.001 they proved only 2.5 s. | Undone for `bench --fault`, and later for `FaultRunTest`. |

The reviewer ran `FaultRunTest` once with the original rates, on 8c32577 and 2 vCPUs of a busy machine. It failed
`recovery`: the first start took 115 s, the recovery from `old-disk-lagging` 119 s, and after `restart-all` no node was
ready in 120 s. It found no safety violation. So finding 2 is still open at that size. The suite has to pass on 2 cores, and
keeps a tenth of the extra rates as an explicit constant. That is a known exception to the rule against changing a failing
fault test, not an equally strict replacement.

The full rates have since been restored: see "Three nodes on 2 cores" in overload-and-cold-start.md.

## Runs

Each one-machine run had its nodes and the driver on a 6-vCPU AMD EPYC VM, at scale 0.02 (a few runs: 0.005 or 0.01).
Load averages were 15 to 90. Runs that were cut off for lack of time are not counted.

| commit | seeds | runs | faults | violations |
| --- | --- | --- | --- | --- |
| first version | 101–113 | 13 | 104 | finding 1; freshness; recovery; availability, mostly empty regions; the checker's mistakes above |
| with markers | 100–113, 309 | 15 | 119 | finding 1 in 6 runs; freshness in 10; recovery in 1; finding 4 |
| after the fix of finding 1 | 106, 109, 400–413, 501–513 | 21 | 217 | freshness in 12 runs; recovery in 1; 2 equal updates |
| separate machines, 4 vCPUs | 201, twice | 2 | 10 | none; freshness is not checked |
| separate machines, 8 vCPUs | 202, 203 | 2 | 14 | none; freshness is not checked |

The last four rows cover 20.5 million acknowledged updates, 1.2 million handoffs, 500,000 reads, 41 million frames,
50,000 answers compared with the oracle and 617 exports. No run had a durability or monotonic-cuts violation.

Milliseconds as minimum / median / maximum, over rows 2 and 3. The minimums suggest nodes that led nothing yet.

| fault | count | writes resume | every query fresh |
| --- | --- | --- | --- |
| kill | 27 | 46 / 986 / 2,500 | 222 / 1,915 / 11,180 |
| pause | 28 | 33 / 754 / 1,105 | 217 / 3,723 / 4,652 |
| restart (SIGTERM) | 15 | 47 / 108 / 455 | 217 / 365 / 3,806 |
| partition, 5 s | 24 | 32 / 781 / 1,478 | 204 / 5,726 / 10,983 |
| control-loss | 21 | 26 / 77 / 597 | 195 / 244 / 4,232 |
| restart-all | 10 | 12,000 / 28,933 / 74,536 | 19,788 / 57,999 / never |

On the shared 32-vCPU machine (load average 40 to 85, seed 601), 7 kills gave 708 to 938 ms and 1,928 to 3,937 ms.

### The reviewer's runs

Commit b998ddd, with the tightened checks, scale 0.02, 8 partitions and 7 shared vCPUs per run. The seeds were chosen
beforehand, and each ran once.

| fault | seed | faults | acknowledged updates | answers compared | violations |
| --- | --- | --- | --- | --- | --- |
| random | 9101 | 23 | 657,329 | 2,100 | 121 freshness |
| random | 9102 | 22 | 649,526 | 1,933 | 335 freshness |
| kill | 9103 | 8 | 276,237 | 799 | none; 5 kills took 2.9 to 4.0 s until fresh |
| overload | 9104 | 1 | 1,105,526 | 213 | none; nothing was refused or timed out |

The report describes ten violations per run. All twenty came after `old-disk-lagging`, where the last query was fresh 4.5
and 5.4 s after every node was ready. `/readyz` does not wait for zones to load, which is the presumed cause. The
restored `late_frame` rule had no hit in 3.8 million frames, and no partition was exempt from availability.

The other faults were not repeated on this commit. Earlier, on three 8-vCPU machines at scales 0.05 and 0.1:

| fault | count | writes resume | every query is fresh |
| --- | --- | --- | --- |
| SIGKILL of one node | 4 | 0.5–1.2 s | 2.8–6.7 s |
| Power loss of one node | 3 | 0.9–2.7 s | 6.0–13.1 s |
| The same with 80 ms between the nodes | 1 | 1.5 s | 3.7 s |
| One node cut off for 10 s, both ways or one way | 2 | 1.8–2.0 s | 5–6 s after the repair |
| Every disk full for 10 s | 1 | about 1 s after the repair | about 2 s after the repair |
| Power loss of all nodes, restarted after 3 s | 2 | 18–21 s | 24 s |
| 5% packet loss for 20 s | 1 | longest gap 0.5 s | not measured |

A stream that stopped reading for 30 s had a backlog of 1.3 MB, while an equal stream received 112 MB.

### After the work on failover

Commit dbd6e66, by the author of its changes: `random` with seeds 9101 and 9102, as above but on 8 vCPUs. Each ran once, with
22 and 20 faults and no violation. Every node was ready 17 s after the first `old-disk-lagging` was healed, and every query
fresh after 13 s.

The figures that docs/guarantees.md gave next: `random` twice for 420 s and `overload` on commit dbd6e66, and `kill` for 120 s on
797c634. Each had its three nodes and the driver on 8 vCPUs of a 32-vCPU AMD EPYC VM, whose other vCPUs ran other jobs.

None had a violation. The 42 random faults covered 1.3 million acknowledged updates, 3.3 million frames and 4,215 answers
compared with the oracle. All 10 kills met the 1.5 s target for writes, and one missed the 2 s target for answers by 31 ms.

| fault | count | writes resume | every query is fresh |
| --- | --- | --- | --- |
| `kill` | 10 | 0.1–1.2 s | 0.2–2.0 s |
| `restart` | 3 | 0.1 s | 0.2–0.3 s |
| `pause`, 5 s | 2 | 0.9–1.0 s | 3.4–3.8 s |
| `partition`, `one-way-partition`, `link-loss`, 5 s | 11 | 0.1–1.0 s | 0.2–6.2 s |
| `empty-disk`, `old-disk`, `corrupt-disk` | 7 | 0.1–0.6 s | 0.4–1.5 s |
| `full-disk` on two or three nodes, from the repair | 3 | 0.4–0.6 s | 1.0–2.0 s |
| `majority-loss`, from the restart | 4 | 5.9–6.7 s | 6.2–9.4 s |
| `restart-all`, from the restart | 2 | 11 s | 24–25 s |

The `overload` run acknowledged 80,000 updates and refused the other 920,000, within 1.5 s. None timed out.

**At scale 0.1 the 2 s target is missed** on the same 8 vCPUs, which that load saturates. After three kills, writes resumed
in 0.4 to 0.8 s, but every query was fresh only after 0.6, 5.6 and 12.3 s. That run also had 2 `freshness` violations.

## The check of 3143b91

A checker that wrote none of the system chose the seeds beforehand. Scale 0.02 and 8 partitions, `anticorrelated` unless
stated, on 5 vCPUs per run. Three runs and the simulation shared the machine with other jobs, at load averages of 50 to 150.

| faults | seed | count | acknowledged updates | answers compared | `freshness` | `rejoin_freshness` |
| --- | --- | --- | --- | --- | --- | --- |
| `random` | 41001 | 15 | 701,063 | 2,027 | 0 | 0 |
| `random`, `independent` | 41002 | 17 | 720,972 | 2,050 | 0 | 38 |
| `random`, `resurface` | 41011 | 14 | 710,442 | 2,086 | 0 | 353 |
| `random`, variants `coarse,limits` | 41012 | 15 | 731,519 | 2,183 | 11 | 75 |
| `random` | 41026 | 17 | 690,334 | 2,162 | 3,868 | 416 |
| `kill` | 41003 | 15 | 526,668 | 1,607 | 1,012 | 0 |
| network faults and `pause` | 41004 | 31 | 704,194 | 2,369 | 0 | 0 |
| the same, `independent`, at a5ece52 | 41015 | 18 | 440,295 | 1,385 | 0 | 0 |
| disk faults | 41013 | 17 | 620,517 | 1,878 | 2,882 | 2,849 |
| `kill,restart,pause`, `hotspot` | 41014 | 19 | 638,382 | 1,942 | 291 | 1,486 |
| `clock-jump,slow-client,overload` | 41021 | 5 | 378,257 | 793 | 711 | 65 |
| `region-loss`, 5 nodes | 41022 | 1 | 366,822 | 882 | 0 | 0 |
| `node-loss,kill,overlap`, 4 nodes | 41023 | 7 | 508,718 | 1,336 | 0 | 0 |
| `control-loss`, 6 nodes | 41024 | 7 | 261,291 | 639 | 0 | 0 |
| `clock-jump` | 41025 | 10 | 340,949 | 886 | 0 | 0 |

No other verdict failed. The described violations all follow a restart, a full disk or the overload, and the runs with only network
faults, pauses, clock jumps and control loss had none. The presumed cause is the compilation in a restarted JVM on CPUs that
were over 90% busy.

At c73221b, `kill` (seed 41041, 7 vCPUs, 9 faults) had no violation, and `random` (seed 41040, 8 vCPUs, 14 faults) had 65 of
`rejoin_freshness`; the described ones follow `restart-all`. At a5ece52, a separate script sent 453,854 acknowledged updates without
`observed_at_ms` over HTTP through 14 kills and pauses. Each was in the feed once, and in request order.

Simulation seeds 2,065,000 to 2,069,999, 2,075,000 to 2,084,999 and 2,090,000 to 2,099,999 ran at a5ece52, and the others at
3143b91. They compared 28.9 million answers.

### On separate machines

| scale, nodes | seed | faults | result |
| --- | --- | --- | --- |
| 0.5, 3 | 42102 | power loss of one, partition, power loss of all | no violation in 9.4 million updates and 1,122 answers |
| 0.5, 3 | 42103 | SIGKILL, 5% loss, 80 ms, power loss of one | 39 `late_frame`; 10.4 million updates, 1,425 answers |
| 1.0, 6 | 42105 | power loss of all | 2,844 `late_frame`; 8.1 million updates, 162 answers |
| 1.0, 6 | 42101 | power loss of one | no verdict: the recorder's heap was full |
| 1.0, 6 | 42101 | power loss of one, partition, power loss of all | two `recovery` violations; stopped with a nearly full heap before the other checks |
| 1.0, 6 | 42104 | power loss of one, partition, 2% loss, 80 ms | no verdict: the machine budget ended during the check. Every query was fresh only 74 s after the partition began. |
| 0.5, 3, at a5ece52 | 42106 | SIGKILL, power loss of one | the same. Every query was fresh only 65 s after the power loss. |

**The recorder** took about 2.4 KB per update as parsed messages, and now keeps updates and feeds encoded. The oracle takes about
2 s per answer at scale 0.5, so a check took longer than its run. Seeds 42104 to 42106 therefore sampled a fifth of the usual
watch answers, in a private build. The recorder paused for about 130 ms each second at scale 1.0.

**`late_frame`.** The 20 described hits came at the first subscriptions or while queries reopened after a fault, which sends
every answer whole. Four frames of one query, whose missing acknowledgements were 0.6 s apart, arrived in the same
millisecond, so they had waited in a queue after the gateway's decision. Whether that queue was in the gateway, the network or
the recorder is not known. The gateway decides while it encodes a batch, with a margin of 150 ms, and does not decide again
for a message that waits for HTTP/2 flow control.

**The `recovery` violation.** After the power loss of all nodes, node 1 won 14 leaderships and node 3 none. No zone loaded for
90 s. Node 1 was then 93% busy, and its last two zones loaded only when the load stopped, after 188 s. The balancer moved no leader
while any zone loaded: its first transfer came a second later. The cause of the slow first start of that cluster (126 s,
against about 30 to 60 s in three others) was not found.

**Failover at scale 0.5 on three nodes** took until the lost node was back, or longer. In the run whose logs were read, the two
survivors dropped their standby zones for lack of CPU time, and took 15 to 110 s to load a zone.

## The check of ebe71f9

A checker that wrote none of the system chose each seed before its run, and ran it once. Scale 0.02 and 8 partitions, `anticorrelated`
unless stated, on 6 vCPUs per run. Up to four runs, or three and the simulation, had separate CPUs of one machine, at load averages of about 100.

| faults | seed | count | acknowledged updates | answers compared | `freshness` | `rejoin_freshness` |
| --- | --- | --- | --- | --- | --- | --- |
| `random` | 51001 | 14 | 595,041 | 1,645 | 202 | 1,191 |
| `random`, `independent` | 51021 | 14 | 586,145 | 1,551 | 0 | 1,651 |
| `random`, `resurface` | 51002 | 15 | 527,122 | 1,493 | 0 | 497 |
| `random`, variants `coarse,limits` | 51003 | 14 | 527,192 | 1,514 | 0 | 1,226 |
| `kill` | 51011 | 17 | 642,221 | 1,759 | 0 | 0 |
| `kill,restart,pause`, `hotspot` | 51022 | 23 | 627,746 | 1,931 | 348 | 1,353 |
| network faults and `pause` | 51012 | 32 | 696,115 | 2,294 | 0 | 0 |
| the same, `hotspot` | 51031 | 14 | 367,660 | 1,160 | 0 | 0 |
| the same and `clock-jump`, `resurface` | 51014 | 25 | 561,957 | 1,890 | 0 | 0 |
| `link-loss,pause,kill,partition`, `independent`, variants `yard,wide-clouds` | 51024 | 8 | 251,814 | 710 | 0 | 0 |
| disk faults | 51013 | 18 | 630,217 | 1,908 | 0 | 678 |
| `kill,corrupt-disk,full-disk`, `resurface` | 51032 | 12 | 358,382 | 929 | 0 | 0 |
| `overload,slow-client,kill` | 51033 | 7 | 498,198 | 806 | 0 | 0 |
| `kill,restart-all` at scale 0.5, 40 partitions, 22 vCPUs | 52001 | 2 | 4,035,412 | 348 | 0 | 17,491 |

No other verdict failed. **Seed 51023 reached no verdict** (network faults and `pause`, `independent`, variants `yard,wide-clouds`): the
driver's heap, set to 3 GB, was full after 23 faults. No heap dump was taken. Seed 51024 had 8 GB and was shorter. `region-loss`, `node-loss` and
`control-loss` were not run. The simulation's 100,000 seeds compared 26.5 million answers.

The report describes ten violations per verdict. Those, and the nodes' logs where they were read:

| after | seeds | logs |
| --- | --- | --- |
| `restart-all`, `old-disk-lagging` | 51001, 51002, 51003, 51013, 51021 | Partition ticks of up to 6 s, then zone loads whose last tick took 3 to 9 s. Zones were ready up to 21.5 s after their first use. |
| `restart-all` at scale 0.5 | 52001 | Partition ticks of 1.3 to 2.2 s. Zones were ready 15 to 19 s after their first use, with 1.6 to 3.2 s of CPU time each. |
| `partition` | 51001, 51003 | A fallback's loading tick took 5.0 s, and its zone was ready 9.8 s after its first use. |
| `majority-loss` (`freshness`) | 51001 | The missing update was acknowledged 0.3 s after a leadership transfer to a node that had restarted 23 s earlier. No slow tick was logged then. |
| `restart` (both verdicts) | 51022 | A leadership moved to the restarted node 6 s after it was up, and that partition's next tick took 1.6 s. |

The balancer allows the last transfer only for a partition that reports under 1,000 trucks, which it takes to be cheap. That node had also
skipped its warm-up, because it had not been marked down. So a rolling restart on few cores can break the freshness promise after `/readyz`.

**`late_frame`** had no hit, also at scale 0.5. That is weaker evidence than before: the client library now delivers a frame as stale after a wait of
500 ms, and the workload's queries are recorded behind it. The earlier hits were on separate machines, and those runs were not repeated.

**128-bit vectors** made a chunk of 5,000 seeds take 5 and 9 minutes instead of 1 to 3, with the same verdict. Three stack samples were all in the Java
fallback of `LongVector.lt`, called from `Probability.addRival`. That was on x86 with `-XX:MaxVectorSize=16`; ARM was not tried.

The first three [unchecked promises](#promises-that-nothing-checks), found at 3143b91, remained.

## Both stale flags, listings, and a smaller record

**The flags.** The client library's flag hid a frame from `no_mixing` as well as from `late_frame`. The record now keeps both. `no_mixing`
judges the gateway's flag, and `late_frame` plus `late_server_flag` is the old rule. The new `listing` verdict has the same 500 ms for transit.

**Seed 51023's heap** was filled by exports, which were kept as parsed messages: with `wide-clouds`, 40,000 trucks of 32 fixes at 56 bytes, every
13 s. After 11 exports, a histogram showed 16 million `Fix` objects in 894 MB. The feed's second read was stored too, and the check built eight oracles.
Now fixes are packed, pages are merged as they arrive, frames lie in columns, and the answers share one oracle. The gains were not measured
one by one.

| history | heap |
| --- | --- |
| Seed 51023 for 575 s, with 40 exports | 1.5 GB during the check, with a verdict in the same 3 GB |
| Generated without a cluster: 20 million updates and changes, 75 million frames, one export, 2,100 samples of which 32 were compared | 8.4 GB before the check and 8.8 GB after it, in a heap of 16 GB. The check took 9.5 minutes on 2 vCPUs, before acknowledgements were searched once per cut. |

No real cluster was recorded at scale 1.0.

### The faults that need more nodes

Commit 93687a7, `anticorrelated`, scale 0.01 and 8 partitions. All nodes and the driver shared 4 vCPUs, which they saturated. Each seed ran once.

| fault | nodes | seed | count | acknowledged updates | answers compared | `rejoin_freshness` | `listing` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `region-loss` | 5 | 61001 | 2 | 174,710 | 613 | 2,819 | 865 |
| `node-loss` | 4 | 61002 | 2 | 156,380 | 664 | 0 | 338 |
| `control-loss` | 6 | 61003 | 5 | 125,018 | 488 | 0 | 0 |

No other verdict failed. After the first `region-loss`, a restarted node's partition tick took 19 s and its zone was ready 50 s after its first use.

**`listing`.** The described gaps were 1.6 to 2.0 s. `WatchLoop` flushes one of 12 slots per tick and drops the ticks that it missed, so a starved
event loop needs 12 of its slow iterations to visit every stream. A private build that flushed one slot per 20 ms elapsed had 35 violations with each of the
two seeds. The described ones were all on the marked streams, with gaps of up to 7 s, and their cause was not isolated.

### Seed 51023 on 4 vCPUs

This load had 6 vCPUs before, and saturates 4. In the table's runs, no other verdict failed. The driver of f856a5f had no `listing` verdict.

| commit | faults | `freshness` | `rejoin_freshness` | `listing` |
| --- | --- | --- | --- | --- |
| f856a5f | 8 | 950 | 16 | |
| 4277185, with the same servers | 7 | 522 | 3,453 | 2,997 |
| 8bdd41f | 14 | 44,301 | 89,794 | 2,127 |

In the long run, one zone's ticks took 1 to 4 s when its log was read. A second run at 8bdd41f, with the `--duration 120` of the
first two rows, **failed `recovery` twice**: 388 queries got no fresh frame in the 120 s after their subscription, and 381 none after the first
`partition`. A timeout of 400 s then ended its check. The commits in between were not bisected.

### Second opinions

**The engine benchmark's queries without equipment** hid no fault. Equipment selects a zone's stream, and the engine's queries have no such
parameter, so the benchmark asked the oracle another question than the engine. It now says nothing about the cost of zones by equipment.
One simulated zone in six has an equipment, and `bench --variant limits` on a cluster (seed 61004, scale 0.01) verified 160 answers, none wrong.

**Antipodes.** No regression seed failed without the 1 km margin. `AntipodeTest` does, for a zone's margin. It still passes without a
partition's two rules for antipodes, presumably because clouds are padded by 2 km there. The seeds are about another bug, a bound without
slack, and three of the four still fail with that planted. An explicit case for it did not, at nine positions.

**`DemoIT`** did not fail in 7 runs of its command on 2 vCPUs, but those were saturated by the demo's 50 requests a second to cold JVMs. The zone
needed under 200 ms of CPU time in 4 s. With 5 requests a second, the gateways' time in those 4 s fell from 1.1 s to 0.44 s. In four pairs of runs on one vCPU,
the answer had 1, 53, 94 and 0 changes after 5 s before, and 92, 103, 113 and 26 after. The last of those was still stale at times.
Raising the engine threads to nice 0 did not help.

## The check of 4cce8c5

A checker that wrote none of the system chose each seed before its run, and ran it once. Every run reached its verdict. Scale 0.02, 8 partitions and
`anticorrelated` unless stated, with `-Xshare:auto`. Up to four runs had separate CPUs of one machine, at load averages of up to about 80. `--duration` was 900
on 6 vCPUs, 270 on 10, and otherwise 60. The quick faults are `kill,pause,partition,one-way-partition,link-loss`.

| faults | seed | vCPUs | count | acknowledged updates | answers compared | `freshness` | `rejoin_freshness` | `listing` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `random` | 54001 | 6 | 45 | 1,318,459 | 4,152 | 0 | 708 | 568 |
| quick faults, `overlap,restart`, `independent` | 54002 | 6 | 56 | 1,339,639 | 4,657 | 0 | 0 | 44 |
| quick faults, `empty-disk,old-disk,corrupt-disk`, `hotspot` | 54003 | 6 | 55 | 1,349,919 | 4,633 | 0 | 0 | 114 |
| quick faults, `clock-jump,restart,slow-client,corrupt-disk,overload`, `resurface` | 54004 | 6 | 54 | 1,415,545 | 4,446 | 0 | 0 | 277 |
| `region-loss`, 5 nodes | 54011 | 8 | 1 | 175,880 | 389 | 0 | 0 | 190 |
| the same | 54031 | 10 | 9 | 444,335 | 1,353 | 0 | 0 | 33 |
| `node-loss`, 4 nodes | 54012 | 8 | 2 | 203,634 | 507 | 0 | 0 | 66 |
| the same | 54032 | 10 | 8 | 477,807 | 1,328 | 0 | 0 | 27 |
| `control-loss`, 6 nodes | 54013 | 8 | 4 | 176,421 | 409 | 0 | 0 | 61 |
| the same | 54033 | 10 | 17 | 465,534 | 1,276 | 0 | 0 | 0 |
| `kill,partition` at scale 1.0, 40 partitions | 54021 | 32 | 2 | 8,799,261 | 519 | 42,283 | 160,974 | 5,950 |

No other verdict failed, and only seed 54033 passed them all. `late_frame` and `late_server_flag` had no hit, although the client delivered 14,833 frames as
stale because they may have waited in it. Each `ERROR` in the nodes' logs names a full or corrupt disk, in a run that injected those. The checker did not run the simulation.

### The violations

The report describes ten per verdict and run, so the causes of the others are an inference.

| verdict | seeds | when | evidence |
| --- | --- | --- | --- |
| `listing`, gaps of 1.5 to 3.7 s | all that failed at scale 0.02 but 54031 | 6 to 20 s after the load began, before any fault | The JVMs were cold, and zones loaded with ticks of up to 3.7 s. In 54032, the gateways' loops then ran for 5 to 27% of each second, and waited for a CPU for 26 to 81%. |
| `listing`, 1.5 to 6.4 s | 54011, 54031 | 12 to 19 s after the restart that ends `region-loss` | The longest gap was on the marked stream of a restarted gateway. Its busier loop ran for 26 to 37% of that time, and waited for a CPU for 43 to 74%. |
| `rejoin_freshness`, and `listing` of 1.8 to 2.1 s | 54001 | 20 to 27 s after the restart in `restart-all` | The zones had loaded by 18 s, after ticks of 3 s. Frames then came about 2 s apart, while only one slow tick was logged. That points to the cold gateways, whose threads were not sampled. |
| `rejoin_freshness`, and `listing` of 1.6 to 2.0 s | 54021 | 6 to 11 s after the `partition` was healed | Partition ticks took up to 5.1 s. Over 20 zones loaded at once on all three nodes, in 14 to 20 s each with 2 to 4 s of CPU time. Nodes 1 and 3 dropped standbys for lack of CPU time. |
| `freshness` | 54021 | 4 to 6 s after every node was ready | The described answers were 2.1 to 2.5 s old. Only node 1 logged slow ticks, of 1.0 to 1.5 s with their time in the queue, and it still did when the load ended. |

The threads' times are from `/proc/PID/task/TID/schedstat`, once a second. So 66703a0 did not end the `listing` violations. Why the marked streams have
the longest gaps is still not isolated. At scale 1.0 the recorder itself paused for 11.7 s of 151 s, and its check took 2.4 minutes in a heap of at most 24 GB.

### Review of the changes since f856a5f

No way to a lost update, a wrong answer, a backward cut or a false `stale: false` was found. The changes to control, the cluster view, the node's start and the gateway's routes were not read.

**A term from a keep-alive** (153cb3a), against the sources of MicroRaft 0.9. `toFollower` is what the library's own handlers call for a higher term. It stores the term before it
changes any state, clears the vote only for a higher term, keeps a learner a learner, fails pending requests and reports the change of role. `GroupLog` does not wait for
the disk, but votes and append results go through `sendWhenSynced`, and a leader's appends wait for `isTermSynced`. A term that a crash loses has therefore vouched for nothing.
The keep-alive carries a term that has begun, never the proposed one of a pre-vote. A fenced replica neither sends nor accepts it, and the gate's floors do not change. It acknowledges no read.

**`LocalConnection`**, against a copy of grpc-java's `InProcessTransport` at 04a08fe; the sources of 1.85.1 were not available. Messages keep their order, and are no longer
serialized when they are sent, so a reused buffer would corrupt them. Each `unsafeWrap` in the candidate, feedback, update, feed and export paths wraps an array of its own. Two differences remain:

- `isReady` means that the receiver has requested a message, not that a buffer has room. `BoundedSender` still bounds its backlog. `PartitionLink.isConnected` is false while the receiver handles a command,
  so a busy node might list itself as unreachable. That could only move queries that are already stale.
- These calls have no limit on the message size, and the faults of the TCP proxies do not reach them.

**Signatures.** Every certificate is stored by `storeCertificate`, which first rebuilds the signature from the whole list. The array grows before the workers start, and events are fired in a
phase of their own, after the workers were joined. An event that is now skipped has no entering rival and no listed one, so `isAffectedBy` would have dropped it. A closed truck's
reused witnesses are tested again with their current criteria and balls, and are kept only if they close every sector. The limit of 512 visits applies only to the design of a new filter, not to the search for support.

**Ticks, openings and the cut-off rule** change when and where a cut is published. `isReached` still requires a consistent zone for each opening, and the gateway's decision of `stale` is unchanged.

### Promises that nothing checks

Of the five promises, each has a verdict. These parts of them, and of docs/, have none:

- That the feed still reaches back 10 minutes on real processes: the recorder reads 8 minutes again. `ChangeFeedTest` checks
  it with a manual clock, as `HandoffTest` does for the 24 hours of a tombstone.
- `Explain`, HTTP, WebSocket, TLS and updates without `observed_at_ms` under the history checker.
- The exact rule for one-shot answers under the history checker, which allows 2 s. `ContinuousLoad` applies the exact rule
  through the kills, restarts and drains of the local cluster tests, and `FleetReadTest` to a deposed leader.
- That an acknowledged update is synced. SIGKILL keeps the page cache, so only `DiskFaultTest` and the power losses on separate machines at 3143b91 check it. Packet loss and delay were last run there too.
- Adding and draining nodes, and `--force-recovery-without`, under the history checker. `ClusterChangeTest` and `RejoinTest` cover them.
- The time limits of a stopping node (20, 10 and 4 s) and of a write without a leader (2.5 and 5 s), on real processes.
- That `BoundedSender` ends a stream at its limit. No test reaches it, over either transport.
- That a term from a keep-alive survives a restart. `RejoinTest` checks the election, and no log shows whether a fault run took that path.

The variants (`limits`, which has the queries by equipment, `coarse`, `yard` and `wide-clouds`) were not run at this commit. Neither were the other faults and workloads at scale 1.0.

## The measurements of 0.1.0

[The independent check](independent-check.md) has those of 0.2.0.

No run that reached its verdict had a `durability`, `exactness`, `monotonic_cuts`, `no_mixing`, `api_rules` or `availability`
violation. **At the full load, freshness after a fault and the recovery targets are missed. A gateway that is short of CPU time does not
list every query once a second.** The runs are at commit 4cce8c5 on AMD EPYC VMs, unless stated.
[The check of 4cce8c5](#the-check-of-4cce8c5) has each run, and the promises that nothing checks.

The simulation passed seeds 6,100,000 to 6,199,999 with assertions on, 40,000 of them with 256-bit vectors.

### One machine, scale 0.02

Ten runs of `bench --fault` cover every fault but `external`: 251 faults, 7.4 million acknowledged updates, 24.6 million frames and 23,150
answers compared with the oracle. Four runs, one per workload, had three nodes and the driver on 6 vCPUs of a 32-vCPU machine. The six runs
with more nodes had 8 or 10 vCPUs. Times are the median and the maximum, in seconds.

| fault | count | writes resume | every query is fresh |
| --- | --- | --- | --- |
| `kill` | 27 | 0.4 / 0.8 | 0.8 / 2.0 |
| `restart` | 13 | 0.1 / 0.1 | 0.3 / 0.4 |
| `pause` | 27 | 0.8 / 1.0 | 1.8 / 3.4 |
| `partition`, `one-way-partition`, `link-loss` | 79 | 0.1 / 1.6 | 5.5 / 8.1 |
| `empty-disk`, `old-disk`, `corrupt-disk` | 31 | 0.3 / 0.8 | 0.6 / 2.5 |
| `clock-jump`, `slow-client` | 8 | 0.1 / 0.1 | 0.3 / 0.6 |
| `node-loss` | 10 | 0.3 / 0.5 | 0.5 / 1.8 |
| `control-loss` | 21 | 0.1 / 0.1 | 0.3 / 0.3 |
| `full-disk`, `overlap`, `overload`, from the repair | 15 | 0.1 / 4.3 | 0.3 / 4.8 |
| `majority-loss`, `old-disk-lagging`, from the restart | 6 | 8.3 / 10.5 | 11.3 / 19.1 |
| `region-loss`, from the restart | 10 | 8.0 / 18.5 | 12.8 / 37.3 |
| `restart-all`, from the restart | 4 | 13.8 / 14.1 | 21.9 / 29.4 |

All 27 kills met the 1.5 s target for writes and the 2 s target for answers, the slowest by 6 ms. Two verdicts failed:

- **`rejoin_freshness`**, 708 times in one run. The reported violations follow `restart-all`, before the nodes were ready.
- **`listing`**, 1,380 times in nine runs. The reported gaps were 1.5 to 6.4 s, all within 20 s of the start of the load or 27 s of a restart of
  three nodes.

### One machine, scale 1.0

One run with `anticorrelated` and 40 partitions covers 8.8 million acknowledged updates, 10.4 million frames and 519 compared answers. Three nodes,
the driver and its TCP proxies shared 32 vCPUs.

| fault | writes resume | every query is fresh |
| --- | --- | --- |
| `kill` | 2.1 s | 14.6 s |
| `partition` | 3.8 s | 25.5 s |

It had 42,283 violations of `freshness`, 160,974 of `rejoin_freshness`, 5,950 of `listing`, and no others. The reported ones follow the
`partition`, after which the nodes loaded zones for 16 s. The ten reported for `freshness` came 4 to 6 s after every node was ready, with answers
up to 2.5 s old.

### Separate machines

These runs are at the older commit 3143b91, before changes to failover and to the decision of `stale`. They used
`--fault external` with `anticorrelated`, 40 partitions, and 8 vCPUs per node and for the recorder. Three runs cover 27.8 million
acknowledged updates, 61 million frames and 2,709 compared answers. Each row is one fault, in seconds from its start. One
node is restarted after 20 to 23 s, and all nodes after 3 s.

| scale, nodes | fault | writes resume | every query is fresh |
| --- | --- | --- | --- |
| 0.5, 3 | SIGKILL of one node | 3.0 | 22 |
| 0.5, 3 | Power loss of one node | 1.5 | 26 |
| 0.5, 3 | One node cut off for 10 s | 2.5 | 29 |
| 0.5, 3 | 5% packet loss for 20 s | no gap of 0.5 | late by at most 0.2 |
| 0.5, 3 | 80 ms between the nodes | no gap of 0.5 | late by up to 2.3 when the delay began |
| 0.5, 3 | Power loss of one node, with that delay | 2.8 | 48 |
| 0.5, 3 | Power loss of all nodes | 20 | 38 |
| 1.0, 6 | Power loss of all nodes | 15 | 37 |

- **`late_frame`** failed for 39 frames in one run at scale 0.5, and for 2,844 at scale 1.0. The reported ones arrived with
  `stale: false` 2.7 to 4.0 s after an acknowledgement that they lacked, while thousands of queries were opening. None was
  proved to have been sent late.
- **`recovery`** failed twice in another run at scale 1.0: 104 queries were not fresh 120 s after their subscription, and 1,553
  not 189 s after a power loss of all nodes. One saturated node then led 14 of the 40 partitions. Commit c73221b moves leaders
  away from such a node, and was not run at this scale.

## Findings

1. **`RESOURCE_EXHAUSTED` for applied updates. Fixed.** During an outage many calls pass their deadline and reset their
   streams. Armeria's rapid-reset guard closed the connection with ENHANCE_YOUR_CALM, which gRPC reports as
   `RESOURCE_EXHAUSTED` for every call in flight. The guard is off, and the client library treats a refusal without
   trailers as unknown. It did not recur in 217 faults.
2. **A cold start under load collapses when CPU is short. Reduced (see overload-and-cold-start.md), but open.** With 4 vCPUs per node at scale 0.05, a power loss of all
   nodes stopped writes for 42 to 52 s. The JIT took 1.1 to 1.7 cores and the Raft thread 0.12; 41 groups held 181
   elections in 20 s. With 8 vCPUs it took 18 s. A guess, not tested: heartbeats wait behind candidate snapshots on the
   shared event loops. The freshness violations came in runs with restarts or soon after the start; the three runs with
   almost only network faults and pauses (57 faults) had none. Restricting the nodes to C1 did not help.
3. **Queries are not fresh within 2 s of a kill. Reduced (see failover.md), but open.** 2.8 to 6.7 s on separate machines, though gateways notice a kill at
   once. Presumably the fallback coordinator loads its zones first. After a silent failure, the client library's 3 s
   silence timeout alone exceeds the target.
4. **Overload mostly times out. Fixed (see overload-and-cold-start.md).** Of 1,000,000 updates sent at once, 710,000 and 450,000 passed a 10 s deadline,
   and 0 and 300,000 were refused.
5. **A lost region silences some queries.** Only 61% to 100% got frames while three of five nodes were down. The promise
   allows the delay. Partitions with a majority took writes in all 7 such faults.
6. **A gateway that is cut off keeps its clients**, stale, although other gateways are fresh. The promise allows it.
   The client library now moves to a fresh gateway after 3 s.

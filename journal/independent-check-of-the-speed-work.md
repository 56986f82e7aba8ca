# The independent check of the speed work

A model that wrote none of the server's code read most of the changes since a12f78ef that can affect an answer, and tested the promises on real processes.
The builds were e7616963 to a9f2660e. Up to five clusters shared 4 vCPUs, and others' full loads starved about half of the runs, so nothing here says anything about speed or freshness.
Each scenario ran once unless a table says otherwise. The fleets were seeded, but their timing was not. The same model wrote the one fix below.

## Findings

No run found a wrong member or probability, a lost update in the cluster, a cut that decreased, or an untrue `stale: false`. Reading the code predicted all four findings.

| finding | evidence | now |
| --- | --- | --- |
| **The Kafka sink stopped committing.** Since e7616963, only a record without `observed_at_ms` released earlier offsets. In a topic of timed updates, one null value held the commit. | Direct calls: after 5,000,000 later records the offset was still 0, with about 200 MB of entries. | eb9bcb06, with a unit test that failed before, and a test on a real broker |
| **The sink loses a tie if another truck's timestamp is over 2 s away.** It needs no restart. | Direct calls: A at 10,000, B at 13,000 or 7,000, and 2.6 s later A at 10,000 again. Both records of A got the time 10,000, so the first value stays. | **Not fixed.** The manual states the condition, which `LogAppendTime` meets. See below. |
| An idle topic's last records are delivered again at every restart, so they can revive a truck whose tombstone a retention has freed. | Only read | **Not fixed.** The manual states it. By default no tombstone is freed. |
| **Writers were not slowed for queries with `equipment`,** as they were in 0.6.0. | Ten closed-loop writers at a dense port. Those answers lagged by up to 7.1 s with no refusal, and unfiltered ones by 3.4 s. | 2e767c70: updates are refused again. On the last build the lag was up to 5.5 s in the first 10 s, and then at most 1.6 s. Filters by tags or carriers remain exempt. |

### Why the tie has no fix in the sink

To tell a late tie from a second delivery, a new task needs each truck's last offset, or must read the topic from an unbounded distance. Neither option below was built.

| option | objection |
| --- | --- |
| Remember closed runs | A restart forgets them. Records that had the times t, t + 1 and t + 2 then get t and t + 1 for the last two, so the last is lost if it was not yet applied. |
| Raise each timestamp to the greatest so far in its Kafka partition | It is deterministic. But a producer whose clock is 3 s ahead then shifts every truck, and a null value supersedes a later update with its own time. |

## Promises and runs

The *combined* scenario is that of [the last check](independent-check-of-the-redesign.md), with contested holds, compact frames and a stream that pauses its reading.
The *fuzzer* compares answers and explanations of random fleets with a brute-force oracle at their cuts. It now has windows, all kinds of filters, and these inputs:

- Trucks and pickups that keep their headings in steps of 2 cm to 2 km, also on one road, with changing weights and hours.
- Overlapping clouds that are too few for the dense method, with equal trucks, lattices and weights from 1e-12 to 1e12, in one city or several.
- Moves whose answers the client never reads before it resumes.

| promise | what ran | result |
| --- | --- | --- |
| The new events, kept products, frontiers and windows are exact. | 209 fleets on eight builds, two of them before they landed, anchored at the poles, the date line, zone borders and antipodes. Vectors had 128, 256 or 512 bits, and 9 of the 14 runs had assertions on. 39 of the fleets ran on the last build. | 955,000 updates and 356,000 standing answers, 69,000 of them windows whose order was compared. The largest error was 2e-10. |
| Promotions keep answers exact, also of dense trucks and windows. | Six of those runs, while three coordinators were paused, stopped and killed | 5,715 promotions |
| A client resumes through a lost move. | Three of those runs, on the last build | 1,723 such resumptions without a reset |
| Rolling upgrades work with holds, windows, filters and added partitions. | Two combined runs, on the date line and at the poles. Mixed versions met growths, pauses, a kill and a return to the old build. `finalize` ran during a growth. The second run's next version had other log entries and candidate batches. | 4,926 answers, none wrong. An early `finalize` was refused. |
| The new placement, shadows and encodings keep the five promises, as far as they do not depend on time. | Three more combined runs: bursts among 20,000 trucks, a node's replacement, growths, a cut peer port, a clock step and kills | 9,297 answers, none wrong. In all five runs, 60,982 frames with `stale: false` were right, and 2,157 second holds were refused. |
| Clients leave a slow gateway, and lose nothing by that. | The Java, JavaScript, Python and gRPC clients and `watch`, through proxies and nodes that stopped for 450 of every 500 ms. A second run had resets, isolations, kills and compact frames. | 35,000 updates and 11,600 answers, all right. In the last 3 s of ten faults, the slow gateway had at most 5% of the bytes of the busiest, and in one 26%. |
| A refused update is not applied, and a split request keeps each truck's order. | Six runs of an overload, with trucks that jump between partitions within a request | Held, and `stale` was true. Three runs that shared their CPUs with other work had lags of 11 to 24 s, and the 24 s were still rising when that run ended. |
| Packed details are those of the record, also for a client of 0.6.0. | Both `watch` commands, with 32 fixes at the poles and the date line, and extreme weights | 198 members each, all equal |
| The connectors lose nothing through kills. | `ConnectorsTest` on a real broker, at f0e6cac5 | 7 of 7 pass |
| `recover` and holds work with a growth. | Three scenarios of the last check, at 64feb97b and 2e767c70 | Held |

## Earlier bugs

All 99 distinct cases of bugs that earlier releases fixed pass, each at one of the builds above. Only 32 ran on the last build.
The 99 include the four that the first check of this release could not run. The ports of that check still apply.

Three cases needed a further port, after two of them had failed in their setup. One run of the combined scenario failed by sending a request to a node that it had drained, and was repeated.

- The case of `explain` needs leaders on two nodes, and now waits for that. Its check is the same.
- The two cases of equal queries after a drain needed openings that a takeover deferred, and takeovers are gone. They now drain a zone's only evaluator, and require promotions instead. Their checks are the same.

## Not checked

- Freshness, the targets of failovers, and anything at the full load or on more than four nodes.
- Whether the fuzzer's fleets kept products, were delegated as dense, or compacted a store in place. They were drawn to do so, but a node does not report it.
- The limits on private filters per node, the shedding of evaluators, sites, role pools and one-core machines.
- `recover` from a view that has missed a growth, on real processes. A failed sync, and a power loss.
- The walkthrough, which was only read. The console.
- The ledger's code, the planners and the second half of the changes to events were read in part or not at all. Their tests were read.

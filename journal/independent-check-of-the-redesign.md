# The independent check of the redesign

A model that wrote none of the code read the new parts of 0.7.0 since f4cf2960, and tested their promises on real processes. The builds were 087d01b3 to b3ed0fa7.
Up to five clusters shared 4 vCPUs of a machine with a load average of 80 to 190, so nothing here says anything about speed or freshness.
Each scenario ran once, and only the engine's fleets were fully seeded. The commits after b3ed0fa7 were not checked.

## Findings

Reading the code predicted the first, second, fourth and sixth. The other two came from combining a growth with another procedure. No run found a wrong member or probability, or a lost update in the cluster.

| finding | evidence | after the fix |
| --- | --- | --- |
| **Answers froze after a clock was corrected.** Log entries kept the epochs of a clock that had been ahead. After a restart of all nodes the epoch clock began below them, so no epoch closed. | One node with a clock an hour ahead: two later updates reached no answer in 45 s each. The answers said `stale`, but the node was ready. | 2bf21427: passes with one node and with three |
| **The Kafka sink dropped an update.** It kept one run of times per truck, and a timestamp below that run was used unchanged. | The timestamps 1005, 1000, 1000 got the times 1005, 1000, 1000, and a tie keeps the first value. This was a direct call, without a broker. | c2fdcd0c: 1005, 1006, 1007 |
| **A growth never ended if a founder had just failed.** The new groups waited for it, and `status` advised `recover`. | One of four nodes was killed just before the request. The growth stood for 75 s, and also after a drain of that node. | b77348cf: passes |
| **The Kafka source can fail after an idle time.** It stores an offset only with a record. Entries of handoffs follow that cursor, and expire. | With a retention of 3 s, the feed refused the cursor after 75 idle seconds, although no change followed it. The connector's half was only read. | **Open.** The manual now says so. Nothing is lost. |
| **`recover` during a growth stopped the cluster for good.** The repairs of the new partitions made the old ones depend on them. Every repair was then refused for knowing too few partitions, and the growth waited for the repairs. | Twice, in the probing stage: 0 of 7 partitions served when the command timed out after 150 s. | 66addede: passes, with every truck and hold |
| **The Python client decoded wrong cuts during a growth.** A stream alternates between long and short cuts then. The client kept the tail of a long cut, and added the next difference to it again. | Its expression on a real stream: 73 shorter lists and 456 wrong cuts in 536 frames. The last cut was `OUT_OF_RANGE` as a `min_cut`. | 3b7fdbea: read, and not run again |

The pruner's author found a wrong answer that these runs had missed: a hidden wide cloud that narrowed stayed hidden (39b69a21). The first 38 fleets below ran on a build with that bug.
The profile with drifting and narrowing clouds was written afterwards, and was not tried on that build.

## Promises and runs

The *combined* scenario has three nodes, 300 to 700 truck ids and 40 standing queries. They have windows, details, shared and private filters, moves between all of those, and resumes, beside one-shots with old `min_cut`s.
Trucks drift, jump, are held and are removed. A separate brute-force oracle computes each sampled answer from the feed at its cut. In the last three runs, the same comparison at a wrong cut had to fail, and did.

| promise | what ran | result |
| --- | --- | --- |
| Answers are exact through promotions, changes of sources and growths. | Four combined runs: the US, five centres around the world, both poles, and two opposite points at 35.3 degrees. They had series of short pauses, kills, a cut peer port, an empty disk, a node's replacement, and growths with a killed node, a paused one, a restart of all, and a disk from before the growth. | 8,227 answers, none wrong. 3,827 of them came with a new resume token within a revision, 365 were resumed, and 954 followed a move. |
| Cuts never decrease, and cover their `min_cut`. | Every frame and one-shot of those runs, with cuts from before a growth | Held |
| `stale: false` is true. | 37,959 frames, by their `sent_at_ms`, and every one-shot | Held |
| Data of 0.6.0 works with the new parts. | The second of those runs began on directories that 0.6.0 had written when it was killed. | Held |
| No update is lost with owner announcements, and a feed cursor survives a growth. | The model of the update rules, with late, partial and removing updates that change partition, and a consumer of the feed, in each of those runs | Held |
| Holds exclude each other during growths. | Ten clients on eight moving trucks, three growths, pauses, a kill and a cut port | 957 holds, 3,105 refusals, no overlap. An expiry was 0.7 s late after 52 handoffs. |
| Backups and restores work with a growth. | The growth of an empty single node; four backups during a growth; a restore requested during a growth; a growth requested during an interrupted restore | 12,700 rows and 40 holds, exact each time |
| `recover` works after a growth, and zones forget a lost history. | One disk from before the growth, one current and one empty. Three cases of earlier bugs about zones and recoveries. | Held |
| The engine's shortcuts are exact. | 90 random fleets on one node, with assertions on. Their anchors are drawn from the poles, the date line, zone borders and antipodes, with ties, equal trucks and thresholds of 1e-6. 40 fleets drift in steps of 30 to 1,700 m, use up hours around the slack, and widen and narrow in place. | 548,000 updates, 38,570 standing answers, 897 one-shots and as many explanations. The largest error was 2e-10. |

## The listing violations of shared filters

One fault run with `shared-filters` had 63 listing violations, and the ten that it printed were all of filtered queries. The evidence points to starvation:

- Those ten fell into a time when another run had priority on all CPUs.
- The driver deals queries to its streams in turn, and every second query has a filter. With an even number of streams, a stream has only one kind.
- Two repetitions on the overloaded machine had 2,606 and 262 violations, also of queries without a filter. Neither broke a promise of safety. The first was so starved that it also failed `availability` and `recovery`.
- By the gateway's own clock, 40 filtered and 40 other queries on one stream had the same longest gap, 784 ms, while their zones loaded. None of 468 writes skipped an overdue query.

No repetition had a quiet machine.

## A wrong guess

The first scenarios ran with `-XX:TieredStopAtLevel=1`, to save CPU time. A zone of 12,000 trucks then took over 60 s to load, which looked like a bug of the growth. Without that flag it took seconds.
The likely cause is that vector code is fast only after the optimizing compiler. That may also cost time in every cold start.

## Not tested

- The connectors with a broker, and rolling upgrades. Both were only read in part, so only their authors have run them.
- The comparison of gateways in the client libraries, and the admission window under overload. The scenarios used plain HTTP and WebSocket clients, apart from the two fault runs.
- The combined scenario on the date line, with regions drawn from over 10,000 trucks, or with a clock step. That run failed in its setup, probably because the scenario sent the position (0, 0).
- Promotions among dense trucks, shards, sites, more than four nodes, and `policy.zone_replicas` 1 on three nodes.
- Filters that select over 300,000 trucks, which use the zone map, and the limits on filters.
- `recover` from a node whose view lacks a growth that its logs already depend on. By the code, its repairs would be refused for ever.
- A failed sync, a power loss, and nearly all cases of earlier bugs.

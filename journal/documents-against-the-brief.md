# The documents against the brief

A model listed 32 places where the documents of 0.2.0 promised less than the brief (A), and 26 where they contradicted each other (B). This file records how each was settled.

## Weaker promises

| item | subject | result |
| --- | --- | --- |
| A1 | A restored cluster of one | A bug ([K1](bugs/restored-cluster-of-one.md)). A restored `data_dir` is fixed; a whole machine image is a known issue. |
| A2, A12 | Lying nodes, the loss of every copy, digest collisions | Limits of any such system. They stay in the failure model. |
| A3 | Empty directories lost writes without an option | A bug, fixed ([N20](bugs/handoff-deletes-trucks-after-recovery.md)). Only the explicit option can lose writes. |
| A4 | A corrupt last frame of a sole voter | A bug, fixed ([K6](bugs/corrupt-last-frame.md)). An old copy of the only replica has nothing to be compared with; the failure model says so. |
| A5, A6 | Fewer than three machines; a downgrade | The operator's choices. |
| A7 | Tombstones expire | The specification asks for 24 hours. It hid [one bug](bugs/old-backup-undoes-removals.md). |
| A8 | Refusals with a majority running | No loss. The wait for every voter is [the only safe choice](bugs/double-failure-waits.md). The guarantees page lists the directory and the handoff. |
| A9, A10, A13 | Rounding, expiry, the least threshold | Definitions of the input. They are part of the exact answer's definition. A refusal is no wrong answer. |
| A11 | No formula and no tolerance | Both are in the guarantees page. |
| A14, A23 | What the checker samples and exempts | Methods, and no promises. `rejoin_freshness` covers what `freshness` exempts. |
| A15 | Cuts across a reconnect | The client libraries always send the cut. A new subscription without one is a new query. |
| A16 | Cursors of another cluster | A bug ([K8](bugs/foreign-data.md)). |
| A17 to A22, A28 | Late answers | Bugs: K10 to K21 and N80 to N82. The promise is stated in full, and each open case is a known issue. |
| A24, A26 | Time after a frame is sent | No gateway can know it. The clients measure it and expose the age, and the manual gives the resulting bound. |
| A25 | `late_frame` and `listing` | Bugs: [K13](bugs/late-fresh-frames.md) and [K19](bugs/listing-gaps.md). |
| A27 | Suspended machines | Fixed for clients ([K25](bugs/frame-age-after-suspension.md)). Fixed for [gateways](bugs/suspended-gateway.md), unless the wall clock stops too. |
| A29 to A32 | Refetches, candidates, rebuilds and scale | Costs and measurements, which affect no answer. The late answers among them are known issues. |

## Contradictions

| item | settled |
| --- | --- |
| B1 | By the code: a zone's refusal ends the query, as does a cut that is out of range. Other refusals change nothing. |
| B2 | A restarted replica does not count toward the majority until it has heard from every voter. The other two go on. |
| B3 | A client must accept a reset at any time. The architecture page lists the cases, and the others are K20. |
| B4 | The exemption is gone, and K19 is a bug. |
| B5 | The API page names the longer intervals. |
| B6 | All three happen, in that order. The guarantees page says so. |
| B7 | An answer is stale after 2 s. The silence timeout only decides the reconnect. |
| B8 | The Java client's code covers all attempts, and the API's one attempt. `NOT_FOUND` is no result of an update. |
| B9 | By the code: `remove` may have fields together with `field_times_ms`. |
| B10 | The promise is of JSON Lines, and excludes versions and retention times. |
| B11 | The answer is a function of query and cut within the tolerance. |
| B12 | By the code: the node serves and is not ready. A rolling restart must wait for control, since the node's view may be an old copy. |
| B13 | The failure model names both conditions. |
| B14 | The promise stands, and each open case is a known issue. |
| B15, B16 | The README no longer has the figure, and each table names its build. |
| B17 | The API page states both meanings together. |
| B18 | The promise includes the brief's sentence, and `exactness` checks it. |
| B19 | The deployment page names the exceptions. |
| B20 | By the code: an idle gateway's readiness rests on its last probe. The interval in the manual was also wrong: it is 200 ms per node beyond the eighth. |
| B21 | By the code: one wait of 20 s covers the zones and the voters. |
| B22 | The procedure stops all nodes. Mixed versions are a mistake that loses nothing. |
| B23 | The data model has both times. |
| B24, B25 | The import page was rewritten with [N4](bugs/updates-without-a-time.md): rows without a time apply again, and incomplete trucks are stored. |
| B26 | The link is corrected. |

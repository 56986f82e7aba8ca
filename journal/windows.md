# Windows at the zone

## Problem

A dispatcher reads 20 trucks of 6,500. Five whole answers with details took 17.5 MB and then 437 KB/s. The goal is 30,000 windows of 20,
each with an exact `total_count`, at about the cost of today's queries without details.

The engine stores almost no answer: it evaluates a change before and after, and sends the new value. That stream cannot be counted, because an
upsert does not say whether its truck was a member, and a removal may name a non-member. It also omits a certain member whose price changes.

## Floor

At the full load of `anticorrelated`, 11 million (member, query) pairs change per second, if changed records count. Only about 35,000 of them are in a window.

| work | floor | measured |
| --- | --- | --- |
| Finding the pairs | That of queries without a window, since `total_count` needs every membership | the same code |
| Rejecting a pair, in its old and its new state | 2 × about 5 ns (a square root and a dozen operations): 0.1 cores | 0.34 cores |
| Ranking and encoding the rest | 35,000 × about 1 µs: 0.04 cores | 0.3 cores, with the index of the pairs and the visit of every window |
| 1,000 moves/s | One scan each, which a move without a window also needs: 1.0 cores | 1.3 to 1.5 cores |
| Memory | 20 slots and probabilities: 7 MB | At most 2,080 bytes per window (computed): 62 MB |

The split of the measured column is from one JFR profile.

## Options

`bench/engine/run --scale 1 --zones 32 --partition-tick-ms 50 --zone-tick-ms 100 --intervals 4,4`, with `--window-orders` of all six orders.
It ran on 4 vCPUs of an AMD EPYC whose other 28 were overloaded, so equal runs differ by 10%. Cores are CPU seconds per virtual second.

| design | option | runs | zone cores | move cores | entries/s |
| --- | --- | --- | --- | --- | --- |
| No windows and no details, 0.6.0 | | 3 | 4.02, 4.29, 4.46 | 0.95, 1.12, 1.11 | 5.5 to 6.0 million |
| The same with this change, alternately | | 3 | 4.41, 3.98, 4.36 | 1.03, 0.95, 1.00 | the same |
| Whole answers with details, to be ranked at the gateway | `--details` | 1 | 7.44 | 4.74 | 17.9 million |
| The whole sorted answer per window at the zone | `--window-slack 20000` | 1 | 64 | 8.3 | 54,000 |
| A prefix with a slack of 4 | `--window-slack 4` | 1 | 4.87 | 1.39 | 54,000 |
| **A prefix with a slack of 20** | | 3 | 4.76, 4.96, 5.23 | 1.44, 1.47, 1.68 | 52,000 to 56,000 |

- The row for the gateway leaves out the gateway's own work, and about 4 GB/s between the two.
- The whole sorted answer needs no refill, but the process grew to 19 GB. Its 64 cores come from arrays that are rewritten at each change. A tree would be faster, and larger.
- In 26 s, a slack of 4 caused 1,541 refills and a slack of 20 caused 8. The count within a fixed bound varies by about its square root, so the slack is 12 + 2√(offset + limit).
- The scan stalled on the rows of the truck table. Prefetching them lowered the moves from 1.67 and 1.46 to 1.49 and 1.28 cores, in alternating runs in which the other figures fell by 2 to 6%. The table precedes that change.
- A bit set of members per window would also give the count. It was not built: 158,000 slots per zone make it 590 MB, with a cache miss per pair.

So windows take about 0.7 more cores at the zones and 0.4 more for moves than queries without details, and send a hundredth of the entries.

Other fleets, at scale 0.25 with 8 zones, as zone plus move cores without and with windows, one run each:
`anticorrelated` 1.01 and 1.21, `resurface` 1.00 and 1.08, `hotspot` 1.12 and 1.12, `depot` 0.79 and 0.96, `metro` 0.97 and 1.05.
With a limit of 1,000 on all queries, `anticorrelated` takes 5.2, because each changed window is passed over several times.

Two later changes, by the profiles of one full-load run of `dispatch` before and one after:

| change | cores before | after | kept |
| --- | --- | --- | --- |
| Insert new members into the sorted prefix, instead of a merge sort of all | 0.29 | 0.05 | yes |
| Reject pairs from columns, instead of from one object per truck (in 6f63b820) | 0.50 | 0.49 | no, so cache misses were not the cost |

The engine benchmark has no holds, and showed no difference for both together: 0.37, 0.44 and 0.37 cores against 0.38, 0.41 and 0.36 at scale 0.125.

## Design

- **Counting.** Every source of a change already knows the old value: the tracker, the stored values and the dense evaluator. For windows they log the end of
  the old membership and the start of the new one, in two logs of their own. The count is their difference, and the log of the other queries is as it was.
- **Windows are plain queries to the tile tree,** so ranges of them share an entry and 16 pickups share an evaluation. Queries with details are evaluated one by one,
  and each changed truck with a partial certificate looks up every one of them.
- **Probabilities and scores are rounded** to 1e-12 and 1e-9 before they are compared. Most members have the probability 1, and otherwise the last bit of a sum would decide instead of the distance.
- **A move that adds or removes a window reopens the query** at the gateway. The engine then needs no transition between the two kinds.

## Resume

A window is a function of its query and its cut only up to the tolerance of probabilities. For a whole answer that is harmless: a zone also removes the trucks just below the threshold.
In a window, a difference of 1e-10 can move a truck by thousands of positions, and the new zone would never remove a truck that it does not know the client has.

| option | verdict |
| --- | --- |
| Always reset | Correct, but a failover sends 11 KB of JSON for each of 10,000 windows, and so would each swap between two evaluators. |
| Track the ambiguous trucks | Needs the members beyond the bound, which the prefix does not have. |
| **A digest of the ids in the resume token** | Exact. The token is sent again when the ids change. The zone logs the earlier digests beside the deltas. |

The engine's part is one call, `AnswerSink.tryResumeWindow`. It uses no standby code, so a switch between two evaluators at an equal cut can use it as it is.

## Through the interfaces

Three nodes, the load driver and a Node.js client shared 4 vCPUs, with 100,000 trucks, 8 partitions and answers of 3,500 trucks. One run each.

| five standing queries on one WebSocket, under 3,000 updates/s | first answers | then | a move |
| --- | --- | --- | --- |
| Whole answers with details | 9.4 MB | 331 KB/s | 242 ms |
| Windows of 20 | 54 KB | 7.6 KB/s | 8 to 17 ms |

500 such sockets that connected within about 5 s had their first answers after 392 ms at p99, and none was closed. 100 that connected at once took 2.7 s at p99.
Without updates, a one-shot over HTTP took 11 ms at the median for a window of 20, 44 ms for one of 1,000, 17 ms for the whole answer and 110 ms for that with details.

## Open

- [Compact frames](compact-frames.md) has the figures of `dispatch` at the full load.
- All windows in the order of price share their first trucks, so holds that use up the slack make them refill in the same tick, at over 1 ms each. The benchmark has no holds.
  If `dispatch` shows this, double a window's slack at each refill.
- A window that resumes in a new evaluator needs a scan, which other queries do not. The warm-up at start runs no windows.

# Shared changes

## Problem

When a dominant truck vanishes or returns, thousands of members change in every answer of a zone. The zone encoded, logged and sent each pair of query
and truck, on one thread. On `dominant-churn` at scale 0.2 that was 8.4 of the zones' 32 CPU seconds in 20 s.

**Roofline**, estimated for scale 1.0: when all dominant trucks vanish, clients get 2 GB of ids and 1.1 GB of details. A gateway loop writes a byte in about 1.2 ns,
so six loops need 0.6 s. The engine needs about 10 CPU seconds, mostly for certificates and descents of the tile tree.

## Design

A segment tree over the queries stores each entry at a few nodes. A node's entries are one *block*, which is encoded once, logged once, and sent once to each
gateway loop. Shared removals precede a query's own changes and shared upserts follow them, so no block needs a check against the others.

| change, by itself | before | after |
| --- | --- | --- |
| Blocks up to the gateway: CPU seconds of the fan-out, one profile each | 8.4 | 4.2, of which 1.5 are details |
| The same runs: freshness p99 / max in ms, resident GB | 998 / 1,647, 8.6 | 780 / 1,457, 7.5 |
| Blocks up to the client: bytes for 250 queries of one stream that gain and lose 2,000 trucks | 10.4 MB, computed | 57 KB |
| Up to 16 threads per fan-out | not measured by itself | |

Three nodes and the driver on one 8-vCPU AMD EPYC VM, scale 0.2, alternating, three seeds. The new build also has the [burst window](burst-window.md) and
other changes of the engine. Freshness p99 / max in ms; no answer was wrong.

| workload | `6a6d40f` | new |
| --- | --- | --- |
| `resurface` | 414 / 1,125; 381 / 1,096; 351 / 896 | 274 / 630; 334 / 879; 269 / 998 |
| `dominant-churn` | 2,689 / 4,309; 1,563 / 2,721; 812 / 1,336 | 893 / 1,330; 1,084 / 1,668; 786 / 1,238 |

At scale 1.0 on 32 shared vCPUs, `resurface` gave 331 / 1,036 ms on 12.5 cores and 21.9 GB, and a maximum of 3.2 s at the first mass change, in the warm-up. Another run, at a load
average of 107, gave 2,611 / 6,887 ms.

## Not built

- **Ids by reference across cuts.** With five queries per connection, ids repeat only in time. A dictionary per stream or query would cost the clients an estimated
  2 GB at scale 1.0, and work per entry where there is now a copy. Such connections still get every id in full.
- **Sorted, front-coded blocks** would save an estimated 4 of 9 bytes on the benchmark's ids, and little on random ones.
- **A reset instead of thousands of removals** needs the size of an answer, which no role stores.

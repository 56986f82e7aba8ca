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

## At scale 1.0

Three nodes and the driver on a quiet machine of 32 vCPUs, one run each, with 19 or 20 s of warm-up and a window of 15 s. The new build has all changes up to that day, not only those below.

| workload, seed | `c3d5be4`: p99 / max in ms | new | new: ack p99, cores, resident GB |
| --- | --- | --- | --- |
| `resurface`, 7101; the window is the loss and return of all five | 2,759 / 7,385, with 178 s of host wait against 7 | 642 / 1,415 | 237 ms, 16.4, 21.6 |
| `dominant-churn`, 7102 | 1,558 / 3,050 | 1,339 / 2,796 | 366 ms, 21.6, 25.3 |

**The roofline, measured.** A flip of `dominant-churn` sends 1.5 GB. A C program that writes 33 KB to each of 400 loopback sockets takes 0.4 ns per byte, so six event loops need 0.1 s.
The gateways take 1.3 to 1.7 ns for each byte above the steady load (one profile at scale 0.25), which is 3 to 4 times that, and 0.3 to 0.4 s. A large frame is copied into an array and then into
a direct buffer, and its flag is a second write. The zones take three times as much CPU time as the gateways: about a third of it for the fan-out, and most of the rest for descents of the tile tree.

| change | result |
| --- | --- |
| A warm-up with a dominant truck, limits and blocks. The first mass change had discarded the compiled code of the evaluator, the fan-out and the delta log, and so had a client's probe with a distance limit. | Not measured by itself. The first loss in `resurface` now has a maximum of 1.0 to 1.4 s, and the first flips of `dominant-churn` still 3 to 4.6 s, while the rest of the node compiles. |
| Deltas with details in chunks of 96 KB, instead of one growing array | Not measured by itself |
| The driver holds its sampled answers encoded. Its collector had taken 0.7 CPU seconds per flip, in pauses that count toward freshness. | Not measured by itself |

Not built: one write for a large frame where `TCP_INFO` shows room for it, which would help on loopback only, and members with details encoded once per zone, for an estimated 2% of the CPU time.

# The bytes and cycles from a zone to its client

## Problem

At 1,000,000 updates/s clients got 1.9 GB/s, which needed 18 gateways. The workload `dispatch` had never run at the full load.
Its first run sent each dispatcher 28.6 KB/s, against a target of 10, and its JSON took 2.7 cores.

All full-load figures are single runs with a profiler, on three nodes and a driver that shared 32 AMD EPYC vCPUs. Other builds were paused.

## What the bytes are

**Whole answers.** A probe followed eight queries for 10 s at the full load of `anticorrelated`. Per query and second:

| | new members | removals | changed probabilities | upserts with the same probability | removals of non-members |
| --- | --- | --- | --- | --- | --- |
| without details | 75 | 72 | 0.6 | 1.4 | 0 |
| with details | 68 | 68 | 0.1 | 186, each with a changed truck | 0 |

The guess that much of the stream is redundant was wrong, and so was the guess that doubles matter: 99.6% of the probabilities are 1, which takes no byte.
A query without details needs 1.3 KB/s. But one query in 50 has details, at about 250 bytes per member, and its moves resend every member. By the saving below, those queries were over half of all bytes.

**Windows.** Scale 0.03 with the full 200 holds/s gives the same bytes per dispatcher as the full load, so it was captured and replayed through candidates.
A dispatcher gets 10.7 frames, 42 upserts, 34 removals and 20 resume tokens a second. Most come from other dispatchers' holds, because all windows in one order share their first trucks.
So the same trucks leave and return all the time.

| option | KB/s | verdict |
| --- | --- | --- |
| Plain JSON with cuts as differences | 30.2 | replaced |
| `permessage-deflate` at level 1, with a context per connection | 5.9 | Not built. It needs 256 KB per connection, and an estimated 2.6 cores. Armeria has no such extension. |
| The same with one context per event loop, and the last 2 KB as a dictionary | 7.0 | Not built. It saves the memory, but not the cores. |
| A deflate writer of our own, with a fixed code and matches from the JSON's structure | about 7, estimated | Not built. It would be transparent and nearly free, but it is a compressor. |
| Objects without their default fields, and a table of trucks | about 13, estimated | Misses the target. |
| **Arrays, fixes as differences, and a table of trucks and token prefixes** | **7.0, measured at the full load** | chosen, because it also lowers the CPU time of both sides |

Of the 42 upserts, a direct-mapped table of 64, 256, 512 and 1,024 slots misses 30, 21, 17 and 14. LRU with 256 slots misses 18. The gateway keeps only a keyed hash per slot, 8 KB per connection.
A client that uses the plain encoding still gets about 29 KB/s.

## Changes

| change | before | after |
| --- | --- | --- |
| Compact frames: bytes to all dispatchers | 172 MB/s | 42 MB/s |
| The same: encoding, and the gateways' event loops in all | 2.70 and 5.50 cores | 1.06 and 3.74 cores |
| Plain JSON without reflection | 1.8 cores were in reflective fields | not measured by itself |
| `PackedDetails`, from the zone on: bytes to all clients of `anticorrelated` with `private-filters` | 133 MB/s | 76 MB/s |
| The driver's WebSockets on Netty instead of the JDK's client | not run at the full load | 2.2 cores for 60,000 frames/s with TLS |

`PackedDetails` has not run at 1,000,000 updates/s. A `WatchPacked` client of 0.6.0 sends no header for it, so the gateway decodes and serializes its changes again.
The budgets of streams count packed bytes, which now expand up to eight times as JSON with details.

## `dispatch` against its targets

| | first run, one evaluator | compact frames, one evaluator | 7e1b2ca8, default settings | target |
| --- | --- | --- | --- | --- |
| end-to-end p99 in the window of 18 s, ms | 963 | 619 | **897** | 300 |
| the same in its last interval | 478 | 397 | 342 | |
| maximum in the warm-up, s | 5.2 | 6.6 | 10.0 | |
| server cores | 20.7 | 19.5 | **18.6** | `anticorrelated`, which had 13.8 with one evaluator at e7616963 |
| KB/s per dispatcher | 28.6 | 6.9 | 7.0 | 10 |
| hold p50 / p99, ms | 68 / 245 | p99 231 | **51 / 190** | p99 100 |
| closed sockets, of 6,000 that connected within 10 s | 0 | 0 | 0 | 0 |
| answers verified, wrong | 9, 0 | 10, 0 | 15, 0 | |

**Three of the five targets are missed.** In the last run control shed all 16 second evaluators during the warm-up, so it too ran on one. Its window began with the rest of that backlog.
Its zones also loaded only at their first query, so the first answers took up to 17 s.

## What remains

- **The start.** Holds use up the slack of 22,500 windows within seconds, and each then needs a scan of 1.3 ms, probably twice, on both evaluators. That is about 100 CPU seconds by this estimate,
  and fits the ticks of 0.8 s in the logs. A larger slack at the first refill, or one scan for all of a zone's windows in the order of price, would remove most of it. The warm-up of a node runs no windows either.
- **Cores.** Beyond `anticorrelated`, the zones take about 1.4 cores for windows and the gateways 1.5. Of the latter, TLS is 0.3 and the JSON 1.2.
  Writing the JSON straight from `PackedDetails`, without message objects, would save an estimated 0.5.
- **The p99.** The driver read its sockets on four threads that were 55% busy, in bursts. It now has eight, which has not run at the full load.
- **Fan-out over gRPC** still takes 2.2 cores, against a floor of 0.8: 0.66 in the kernel, 0.25 in Netty and Armeria, and most of the rest in the first touch of each query and session.
  No single change there was worth more than 0.1 cores.
- **The driver** takes 3.7 to 4.3 cores. Over gRPC, 1.7 are its event loops, of which 0.44 measure and 0.4 are system calls, and 0.7 is the oracle, which runs without a pause.

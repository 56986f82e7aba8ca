# Gateway fan-out

## Problem

At full load each of three gateways serves 2,000 connections and 10,000 queries. It receives 200,000 deltas and answers 330 moves
a second, and makes 17,000 writes a second at a 120 ms flush interval. The budget is 0.8 core.

## Design

An event loop owns its connections, their queries and its own stream to each coordinator. The thread that parses a delta writes it to
the socket, without locks. A zone's cut is one shared object, so a frame costs nothing for a query without a delta. Packed changes are
concatenated and never decoded. Sessions are spread over the 10 ms ticks of the flush interval, and a first answer is written at once.

Not built: one thread that owns all queries (it would run at its limit, and each write would change threads), and a lock per session
(routing, pacing and backlog limits would need a lock order).

## Measurements

`FanOutBenchmark` in the server's tests runs that load with a synthetic coordinator and 2,000 gRPC clients in one process, and reports
the CPU time of the event loops in the last 5 s round. It omits the threads that read the peer sockets, and garbage collection. The
machine was a 32-vCPU AMD EPYC virtual machine with a load average of 20 to 95 from other work. Identical runs ranged from 0.86 to
1.17 cores, so only runs in one row are comparable, and differences under 10% are weak evidence.

| Change | Before (cores) | After (cores) | Kept |
| --- | --- | --- | --- |
| 2 event loops instead of 4 (G1, huge pages, one run) | 1.04 | 0.88 | yes |
| A reused byte array per query instead of `ByteString.concat` (alternating) | 1.11, 1.17, 1.14 | 1.17, 1.24, 1.33 | no |
| Frames encoded by hand with `CodedOutputStream` (side by side) | 0.93, 0.94, 0.86 | 0.89, 0.87, 0.84 | no |
| Netty's leak detection off (side by side) | 1.12, 0.94, 1.04 | 1.02, 1.00, 0.95 | no |
| A 240 ms flush interval (one run) | 0.94 | 0.86 | no |
| Zone frames without deltas, to locate the cost (one run) | 0.94 | 0.81 | |
| No moves, to locate the cost (one run) | 0.94 | 1.00 | |

The result is about 0.95 core, or 55 µs per write with everything included, which misses the budget. About 30% of it is kernel time.

- Each further loop receives every zone's frames again, and makes the coordinator send them again. Two is the default, and
  `skyline.gatewayThreads` raises it for a gateway with more load than two threads carry.
- Wrong guess: that allocation made deltas expensive. A first profile put 43% of the Java samples there, but it lacked
  `-XX:+DebugNonSafepoints`; with that flag it was 19%. The reused array was slower in all three runs, probably because it adds two
  dependent loads per delta to objects that have left the cache.
- The hand-written encoder also made fewer writes in two of the runs. Per write it changed 54.6, 58.4 and 53.7 µs to 55.2, 55.8 and
  51.9 µs. Armeria's fast path accepts only protobuf messages, so the bytes had to pose as unknown fields, which 2% does not justify.
- Wrong guess: that writes dominate. Halving them saved about a tenth, so a longer `skyline.flushIntervalMs` buys little CPU time.

Writes, deltas and moves together explain only about a third to a half of the cost in these noisy runs. The untested suspect is the 1,280 zone
messages a second, each of which wakes a loop with a cold cache. A coordinator that merged its zones' frames into one message per
stream every 10 ms would test that.

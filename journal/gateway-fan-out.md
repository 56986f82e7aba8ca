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

`FanOutBenchmark` in the server's tests runs that load with a synthetic coordinator and 2,000 gRPC clients in one process, and at first reported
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

## Second pass

`FanOutBenchmark` now uses the client library, adds 20,000 updates a second in 67 calls, and ends with bursts that replace all 2,000
connections. It ran on 6 vCPUs of the same machine, at load averages of 20 to 70. Consecutive runs differed by 10%, so the rows below ran
two JVMs side by side, where equal builds differed by about 1%. Each row is one pair, and the mean of three 5 s rounds.

**Roofline.** Of the loops' 1.0 core, `writev` takes 31%: 19 µs for each of 17,000 writes a second, of which 8 µs wake the receiver on
loopback. So three gateways need about 1 core at a 120 ms interval, against 2.8 now. The rest has no peak: Armeria's and Netty's write path
13%, applying deltas 13%, update calls and moves 14%, building and encoding frames 11%, `TCP_INFO` 4%, parsing deltas 3%.

| change | before (cores) | after (cores) | kept |
| --- | --- | --- | --- |
| Netty's leak detection off | 0.91 | 0.87 | yes |
| Encode all of a tick's sessions, then write them all | 0.91 | 0.92 | no |
| Load a zone frame's queries in a first pass, so that the cache misses overlap | 0.91 | 0.89 | no |
| A 240 ms flush interval | 0.95 | 0.79 | no, it costs freshness |
| The old code, against the new write path (gateway-staleness.md) with slices and without leak detection | 1.03 | 0.96 | yes |

Not tried: writing to Netty's HTTP/2 encoder directly (at most 5%), and aligning the flushes with the zones' ticks.

### Bursts

10,000 whole answers of 70 KB took the gateway 1.4 to 1.8 CPU seconds and the client's packed streams 2.3 to 2.6, with a flat profile. The
damage was elsewhere: Netty runs tasks for up to a second without reading a socket. Watch work now runs in slices of 1 ms.

| six bursts each | update p50 (ms) | update p99 (ms) | burst (s) | gateway CPU (s) |
| --- | --- | --- | --- | --- |
| before | 186 to 342 | 406 to 733 | 1.3 to 1.6 | 1.5 to 1.7 |
| slices | 5 to 8 | 70 to 134 | 1.5 to 2.0 | 1.9 to 2.6 |

The burst costs more, presumably because fewer answers share a write. The slices were later allowed to last as long as they had waited, so that
a flood of requests cannot starve them; the bursts were not measured again. In the steady state the gateway adds 2 to 3 ms to an update at the
median and 10 to 15 ms at p99, so it is not the main part of the 149 ms at full load.

### A saturated machine

`anticorrelated` at scale 0.1 saturates 6 vCPUs when the load starts. The loops then ran for 8% of the time and waited for a core for 90%,
and streams timed out. These runs are single, and the old code alone ranged from 605 to 6,599 ms of freshness p99, so they are weak evidence.

| build | queries disconnected, of 3,000 |
| --- | --- |
| old code | 1,897; 3,840 |
| slices | 3,209; 1,521; 5,716 |
| slices, and a late tick flushes the slots that it missed (not kept) | 3,235 |
| slices, and loops at the priority of the consensus threads (kept) | 1,222; 1,989 |

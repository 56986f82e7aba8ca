# The write path at full load

## Problem

Acknowledgements had a p99 of 190 to 390 ms against a target of 100, and the write path should take well under 2 cores.

## Method

Three node processes with the candidate role idle and no queries; 2,000,000 trucks restored from disk, 40 partitions,
60,000 updates/s from the benchmark's generator through the client library, open-loop; 60 s of ramp and warm-up, then
30 s. The gateways' owner caches start empty, so about one update in eight is redirected. Nodes and driver shared **5
vCPUs** of an AMD EPYC VM at a load average of 25 to 85, with `-Dskyline.optimizeEngineOnly=false` and 3 collector
threads. The harness was a throwaway, and verified no answers. Each run had about 800 failed updates, old and new alike,
presumably for trucks that the restored fleet had removed. CPU time moved by up to 25% with the other jobs, so the count
of context switches (*wake-ups*) is the steadier figure.

## Roofline

| work per second | estimate |
| --- | --- |
| Parse, validate and route 60,000 updates at about 1.5 µs | 0.09 core |
| 180,000 applies at 0.7 µs, bound by three overlapped cache misses | 0.13 core |
| Write about 70 MB of log, feed and snapshots, and 30 MB through loopback | 0.1 core |
| 40 rounds of about 60 wake-ups at 30 µs | 0.07 core |

That is 0.4 core. The old code took 3.2, in a flat profile: the collector 0.3, and 18,000 wake-ups per second, each of
which also found its caches cold.

## Result

Alternating, both with `-XX:MaxNewSize=400m`. Cores include 0.2 to 0.3 for the compilers.

| | cores | wake-ups/s | ack p50 | ack p99 | young pause, mean / max |
| --- | --- | --- | --- | --- | --- |
| old | 3.11, 3.23, 3.29 | 17,700–18,200 | 60, 61, 64 ms | 190, 190, 228 ms | 39–57 / 129 ms |
| new | 2.49, 2.34, 2.22 | 12,300–12,400 | 62, 61, 60 ms | 118, 105, 110 ms | 9–10 / 54 ms |

Both targets are still missed. Live heap is 0.6 GB per node, 300 bytes per truck and replica, before and after.

Without that flag two pairs gave 3.37 and 3.37 cores with a p99 of 223 and 210 ms, against 3.15 and 2.57 cores with 283
and 194 ms. Once pauses are short, G1 grows the young generation to 3 GB. The likely cost is the first touch of that
memory, which was not measured apart.

## Each change

One run each, in this order, without the flag. The totals of the middle rows are within the noise.

| change | cores | wake-ups/s | ack p99 | its own effect |
| --- | --- | --- | --- | --- |
| none | 3.21 | 17,800 | 215 ms | |
| [Rows in place](partition-rows.md) | 3.35 | 17,900 | 265 ms | Collector 0.26 to 0.05 core; promotion 10 to about 1 MB/s per node. The Raft threads rose from 0.66 to 0.80 in this run, and were equal in the final pairs. |
| One stream per gateway and node, on its own lane; shared ticks of 12.5 and 25 ms instead of free ones of 10 and 20 | 3.44 | 15,500 | 177 ms | Network and router threads: 7,900 to 6,300 wake-ups/s |
| Raft timers and probes at shared ticks; small handoffs wait; 4 MiB of cached commands instead of 16. Not measured apart. | 2.49 | 12,300 | 95 ms | Log writers 0.21 to 0.13 core; virtual threads 0.21 to 0.10; collector 0.08 to 0.01 |

Every partition used to hand off a few trucks each second, for four commits and three calls outside any batch.

## Redirects between ticks

Each of a request's two redirects waited for a tick. They are now sent 1 ms after the reply; log entries keep their tick.
`bench --workload independent --scale 0.2 --seed 13`, one run each at the same time, on 10 vCPUs each:

| redirects | ack p50 / p99 | freshness p99 | server cores |
| --- | --- | --- | --- |
| at the next tick | 60 / 93 ms | 167 ms | 4.9–5.4 |
| after 1 ms | 48 / 78 ms | 174 ms | 5.1–5.4 |

Freshness counts from the acknowledgement, so it rises by part of the gain.

## Fixed cost

What an idle cluster pays for:

| source | rate before | now |
| --- | --- | --- |
| Candidate batches, at a random phase per partition | partitions × nodes × 40 messages/s | Sealed at one tick, and written together per node pair |
| Heartbeats, with jitter per group | up to 100 batches/s per node pair | 10, unless the leader has been silent for 200 ms |
| Freshness probes | nodes² × 4 calls/s, each with a virtual thread and its own Raft round | The same calls, at one tick and without the thread |
| Zone frames | zones × gateway loops × 20 messages/s | Unchanged |
| Gateway loops | 100 ticks/s each | Unchanged |

Five nodes on the same 5 vCPUs, with the engine and only the quick compiler, one run each:

| scale | old | new, with zone ticks aligned and their frames coalesced too |
| --- | --- | --- |
| 0.0005 | 2.16 cores, 13,300 wake-ups/s | 1.55 cores, 9,900 |
| 0.002, at a load average of up to 130 | 3.23 cores | 3.28 cores |

Aligned zones were not kept: at full load a seal that misses the zone's tick would wait 50 ms, and that could not be
measured here. The run without them was disturbed, so the gain of the kept code alone is not known.

## What failed

- The first profile showed 4.2 cores and pauses of 200 ms. Five cores for three nodes had switched off the optimizing
  compiler for everything but the engine, and left one collector thread.
- Six cold nodes on 5 vCPUs collapse at 600 updates/s, before and after, with acknowledgements of seconds. A saturated
  machine also merges wake-ups by itself, so growth with the node count needs real machines to measure.
- The median did not move. A request is as slow as its slowest update, and nearly each has one with two redirects.
  Answering redirects from local replicas would remove only some of them, and so change no request. Not built.

## Left

- The Raft threads take 0.65 core, the peer network 0.54, the gateways' loops 0.33 and the routers 0.24.
- An update is parsed five times and serialized twice as protobuf objects. A flat encoding would save an estimated 0.2
  core, and an in-process path to the local node 0.1 on three nodes.

# Collector, heap and zone loading

## Problem

The first run at scale 1.0 on three nodes ran out of memory during the initial subscriptions, with ZGC and 4.5 GB each. The second,
on G1 with the same heap, spent 5.2 of 7.3 cores per node in the collector.

A zone holds 302,000 candidates until its filters take effect, and 118,000 afterwards. Its snapshots, 66 MB, also exist in about three
copies on their way. All zones loaded at once.

## What was tried

One run each, anti-correlated, on a shared 32-vCPU machine under other load.

| change | result |
| --- | --- |
| Load one zone per GB of heap at a time | No more exhaustion at the start. |
| ZGC, 9 GB, compact headers | 30,000 subscriptions took 59 s. Allocation stalls silenced the heartbeats, gateways failed over, and every node began to load the others' zones. |
| G1, 9 GB, huge pages, compact headers, tenuring after one collection | 25 to 33 s, and no false failover. Young pauses are 35 to 65 ms about twice a second. Chosen. |
| G1 told to keep the heap small (`GCTimeRatio=4`, free ratios 15 and 30) | The heap still passed 7 GB. Not kept. |

ZGC's heap is shared memory, for which this kernel has no huge pages, and the engine is bound by TLB and cache misses.

Live data was 1.3 GB per node at scale 0.5, so three nodes would fit in 16 GB at scale 1.0. But a node that takes over half of a
failed node's zones needs about 4 GB, and G1 has no soft limit. The 9 GB limit chooses surviving a failover over the memory target.

## With flat stores

Once the engine and the partitions kept their data in [a few arrays](engine-memory-layout.md), live data was 3.5 GB per node
at scale 1.0 with 37 zones. One run each.

| change | result |
| --- | --- |
| None | G1 grew the young generation to 4 GB. Each growth of the heap moved it to untouched pages, with pauses of up to 1.8 s, and gateways failed over. |
| A heap of fixed size, with a young generation of at most 384 MB | Young pauses of 7 to 23 ms, and 8 to 8.6 GB resident per node. Chosen. |
| Also marking from 3.4 GB on, and regions of 2 MB, to reach 16 GB for three nodes | Still 8.1 GB resident: the zones' loading touches 6.7 GB of the heap. Marking and mixed pauses of 13 to 50 ms never stopped. Reverted. |

The driver had the same fault, with pauses of 100 to 250 ms that counted toward every latency. It now has a fixed heap too,
and its verifier keeps updates in reused arrays and changes its trucks in place.

## False failovers

Loading a zone costs seconds of CPU, so a failover to escape a slow node makes things worse. A fallback coordinator now waits for about
one zone's loading time, unless a connection broke or control assigns it the zone. It also loads no zone beyond 55% of its heap.

## Threads

A zone was one thread. At 0.55 of a core on average, any contention saturated the busiest zones, and a backlog brought no economy:
freshness reached 5 to 10 s at half the target load while cores were idle. Smaller zones add shipping (see comparisons.md). Instead a batch of
over 500 changes is shared among up to 8 threads, and so is a build from scratch. Decoding, the index and the filters stay serial.

Splitting hot zones on an overloaded cluster of 2-core machines produced 224 zones and 13 shipped changes per update. A zone now
splits for load only if it is 1.75 times as busy as the others.

## An elastic heap

Live data is 3.6 GB per node, but a heap of fixed size stays resident up to the peak of the zones' loading. One run each at
scale 1.0, as the sum of three nodes.

| change | resident |
| --- | --- |
| Fixed heap | 25.4 GB |
| A heap that starts at 1 GB, regions of 2 MB, marking started by the node after each 128 MB of promotion, and trimming of the C heap | 17.8 GB |
| Also [hiding trucks on arrival](rebalancing.md#hiding-trucks-on-arrival), and a free share of 11% instead of 13% | 15.7 GB |

Freshness p99 was 243, 243 and 255 ms. The C heap held 0.8 GB per node that no one used.

**Failure:** at first the heap shrank at every marking. While zones loaded it shrank and grew several times a second, and the
fresh pages caused pauses of 150 to 560 ms. It now shrinks only after 10 s without growth. A takeover still touches new pages,
which the fixed heap had touched at the first load. `SKYLINE_JAVA_OPTS` with `-Xmx`, `-Xms` and `-XX:+AlwaysPreTouch` buys that back.

Generational Shenandoah in the driver cut its lag from 80 to 20 ms, but took up to a core more on a saturated machine. Not kept.

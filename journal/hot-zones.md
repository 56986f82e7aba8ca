# A zone that needs more than one core

## Problem

`hotspot` at scale 1.0 had a freshness p99 of 995 ms on 32 vCPUs, and of 7.2 s on 26, although it took only two cores more than
`anticorrelated`. In process the port's zone takes about 1.35 cores: 0.9 for events, 0.3 for pickup moves, and the rest for its
streams. Its batches are no larger than other zones', but each truck costs more, so they stayed below the size at which threads
share them. And control did not see the zone as hot, because its one thread got only 60% of a busy machine's core.

## Options

| option | result | verdict |
| --- | --- | --- |
| A zone above 0.6 cores shares batches a sixteenth of the usual size, in interleaved groups of 64 trucks. Its utilization counts all threads, so control divides it. | p99 from 995 to 345 ms, and from 19.7 to 20.3 cores. One run each, seed 6101. The parts were not measured apart. | Chosen. |
| One loop over a tile block's rivals, with the tiles in registers and no early exit | Those tests took 30% less, which is 9% of the port's zone and about 3% of another. | Not kept: it repeats the curve's formula. |
| Ignoring negligible fixes | Exact products are a fifth of the zone's time, and already end below the threshold. | Not built. |

Testing 16 rivals per vector and 32 sectors, [with the changes beside them](engine-memory-layout.md#latency-not-only-cache-misses), later took a
change in a zone with part of the port from 113 to 68 µs, and a move from 2.2 to 1.8 ms. Exact products are now 30% of such a change.

With the limit at 0.6 cores, control divided three zones in that run. Threads now carry a zone beyond that, so the limit is 0.85.
Pickup moves stay serial, at about 10 ms each among the port's trucks.

## A stall that is not explained

One run of `hotspot` at scale 1.0 (seed 9213, the nodes of 4cce8c5) held a p99 of 220 ms for 10 s. Then the driver's own lag rose to 150 to 300 ms, a sign of a contended host,
and from 45 s into the window some queries did not advance for 226 s, while the median stayed near 200 ms and the nodes took 14 cores. Its logs were not kept. Suspects, none tested: a chain of refetches in the port's
zone, and a division of that zone whose parts load at nice 8. Another contended run with that seed peaked at 7.3 s, and was steady at 230 ms for its second half.

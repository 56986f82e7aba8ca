# Memory admission by reported bytes

## Problem

Admission assumed 800 bytes per candidate and 280 per standby truck, and ran only when a zone or a standby started. The object graph of a zone of
20,000 trucks had 1,160 bytes per truck with one fix, and 2,380 with 32. Stored values, watches, dense proofs and a batch's output were not
counted at all, although they grow with queries times members. A node exits when its heap is exhausted.

## Options

| option | verdict |
| --- | --- |
| The collector's occupancy | Not built: it lags, and does not name the zone. |
| A count after each tick | Not built: one batch can fill the heap. 10,000 equal trucks that arrive among 1,000 queries are 10 million changes. |
| The zone reports after each wave of a batch, and before it encodes | Chosen. [admission.md](../docs/dev/admission.md#memory-of-zones) has the limits. |

Stores and indices report their capacities. Per-slot columns, stored values and watches have constants, which `MemoryUsageTest` holds within 15 to 20% of the object graph.

## What the comparison found

The first count was 24% too low, in part because of leaks. A view of a certificate kept the store's previous array alive, and the verdict records kept the capacity of
the first build. In a heap dump at scale 1.0 they were 132 and 42 MB of one node's 4,488.

Not kept, for lack of a run under the server's collector. Live heap of `bench/engine/run --scale 0.125 --zones 4 --partitions 5` with its generator, in MB, one run each:

| change | `anticorrelated` | `metro` |
| --- | --- | --- |
| None | 689 | 662 |
| No spare rival in a new certificate | 678 | 634 |
| Also half the spare capacity in stores, and compaction at an eighth | 670 | 625 |

## Partitions

A fleet that outgrew the heap ended the nodes. Three nodes with heaps of 512 MB were filled over HTTP, without queries, one run each:

| fixes per truck | trucks at the first `OutOfMemoryError` | trucks at the limit |
| --- | --- | --- |
| 1 | 1,648,000 | 544,000 |
| 32 | 431,000 | 173,000 |

With the limit, no node exited, and a query was answered before and after the kill of one node.

| option | verdict |
| --- | --- |
| The leader refuses by its own heap | Not built: a follower with more replicas or a smaller heap fills first. |
| A truck count, at the size of 32 fixes | Not built. It would also bound the growth of rows, but refuses a fleet of single fixes at a ninth of what fits. |
| Each node reports that its rows are over a share of its heap, and gateways then only look up ids | Chosen. The directory already answers such a lookup, so no stored format changes. |

## Open

The limits have unit tests, but no run on a cluster has reached them. What is still not counted is in [k02-uncounted-memory.md](bugs/uncounted-memory.md).

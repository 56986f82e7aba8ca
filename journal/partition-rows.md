# Partition rows and the apply path

## Problem

Three replicas apply 60,000 updates/s each over 2,000,000 trucks, on the thread that also runs Raft. The target was 1.5 µs per apply and 2.5 GB for the 6,000,000 replica records. Snapshots, exports and a new leader's observer all need a consistent copy without stalling that thread.

## Options

| Option | Verdict |
| --- | --- |
| A record plus mutable columns for the version and the field times | Not built. A capture must copy 40 bytes per truck, and an update touches more cache lines. |
| One immutable `byte[]` per truck, with those values in a trailer | Chosen at first; see [below](#rows-in-place). A capture copies references, and the observer, the feed, handoff and export share the array. It costs one long-lived allocation per update. |
| A hand-written binary log entry | Not built. Parsing protobuf is about 10% of the samples of the Raft thread, which did not justify a second parser. |

## Measurements

One thread, 40 partitions of 50,000 trucks, entries of 30 random updates (80% positions), parsing included, ZGC, five rounds of 1,800,000 updates. The machine was a shared 32-core AMD EPYC with a load average of 18 to 48. The harness was a throwaway, and the versions were not alternated.

| Version | µs per update |
| --- | --- |
| First version | 2.05 to 2.91 |
| With `RowTable.prefetchRows` | 0.68 to 1.08 |

The first guess was that protobuf would dominate. The profile showed 53% of the samples in three dependent cache misses: the bucket, the row reference and the row. Issuing each of them for the whole entry before applying lets them overlap.

Three nodes and three gateways in one process used 2.1 to 2.3 GB of heap after a collection, directory entries and Raft included.

## Rows in place

The immutable arrays were the wrong choice once nodes ran on G1. Each update dirtied a random card of a reference array
and promoted 170 bytes, on every replica. Without any engine, a node promoted 10 MB/s and paused for 40 to 70 ms every
2 s. `RowStore` now overwrites rows in pages of 256 equal cells, and readers get copies.

| | before | after |
| --- | --- | --- |
| collector, three nodes | 0.34–0.35 core | 0.02–0.03 core |
| mean young pause | 39–57 ms | 9–10 ms |
| live objects per node | 4,900,000 | 730,000 |

[write-path.md](write-path.md) has the method; the figures include its smaller command cache. The price: a capture for
a snapshot or an export copies the pages on the Raft thread, about 10 MB per partition, and a leader's observer no longer
shares its records with the table. Copy-on-write pages were not built, because each snapshot would promote them all again.

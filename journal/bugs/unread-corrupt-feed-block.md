# A corrupt feed block that nobody had read counted as a copy

Found by a model, by reading the code. In the simulation, one bit was flipped in the feed of each of three running replicas, 15 s apart, and the range was lost.

**Cause.** A file was verified at the start of its node, and afterwards only where a client or another replica read it.

**Fix.** `FeedScrubber` reads all feeds of a node in cycles. A corrupt block becomes a gap as in any read, which starts the existing repair.

**Cost.** Up to about 5 MB of reads per second and node. A cycle over more than 3 GB takes longer than the retention, so some blocks are then never verified. The page cache can hide a
defect of the medium until the page is evicted.

**Test.** `FeedRetentionTest.corruptBlockIsRepairedWithoutARead`.

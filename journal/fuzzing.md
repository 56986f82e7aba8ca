# Fuzzing the parsers

**Problem.** Version 0.2.0 adds or changes many parsers. Bad input must get a clear error, and never cause a crash, a hang or a huge allocation.

Each has a seeded test that runs in CI. `-Dfuzz.firstSeed=1000000 -Dfuzz.seeds=N` gave the longer runs below.

| input | test | seeds |
| --- | --- | --- |
| Zone log entries, candidate batches, inventories | `EntryCodecFuzzTest`, `SlotChangesFuzzTest`, `CandidateStreamTest` | 200,000 each; the last from seed 0 |
| Packed changes, shared blocks, resume tokens | `PackedChangesFuzzTest`, `BlockTableTest`, `ResumeTokensTest` | 200,000 each |
| Raft messages, JSON requests, feed cursors | `MessageCodecFuzzTest`, `JsonReaderFuzzTest`, `ChangeFeedTest` | 200,000 each |
| Entries and snapshots of formats 1 and 2, a backup's field times | `FormatMigrationTest`, `PartitionStateTest`, `UpdateOrderTest` | 200,000 each |
| CSV and JSON Lines; column mappings; other import options | `TransferFuzzTest` | 150,000 per format; 7,500; 6,000 per format |
| Feed files, log segments, the saved view and the cluster id | `ChangeFeedTest`, `LogRecoveryTest`, `ViewStoreTest` | 2,000 each |

## Findings

Random corruption found no fault in the product. It keeps inputs short, so it cannot find a cost that grows with their length. All four faults came from reading the
parsers for such costs, and each now has a test. Times are of the library call alone, on an overloaded machine.

| input | fault | fix |
| --- | --- | --- |
| An `equipment` name of many combining marks, in an update or a query | NFKC is quadratic: 1.2 s for 80 KB, and 19 s for 320 KB, on a gateway's thread | A name of over 256 characters is refused before normalization |
| A price with a long run of spaces, in an import | The currency pattern is quadratic: 4.9 s for 20,000 spaces | A lookbehind |
| A CSV header with 500,000 columns | Each unknown name is compared with every known one; not timed | At most 16,384 columns |
| A large slot number in an inventory | A bit set of up to 256 MB for 12 bytes of input | Such slots go to a list |

Seed 1,102,677 failed `PartitionStateTest` through the test's own fault: it read a row from a slot that the corrupt snapshot named as free.

## Not bounded further

Peers are authenticated and their transport has checksums, so their values are checked for range, and not for plausibility. The two that could
cause large allocations have [bounds](bugs/implausible-peer-values.md).

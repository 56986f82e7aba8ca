# A rewind of the sink skips records that a restore has lost

**Found by** an independent tester of [the positions](../kafka-positions.md), a model, before their release. It took a backup, wrote 400 records, restored, let the sink apply 200 more, and deleted the sink's offsets.
Then 33 of 178 trucks were wrong or missing. The timestamps were tied, or up to 500 ms out of order. With the rewind before the 200 records, none was. After a recovery, the sink continues by itself.

**Cause.** A truck stored one position per source. A lost record below it counted as a repeat, kept its timestamp, and lost to the earlier records in the backup.

**Fix.** The truck also stores, for each time of the source, how far below the last position it was written. A record supersedes the times of lower positions.
One earlier position per truck would not do, because two later records erase the gap.

**Cost.** Nothing if the last record wrote all of the source's fields. Otherwise 17 bytes per truck, after a price that is 10^6 offsets behind a full update.

**Test.** `SourcePositionsTest.rewindAppliesTheLostRecordsThatLaterOnesHaveOvertaken`, which failed at seed 17.

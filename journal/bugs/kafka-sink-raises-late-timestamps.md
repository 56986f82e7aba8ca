# K1: a late record supersedes a newer update

**Admitted by** the manual, and reproduced by an independent tester of 0.7.0, a model. A null value that was an hour late removed a truck whose update was 20 s newer.

**Cause.** The sink added 1% of a record's lateness to its time, to order equal timestamps across restarts.

**Fix.** The sink sends the unchanged timestamp. The partition raises it [only above values of the same source](../kafka-positions.md).

**Tests.** `SourcePositionsTest.lateRecordKeepsItsTimestampAgainstOtherSources`, `lateRemovalLosesToTheFullUpdateOfAnotherSource`, and `SkylineSinkTaskTest.updateHasTheOffsetAndTheUnchangedTimestampOfItsRecord`.

# K8: foreign data was not always detected

Admitted by the repository, in [cluster identity](../cluster-identity.md).

**Symptom.** A node opened a single log segment or snapshot of another cluster. A cursor of one cluster that version 0.1.0 began is accepted by another such cluster.

**Cause.** Only directories named their cluster, and every log of version 0.1.0 has sequence base 0.

**Fixed** for the log and the snapshots. Each segment has a record with the cluster id, which a founder appends once it has one, and so has each snapshot's header. A node refuses to start on a file with another id.
A header field would have missed the first segment of every founder. Files that earlier versions wrote name no cluster.

**Fixed** for cursors from version 0.4.0 on. The first leader moves a log of base 0 to one of the highest 1,000 bases, which new logs no longer draw. Only those bases accept sequences of base 0, and the skipped range
refuses any beyond the log's own last one. The base follows from the cluster id, because a drawn one would differ after a restore, and cuts could fall.

A tester's lead by the code: a replica that copied its feed before a snapshot took the base from the first page, and so stopped before the move. It now takes it from the source's applied sequence (`FeedRepairTest`).

**Impossible** for a cursor that was issued before that. It is the same number in both clusters and must stay valid. Files that earlier versions wrote cannot gain an id either.

**Fixed** for feed files in version 0.5.0. A name has a hash of the cluster id and the partition, and other files are ignored. The first start renames the earlier files and leaves a marker, so an unlabelled file that is copied in later is ignored too.
The log vouches for the renamed files: one whose sequences have another base is deleted before the first read, and the gap is copied from another replica. A header would have needed a rewrite of every file at the upgrade.

**Impossible** for an unlabelled file that was there before the upgrade, if the two logs have the same base, both began in 0.1.0, or either was force-recovered. Its bytes could be this cluster's own, and the entries to compare them with may be compacted. It expires 11 minutes after the start.

**Fixed** for a log in the range of forced recoveries, which a model found by the code. Its sequences no longer show its base, and only the skipped range above the base was refused, so the partition served a cursor of a lower base from the start of its feed. The gateway refuses such a page unless it ends in that range. In two setups of one real node it always did, so only the unit test showed the defect. A gap's first sequence still shows the base, and `Restarts.findGap` now compares with it, at no cost in stored data. That lasts for 1,000 restarts, as the gaps do. A cursor of another log in the same range, and a `min_cut`, are still not recognized. `RestartsTest.logInTheRecoveryRangeRefusesCursorsOfOtherBases` shows it.

**Cost.** 41 bytes per segment and 38 per snapshot. Version 0.2.0 cannot read the new record. One rename per feed file at the upgrade, after which 0.4.0 does not find them, and a read of each feed's first file per start.

**Tests.** `ForeignFileTest`. `RestartsTest.logsOfTheFirstReleaseKeepTheirCursorsAndRefuseLaterOnesOfEachOther` replaces `ForeignCursorTest`, which expected the move of `computeNext` instead of a restart entry.

`RestartsTest.earlierCursorOfAnotherLogOfTheFirstReleaseIsRefused` is expected to fail. `ChangeFeedTest.fileOfAnotherClusterOrPartitionIsNotServed` and `fileOfAnEarlierFormatIsKeptOnlyIfItHasTheBaseOfTheLog` cover feed files.

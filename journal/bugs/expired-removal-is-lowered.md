# A remembered removal was lowered, so a backup restored the truck

Found by an independent tester, a model, in [another fix](old-backup-undoes-removals.md). A truck once had a time 30 days ahead. After its removal had expired, one position and an old backup brought it back.

**Cause.** The directory stored the maximum of the removal's time and the backup fence. The next row took that for a wrong time, and without a stored age lowered it to the partition's creation.

**Fix.** The directory keeps the fence separately, also of an incomplete truck, and the next row inherits both. The property test then failed at seed 9,136, where the removal's own time was wrong. So the row also starts with the age of one retention ago, which no expired removal can follow. In a younger partition that age is negative, which is right: it is stored with its sign, and only differences are used.

**Cost.** A second table of at most 512 KiB per partition, only for trucks with a corrected time.

**Tests.** `BackupOrderTest`, which passed 20,000 seeds once and runs 1,500, and `OldBackupTest.expiredRemovalWithAWrongTimeIsLoweredToNoEarlierThanItWasApplied`.

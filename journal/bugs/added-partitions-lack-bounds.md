# F26: partitions that were added later lacked the bounds of a recovery or a restore

Found by an independent tester of 0.7.0, a model, who also suspected the second case. Lost trucks that were created again in added partitions started at version 1. Such partitions also applied numbered updates from before a backup.

**Cause.** Only an adoption carried the minimum version and the writer watermark, and a new partition can create a truck before it adopts one.

**Fix.** From format 8, a grant carries its directory's minimum version, and a restore also raises the watermark that grants already carry. Every creation needs a grant, and every directory is one of the first partitions.
Raising the grant's `version_floor` instead would have changed the versions of restored rows.

**Cost.** Up to 11 bytes per grant, only after a recovery or a restore.

**Tests.** `RestoreAfterRecoveryTest.addedPartitionsRepeatNoVersionFromBeforeARecovery` and `addedPartitionsRefuseTheRetriesFromBeforeABackup`.

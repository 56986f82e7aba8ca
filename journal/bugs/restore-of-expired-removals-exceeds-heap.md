# A backup with many expired removals did not fit an equal cluster

**Found by.** An independent tester, a model, in [another fix](old-backup-undoes-removals.md).

**How it showed.** A node with 256 MB of heap had 80,000 trucks and 180,000 expired removals. Importing its backup into an equal, empty node ended with `RESOURCE_EXHAUSTED`, also on a repeat.

**Cause.** Each imported expired removal is a whole row until the next scan, which ran every 2 minutes. The import gave up before that.

**Fix.** Such a row sets a flag that is not replicated. The leader polls it about once a second and then scans, so the client's retries find memory again.

| considered, not built | why not |
| --- | --- |
| Record the removal in the directory at once | Deleting the truck's registration must fence all earlier grants, which would refuse those of the same import after every entry. |

**Cost.** While expired removals are imported, a scan of the partition's rows at each handoff interval. Each deletion makes gateways renew their pending grants of that directory. The rows of the last entry can stay until the regular scan.

**Tests.** `OldBackupTest.importedExpiredRemovalsLoseTheirRowsBeforeTheNextRegularScan` covers the flag and the scan, and `leaderDeletesTheRowsOfImportedExpiredRemovalsWithinSeconds` fails without the leader's poll. The tester's script, which failed twice before, passed once: the restore took 18 s.

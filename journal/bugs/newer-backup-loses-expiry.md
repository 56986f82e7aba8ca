# A newer backup did not restore an expired position

**Found by.** An independent tester, a model.

**How it showed.** An empty cluster imported a backup, and then a newer one in which a truck's position had expired. The truck stayed in answers for a whole new TTL. The other order was right.

**Cause.** An expiry changes no time, so the lines tie, and only newer fixes set the flag.

**Fix.** From format 5 on, `PositionExpiry.importExpiry` expires the row if the update has `expired` with the row's own fixes and their time.

**Cost.** One check per update, and a comparison of the fixes for those with `expired`.

**Tests.** `OldBackupTest.expiryOfAPositionIsRestoredInEitherOrder` and `exportedExpiryExpiresNoOtherPosition`. The tester's script failed before and passes now.

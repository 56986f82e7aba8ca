# N15: completing a truck restarted its TTL

**Found by.** An independent tester, a model.

**How it showed.** A position of 25 s was in an answer under a TTL of 10 s, after price, rating and hours had arrived late.

**Cause.** A row had one age, for both the tombstone's retention and the position.

**Fix.** It has two, and a handoff carries the position's also for an absent truck. The entry in which a truck appears expires it if its TTL has passed.

**Cost.** 6 bytes per row, in format 3. A truck that is absent at the upgrade counts from its last update.

**Tests.** `PositionExpiryTest.ttlCountsWhileTheTruckIsIncompleteAlsoAcrossAHandoff` and `truckThatIsCompletedPastItsTtlIsNeverActive`.

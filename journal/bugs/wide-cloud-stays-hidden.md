# A wide cloud stayed hidden after it narrowed

**Found by** reading the new pruner, 45 minutes after it reached main. No release had it.

**Cause.** Filters hide a cloud with a radius above 5 km by its fixes, because its ball would hide too little. The pruner still took that ball for the truck's safe region. A narrow cloud
inside the ball was therefore only forwarded to the zones that held the truck. It could be nearer to another zone than any of the old fixes, and was then missing from that zone's answers.

**Fix.** A truck that was wide has no safe region, so its next update is tested again.

**Tests.** `LocalPrunerTest.hiddenWideCloudIsShippedWhenItNarrowsTowardTheZone` failed before the fix. The seeded simulations did not find the fault, and neither did `PruningInvariantTest` after it was given filters.

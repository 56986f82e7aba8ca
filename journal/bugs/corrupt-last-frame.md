# K6: a sole replica lost its last acknowledged frame unnoticed

Admitted by the repository, in docs/dev/replication.md.

**Symptom and cause.** After a crash, a corrupt last frame looks like a torn write, and is truncated.

**Fix.** A sole voter commits an entry only after a later frame is synced, and requests an empty one if needed. Corruption of an acknowledged frame is then followed by an intact frame,
so the replica waits for the operator.

**Rejected.** Writing the empty frame without a sync covers a killed process, but not a power loss.

**Cost.** Two syncs per write instead of one, in groups with one voter only.

**Limit.** Damage that also destroys every later frame, such as a truncated file or one lost sector that holds both, still looks like a torn write. That was [fixed later](truncated-log-of-a-sole-voter.md).

**Test.** `DiskFaultTest.soleMemberNoticesCorruptionOfItsLastAcknowledgedCommandAfterCrash`.

# Refused updates used up the memory for trucks

**Found by** an independent tester, a model (C2). After 610,000 refused updates with new ids, an empty node of 256 MB refused every truck, also after a restart.

**Cause.** The directory registers an id before its owner sees the update, and nothing freed the entry of a truck that was never created.

**Fix, in format 8.** An owner that refuses a creation stores a pointer to itself. Within seconds its leader revokes the grant, which is an empty handoff to the directory, and the directory deletes the entry (`GrantCollector`). Leaders scan only after such a refusal.

**Rejected, from reasoning only.** A gateway cannot predict every refusal, and its clock decides nothing. A directory cannot tell unused entries from used ones without asking about every truck. Deleting an entry at each refusal would fence the grants in flight all the time.

**What failed.** With revocations in `OwnershipRepairTest`, a truck got two owners in 1 of 100 seeds. The repair had assumed that an entry never disappears, although the expiry of a tombstone deletes one too.

- A new registration could come between the repair's read and its relocation. The repair now reads a kept row's claims again until the directory names it. Then 4 of 2,000 seeds failed.
- A repair recreated the entry with its old number, which a delayed relocation superseded. It now gets a number above the directory's floor. Then 1 of 4,800 failed.

That one, seed 567, has no second owner. After several losses of logs, two forwarding pointers of a lost truck lead to each other. It was not fixed, and not tried on real nodes.

**Cost.** A refused id takes two pointers for a few seconds. If an owner's leader fails between its two steps, that id cannot be created until the next leader's first scan. A repair reads the trucks whose entries it has changed twice.

**Remains.** An entry stays if its update never reaches the owner and is never retried, or if it was left by 0.7.0 for an owner other than the directory.

**Tests.** `UnusedGrantTest`, `FleetSimulationTest.revocationOfUnusedGrantsMatchesTheModel` and `OwnershipRepairTest.revocationOfUnusedGrantsLeavesOneOwner`.

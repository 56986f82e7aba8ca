# A truck that a lost entry had moved (no bug)

**Lead** of a tester, a model: after a forced recovery, a truck whose handoff was in the lost entries may be missing or exist twice.

**Result.** `LostHandoffTest` puts source and target on different nodes of the cluster simulation, and restores either side or both to before the freeze.

| lost entries | when | the truck afterwards |
| --- | --- | --- |
| source's | at the adoption, at the settlement, or later | exists once |
| target's | at the adoption | exists once |
| both | after the handoff | exists once, in its earlier state |
| target's | once the source has released it | is absent, and its next full update creates it once |

The last row is the loss that docs/operations.md states for a forced recovery. The release replaces the source's row by a pointer, so every copy is then in the lost entries.
Keeping released rows cannot close that, because the lost suffix of a log can be of any age.

The test compares exports and the partitions' own counts. `LossyRecoveryTest` checks the answers of open queries after such losses, and `OwnershipRepairTest` random interleavings.

**Cost.** None in the product. The test takes about 10 s.

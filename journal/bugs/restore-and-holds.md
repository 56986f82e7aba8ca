# F25, K75 and O3: a restore revived released holds, and left out others

Independent testers, models, found the first and the last. The journal of 0.7.0 admitted the second.

| symptom | cause | fix in format 8 | test in `RestoredStateTest` |
| --- | --- | --- | --- |
| `--only-missing` revived a hold whose release was acknowledged. | It ignored the ended ids. | It skips such a hold. | `onlyMissingRevivesNoReleasedHold` |
| A delayed request began an ended hold again in a restored cluster. | Ended ids are stored beside the rows, so a backup lacked them. | Captures copy them, and a row has `ended_holds`. | `endedHoldIdIsRefusedForTheRestOfItsHour` |
| A lost truck whose tracker had sent one full update got neither its hold nor its carrier, tags or equipment back. | A complete row was left as it was. | A truck that was never removed takes the fields that it lacks. | `onlyMissingReturnsTheHoldAndTheCarrierOfARecreatedTruck` |

A truck without the backup's hold has lost it or released it. The ended ids decide that for an hour, and a missing field shows a loss at any time. With neither, the hold stays out: otherwise an old backup would book trucks in a cluster that has lost nothing.

Restored ids keep only the rest of their hour. With the full time, a restore into fewer partitions could exceed their capacity, and refuse all holds for an hour.

**Cost.** Each capture copies its partition's ended ids, at most 300,000, and a backup has about 55 bytes for each. The command `backup` of 0.7.0 refuses such rows once the upgrade is finalized.

A second tester, a model, found that the first fix dropped the ended ids of a truck that lacked no field (R2). They are now stored in any case.

**Limits.** A release for a truck that has no row is not in a backup. A release that was recorded only as an overflow, at 2,000 ids or with a full heap, names no id, so `--only-missing` revives that hold (R3). Leaving out every hold of such a truck would instead let a confirmed booking be made twice.

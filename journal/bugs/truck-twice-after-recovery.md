# N21: a truck existed twice after a forced recovery

Found by an independent tester, a model, with `storage/removal_after_disk_loss.py`.

**Symptom.** A removed truck stayed in answers.

**Cause.** Its former owner had lost the release. The same loss can drop adoptions, pointers and directory entries, which gives redirect cycles and second creations.

**Fix.** `OwnershipRepair`, whose rules are in docs/dev/recovery.md. The Raft term carries the fact that recovery was forced, so it survives crashes and reaches whichever replica leads.

**Wrong guesses.** The first design failed 287 of 1,500 seeds of the property test. These were added for it:

| defect | rule |
| --- | --- |
| A delayed adoption or grant of another lost log creates a row after the comparison. | Wait until every repairing partition has fenced all others. |
| A partition loses its record of a fence, and a repetition unlocks a live handoff. | The end of a repair outdates all earlier steps of every peer. |
| A delayed `Relocate` of a lost log has a higher epoch than the live truck. | It names its source and sequence, and is refused. |
| After two losses, an old pointer has a higher epoch than the live row. | A served row wins whatever the epochs are. |

**Rejected.** Merging the copies in the background gives wrong answers meanwhile. One coordinator for all partitions needs the whole fleet's ids in one heap, and stops intact partitions.

**Cost.** A recovered partition serves only once all partitions have a leader, and answers are stale until then. It looks up each of its trucks and directory entries in every
partition; that time was not measured for a large fleet. One attempt must take less than the 5 minutes for which pointers are kept.

**Limits.** Old copies on a majority of a partition's disks look like a restart, so the repair runs only if the operator forces it. It could be started automatically: a new leader
would ask each peer for its dependency on the partition, and repair if that lies in a skipped range.

**Tests.** `OwnershipRepairTest` and `LossyRecoveryTest`.

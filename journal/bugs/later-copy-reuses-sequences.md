# A return to later directories after a rollback reused sequences

Found by an independent tester, a model, with `later_copy_reuses_sequences.py`.

**Symptom.** Copy A, run, copy B, restore A, take a feed cursor, and restore B. The cursor was accepted once the log had passed it, and skipped 90 acknowledged updates.

**Cause.** A restart skips one sequence per millisecond since the last entry ([N29](feed-cursor-after-rollback.md)). A thus skips B's running time, in which B used far fewer.

**Fix.** A log also counts by how much the clock has run ahead of its sequences, and skips that at its next restart. All copies then continue at one function of the time, in any order of restores.
The limit of 1/16 per skip is gone: an old copy would otherwise stay below a log that has skipped its running time.

**Cost.** Time now fills a base. After 2.5 years, or once with a clock that is wrong by as much, a log continues in the range of forced recoveries, which lasts until 2084. It then accepts a `min_cut` of another cluster.
`wrongClocksDoNotExhaustTheBase` therefore now passes in that range. One more field in snapshots.

**Rejected.** A slower skip would last longer, but cover fewer entries a second. Continuing into the next base would make a log's own cursors foreign.

**A bug of the first fix,** found by another tester, a model, with `downgrade_reuses_sequences.py`. The upgrade also skipped the running time of 0.3.0, so a return to that release stayed below the abandoned sequences, and a cursor skipped
4,258 updates. Only entries of format 4 count now (`upgradeDoesNotSkipTheRunningTimeOfAnEarlierRelease`).

**Limits.** Time in which 0.3.0 ran between the two copies is not skipped, and still needs a forced recovery. That release limits a skip to 36 to 72 days, so it can stay below 0.4.0 on an older copy.

**Tests.** `RestartsTest.laterCopySkipsTheSequencesOfARestoredEarlierCopy` and `noOrderOfRestoresRepeatsASequence`.

# A return to later directories after a rollback reuses sequences (open)

Found by an independent tester, a model, with `later_copy_reuses_sequences.py`.

**Symptom.** Copy A, run, copy B, restore A, take a feed cursor, and restore B. The cursor was accepted once the log had passed it, and skipped 90 acknowledged updates.

**Cause.** A restart skips one sequence per millisecond since the last entry ([N29](n29-feed-cursor-after-rollback.md)). A thus skips B's running time, in which B used far fewer.

**Workaround.** Force recovery at the first start on B, as docs/operations.md says. That continues above every base.

**Possible fix, not tried.** Skip by the time since the log's first entry, which all copies share. Uptime would then use up the 10^11 sequences of a base in about three
years, and reach the limit of one skip after about five weeks. It needs another layout of sequences.

**Tests.** `RestartsTest.laterCopySkipsTheSequencesOfARestoredEarlierCopy` is expected to fail. `forcedRecoveryOfALaterCopySkipsTheSequencesOfARestoredEarlierCopy` shows the workaround.

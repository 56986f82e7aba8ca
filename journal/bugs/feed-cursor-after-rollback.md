# N29: a feed cursor skipped changes after a rollback

Found by an independent tester, a model, with `import/feed_cursor_after_directory_restore.py`.

**Symptom.** After a restore of the directory, an old cursor was accepted, and a removal was never listed.

**Cause.** Sequences repeated. Nothing on the disks tells a restore from a restart.

**Fix.** A process that first leads a partition skips one sequence per millisecond since the last entry. The state keeps the last 1,000 skipped ranges, and refuses cursors in them.

| option | verdict |
| --- | --- |
| A history id in cursors and tokens | Protects only programs that are changed. |
| A random skip | The new log can still run into the abandoned range, and large skips exhaust 10^11 sequences after a few thousand restarts. |
| A skip by elapsed time | Chosen. Cuts also keep rising. |

**Cost.** One more commit before such a leader serves, so a cut changes at a restart without updates. A client that subtracts over 1,000 from a sequence can get `OUT_OF_RANGE`.

**Limits.** It needs a clock that was not set back, and an abandoned log that averaged under 1,000 entries a second. A rollback to 0.2.0 or earlier skips nothing.

**Tests.** `RestartsTest`, and `LossyRecoveryTest` (`ROLLBACK`), which failed 4 of 4 seeds without the skip.

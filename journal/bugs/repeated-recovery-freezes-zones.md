# A recovery from empty disks froze zones after two earlier recoveries

Found by an independent tester, a model, with `repeated_recovery_freezes_zones.py`.

**Symptom.** A coordinator that kept running listed the lost trucks, with `stale: true`, although all nodes were ready.

**Cause.** Empty disks forget the incarnation, so Raft's term fell from 2^21 to 2^20. A stream's term was Raft's plus the skipped sequences, which need 17 minutes to
rise by 2^20. Zones ignore a stream of a lower term.

**Fix.** A stream's term leaves the incarnation out. Each incarnation skips sequences by the wall clock, which orders the streams.

**Cost.** None.

**Test.** `LossyRecoveryTest` (`THREE_DISKS_AFTER_RECOVERIES`), which failed 2 of 2 seeds without the fix.

# N22: a coordinator served lost entries as fresh

Found by an independent tester, a model, with `operator/answers_after_majority_loss.py` and `watch/zone_ahead_of_partition.py`.

**Symptom.** After a recovery, answers kept lost trucks and omitted new ones, with `stale: false`.

**Cause.** Sequences and terms fell. A zone refuses a stream below its cut or term, and its old cut covered every confirmed sequence.

**Fix.** Neither falls any more, so zones and gateways are unchanged. After a forced recovery, a partition continues at 9 × 10^15 plus the Unix time in milliseconds. That is above
every random base, so it also works if all replicas have forgotten theirs. A stream's term is Raft's plus the skipped sequences.

**Rejected.** Resetting zones at a lower sequence would let cuts decrease. Asking other partitions for the old sequence finds only what they depend on.

**Cost.** A recovered partition accepts a `min_cut` of another cluster. A second loss of all its disks relies on the wall clock having advanced.

**Test.** `LossyRecoveryTest`. Without the new sequences, the repair and the check of adoptions, all 6 seeds of `THREE_DISKS` failed. Three of them had both a
fresh frame with a lost cut, and trucks that were acknowledged after the loss and could no longer be read (N20).

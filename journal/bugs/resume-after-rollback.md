# N28: a resumed query kept an abandoned price

Found by an independent tester, a model, in the console.

**Symptom.** After a restore of all directories, a client resumed its answer without a reset, and showed a price that no longer existed.

**Cause.** The restored log reached the held cut again, with other content.

**Fix.** That of [N29](feed-cursor-after-rollback.md). The held cut never occurs again, so the client gets a reset.

**Tests.** `RestartsTest` and `LossyRecoveryTest` (`ROLLBACK`), whose clients resume. The steps in the console were not repeated.

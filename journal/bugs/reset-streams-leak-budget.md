# N44: reset watch connections leaked the stream budget

**Found by** an independent tester, a model. `unsent_bytes` stayed high without any stream, until the gateway answered no new query.

**Cause.** A write to a reset connection closes the session before it returns. `sendBatch` then charged the written bytes to the closed account.

**Fix.** Closing an account is final, whatever is reported to it later. It costs nothing.

**Tests.** `ClosingWriteTest` shows the bug. `BudgetReleaseTest.budgetsReturnToZeroAfterCallsEndAtAnyPoint` ends nine kinds of call on real sockets by
resets, deadlines and cancellations.

# A client that read without a pause was reset

**Found by** an independent tester, a model. A WebSocket client that read 2 MB/s never got an answer larger than the stream budget.

**Cause.** A stream showed progress only when all its bytes had left, so any message that needed over 3 s looked like a stall.

**Fix.** Each 64 KiB that leaves counts as progress. A gRPC message is handed to Armeria in parts of 256 KiB, so that its progress is visible.

Unconditional protection was rejected: slow readers could then [block all new queries](unwritten-streams-block-queries.md). It lasts 60 s per
message, and only while the other streams hold at most twice the budget.

**Cost.** Streams can hold twice the budget plus one answer for up to 60 s, and new streams wait for answers with details meanwhile. Many large answers
that start at once still cause resets, until the rest fit.

**Tests.** `SteadyReaderTest` and `StreamBudgetTest.progressProtectsAStreamWithinLimits`.

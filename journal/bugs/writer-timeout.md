# N55, the writer: results took four times the timeout

**Found by.** An independent tester, a model.

**How it showed.** With a paused gateway and 50,000 updates, the futures took 2 minutes under a timeout of 30 s.

**Cause.** The deadline was checked only after an attempt, and the send window had shrunk, so expired updates queued for one each.

**Fix.** The writer fails queued updates at their deadline, and an attempt exceeds its earliest deadline by at most the initial attempt timeout.

**Cost.** A pass over the ready trucks every 250 ms. Under overload, an update can now fail without an attempt.

**Tests.** `UpdateWriterTest.updateThatWaitsForABatchFailsAtItsTimeout`.

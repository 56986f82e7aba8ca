# N11: Java reported a stored update as INVALID_ARGUMENT

**Found by.** An independent tester, a model.

**How it showed.** A response was lost, and the retry reached a gateway whose clock was behind.

**Cause.** `PendingUpdate` assumed that every gateway would give `INVALID_ARGUMENT` or `NOT_FOUND` alike.

**Fix.** Every code that means "not applied" becomes `UNAVAILABLE` after an attempt with an unknown outcome. JavaScript and Python already did the like. `import` still reports such a row and continues.

**Cost.** An invalid update whose first attempt timed out has an unknown outcome. Its message names the refusal.

**Tests.** `UpdateWriterTest.reportsAnUnknownOutcomeIfAnyAttemptMayHaveApplied`.

# Java gave an answer the revision of a refused move

An independent tester, a model, suspected it from the code. A scripted gateway confirmed it.

**Cause.** The gateway does not count a refused move, so the next move gets its revision. The client handled a message's frames before its errors, and kept delivering after a retryable error.

**Fix.** Errors are handled first, and a query with a retryable error gets no frames until it is resubscribed.

**Cost.** That query's answer does not advance until it is resubscribed. Not measured.

**Test.** `WatcherTest.answerAfterARefusedMoveDoesNotGetThatMovesRevision`.

## The same in the gateway

**Cause.** A batch takes 1 MiB of errors. With more than that unsent, the batch still took the answer to a later move, which overtook the refusal.

**Fix.** While errors remain, queries are only listed.

**Cost.** All queries of a stream wait while it has over 1 MiB of unsent errors, for one batch per MiB. Other streams are not affected. Not measured.

**Test.** `ErrorOrderTest`: without the fix, the new revision came after 114 of 181 errors.

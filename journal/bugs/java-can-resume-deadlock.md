# A packed stream of the Java client deadlocked at a reconnect

Found by an independent tester, a model, with 200 queries and a listener whose methods are all `synchronized`.

**Symptom.** After a connection reset, no query got another answer or an error, and the thread that moved pickups blocked.

**Cause.** `PackedStream` called `canResume` under its command lock, and every other listener method only under the delivery lock. A thread that held the listener's lock waited for the command lock in `move`.

**Fix.** `prepareResume` asks the listener before the command lock is taken, at a reconnect and after a refusal. A move in between cancels the resume, because the listener may have discarded its answer.

**Cost.** Such a query gets a reset.

**Test.** `AnswerListenerTest.anotherThreadCanMoveAQueryDuringCanResume` blocked in both cases before the fix.

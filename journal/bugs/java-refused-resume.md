# A Java query ended if its resume met a full gateway or zone

An independent tester, a model, suspected it from the code. A scripted gateway confirmed it.

**Cause.** The client treated `RESOURCE_EXHAUSTED` for a resume as the refusal of a new query. JavaScript and Python retry it.

**Fix.** A query whose latest revision has had an answer is marked stale, and is subscribed again every second on the same connection. A refused new query or move still ends with `onError`.

**Test.** `WatcherTest.resourceExhaustionRepeatsAResumeAndEndsAMove`.

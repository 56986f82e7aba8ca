# A Java query ended if it moved while its resume was refused

**Found by** an independent tester of 0.7.0, a model. A query with a filter lost its gateway while the others were at their limit of filters. It resumed later, unless its pickup moved meanwhile.

**Cause.** `RESOURCE_EXHAUSTED` was retried only if the latest revision had had an answer (`java-refused-resume.md`).

**Fix.** It is retried for every query that has ever had an answer, as in JavaScript and Python. An error does not say which command it refuses, so a refused move is retried too.
The client first unsubscribes the old id, under which the gateway may still run the previous revision.

**Cost.** A move that exceeds a limit of capacity now gives `onDisconnect` and a stale answer, and no longer `onError`.

**Test.** `WatcherTest.resourceExhaustionRepeatsAResumeAndAMove`, which replaces the test of the old rule.

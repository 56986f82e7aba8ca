# A client's own delayed release ended a confirmed hold

**Found by** me, a model, as an independent tester of the fix in `repeated-hold-begins-after-refusal.md`. Of 450 holds behind a proxy that delays requests, one had succeeded, and its truck was not held.
A directed script then showed it in all three clients.

**How it showed.** An attempt had an unknown outcome, and its retry was refused, so the client released the id. That request was delayed, and the call ended with `UNKNOWN`, or was cancelled in Python.
The caller repeated it, as the error advised, and got the truck. Then the release arrived, and anybody could book the truck.

**Cause.** A client remembered that a hold could still arrive, but not that a release could.

**Fix.** It remembers both. A later call with such an id completes the release first, so it is refused, or ends with `UNKNOWN` again. That error now advises a release and a new id, and so does
`skyline hold --hold-id`, which reported only the release's failure.

**Not built.** A request that ends an id only if it holds nothing would be harmless at any time, also for a second client. It needs a new replicated rule.

**Cost.** Such a repetition is refused even if the truck is free by then.

**Limit.** A new client, such as a reloaded console or the next command, does not know of the release. Its caller must follow the error's advice.

**Tests.** `HoldAttemptsTest.repetitionDoesNotBeginAHoldThatADelayedReleaseWouldEnd`, the tests of that name in JavaScript and Python, and `HoldCommandTest`.

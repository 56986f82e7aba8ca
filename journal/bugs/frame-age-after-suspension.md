# A suspended machine understated the age of frames

The repository admitted it for Java, in [end-to-end-delay.md](../end-to-end-delay.md).

**Cause.** The monotonic clock can stop in a suspension. JavaScript and Python added only the highest offset of the system clock so far, so they missed a suspension that followed a backward step.

**Fix.** All three add each forward step of the system clock. A forward step without a suspension makes answers stale until the next `sync_clock`. A backward step under 250 ms counts as jitter, and can hide as much of a later suspension.

**Test.** `AnswerAgeTest`, `watch.test.js` and `test_watch.py`, with replaced clocks. No real machine was suspended.

# Slow Python calls kept the watcher from connecting

An independent tester, a model, suspected it from the code. A scripted gateway confirmed it.

**Cause.** Calls, probes and the WebSocket shared aiohttp's pool of 100 connections.

**Fix.** The watcher has its own pool. Removing the limit would let a burst of calls use up the file descriptors.

**Test.** `test_connects_while_calls_hold_every_connection_of_their_pool`.

**The same for calls.** After a tester's lead on the pool, I, a model, found that 100 long polls or open exports kept every other call waiting until its timeout. They now use the watcher's pool, which has no limit,
and the limit of calls applies to each gateway. `test_long_polls_hold_no_connection_of_other_calls` shows it.

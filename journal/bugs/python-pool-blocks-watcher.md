# Slow Python calls kept the watcher from connecting

An independent tester, a model, suspected it from the code. A scripted gateway confirmed it.

**Cause.** Calls, probes and the WebSocket shared aiohttp's pool of 100 connections.

**Fix.** The watcher has its own pool. Removing the limit would let a burst of calls use up the file descriptors.

**Test.** `test_connects_while_calls_hold_every_connection_of_their_pool`.

# N72, the writers: one bad item failed others

**Found by.** An independent tester, a model.

**How it showed.** JavaScript's `applyUpdates` threw halfway on a BigInt, and a deeply nested item failed its batch.

**Cause.** Encoding errors were not caught, and the gateway's JSON limits refuse a whole request. Python had the same faults, with a circular or a nested item.

**Fix.** An item without a JSON form gets `INVALID_ARGUMENT`. A batch that is refused as a whole is bisected, which covers every limit of the parser without repeating it in the clients.

**Cost.** About 25 more requests for one such item in 5,000.

**Tests.** The last test of `updates.test.js` and of `test_updates.py`.

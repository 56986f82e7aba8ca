# The clients' batch test failed when the client left a slow gateway

**Found by** intermittent failures of "batches any number of updates, and a bad one fails alone". The invalid update ended with `UNKNOWN` instead of `INVALID_ARGUMENT`, also with the attempt timeout of 90 s
from `attempt-timeout-after-refusals.md`. A commit limited the test clients to one gateway, without a reproduction. I, a model, checked its explanation with the test's updates, on three nodes of 0.7.0.

| Condition | Three URLs | One URL |
| --- | --- | --- |
| A cold cluster, and 16 busy loops on its 4 CPUs | 0 of 9 runs failed | 0 of 6 |
| The client's first gateway is paused for 2 s | 3 of 3 | 0 of 3 |

**Cause.** After about 0.9 s, the slowness check aborts the requests to a gateway whose probes lag behind another's. No attempt timeout is involved. Each failing run logged that abort, and no other failed request.
Even load does not trigger it, because the other gateways are as slow. The output of the original failure is lost, so this shows the mechanism and not that run.

After an aborted attempt, `UNKNOWN` is right. `INVALID_ARGUMENT` promises that no attempt applies, and the client cannot tell a bad rating from a time that is too far ahead, which a delayed attempt may outlast.

**Fix.** None in the product. The test was wrong, and with one URL the check never runs. `slowness.test.js` and `test_slowness.py` cover the check itself.

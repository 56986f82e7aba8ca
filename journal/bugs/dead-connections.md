# Java retried only on its dead connections

Found by an independent tester, a model. After proxies had dropped the state of its connections, an update failed although new connections worked.

**Cause.** A timeout kept the connection. The silence detector did not replace it either, because its probes have their own connections and succeeded.

**Fix.** A timeout replaces every connection that had no response during that attempt. Replacing only the failed one would not do: three gateways use up the 30 s in attempts of 5, 10 and 15 s. A call to the only gateway has no attempt timeout, so the ping now fails after 20 s instead of 40 s, which leaves time for a retry. The cost is that an export fails once its gateway is paused for 20 s. The writer's part of this bug is fixed by `UpdateWriter.failExpiredUpdates`, which counts the timeout from the submission.

**Test.** `DeadConnectionTest`.

# Refusals used up the failover of the JavaScript and Python clients

A tester, a model, listed this as a lead after reading the code.

**Symptom.** Each retry doubled the attempt timeout, also after an immediate refusal. Three refusals during an election raised it from 5 s to 40 s, above the call's 30 s.
One silent gateway then took the rest of the call, which failed although another gateway was healthy.

**Cause and fix.** The exponent was the number of attempts. It is now the number of attempts that ended with `DEADLINE_EXCEEDED`, as in the Java client.

**Cost.** A new client's first update without a time is refused once, for its send time. Its next attempt now has 5 s instead of 10 s. A call that needs longer than the attempt timeout still gets twice as long after each timeout.

**Tests.** `test_attempt_timeout_doubles_only_after_timeouts` and its JavaScript equivalent check a call and an update. Both failed before the fix.
A model tester put three refusing gateways before a silent one: 8 of 80 updates failed with the old clients, and none now.

The JavaScript test of 12,000 batched updates then failed on saturated CPUs, in 3 of 8 runs. In the one whose output was kept, the invalid update ended with `UNKNOWN`, which is right after an attempt has timed out.
That test is not about timeouts, so its client and the Python one now have an attempt timeout of 90 s. The assertions are the same.

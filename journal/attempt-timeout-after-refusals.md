# Refusals used up the failover of the JavaScript and Python clients

A tester, a model, listed this as a lead after reading the code.

**Symptom.** Each retry doubled the attempt timeout, also after an immediate refusal. Three refusals during an election raised it from 5 s to 40 s, above the call's 30 s.
One silent gateway then took the rest of the call, which failed although another gateway was healthy.

**Cause and fix.** The exponent was the number of attempts. It is now the number of attempts that ended with `DEADLINE_EXCEEDED`, as in the Java client.

**Cost.** None is known. A call that needs longer than the attempt timeout still gets twice as long after each timeout.

**Tests.** `test_attempt_timeout_doubles_only_after_timeouts` and its JavaScript equivalent check a call and an update. Both failed before the fix.

# A move with an undefined threshold ended the query at the next reconnect

Found by an independent tester, a model.

**Cause.** The gateway kept the threshold, but the client removed it from the query that it resubscribes. The pickup, and `None` in Python, had the same fault.

**Fix.** The clients keep both fields, as the gateway does.

**Test.** `watch.test.js`, and `test_move_keeps_a_pickup_and_a_threshold_of_none`.

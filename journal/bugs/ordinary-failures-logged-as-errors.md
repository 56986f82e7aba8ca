# A closed peer connection and a cancelled response were logged as errors

**Found by** testers, which are models, in the logs of fault runs.

**Cause.** Armeria ends a response whose connection has closed with `CancelledSubscriptionException`, which the gateway did not know. gRPC can report a closed connection as `UNKNOWN`, which counts as a bug.
The second cause was inferred from gRPC's code: that log was not kept, and ten resets of all peer connections did not show it again.

**Fix.** They are `CANCELLED` and `UNAVAILABLE`, and are not logged.

**Cost.** None.

**Tests.** `ErrorsTest` and `TasksTest`.

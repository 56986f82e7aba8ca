# An expired `grpc-timeout` gave `CANCELLED`

**Found by** a model. It shows if the server's timer expires before the client's. Of 240 calls with timeouts from 1 ns to 3 ms, 232 ended with `CANCELLED` and 8 with a stream error.

**Cause.** Armeria reports its request timeout as `CANCELLED`. If the timeout reached the server's error handler instead, that answered in JSON.

**Fix.** Both handlers in `Errors` return `DEADLINE_EXCEEDED`, in the protocol of the request. Of the same 240 calls, 237 then ended with it, and 3 succeeded.

**Cost.** None.

**Test.** `GrpcTimeoutTest`, for unary calls, unfinished requests, exports and watches.

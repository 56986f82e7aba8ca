# N71: a refused gRPC call could end with `CANCELLED`, and control characters reached the log

**Found by** an independent tester, a model.

**Cause.** When a response ends before its request, Armeria resets the stream with CANCEL, and gRPC's C core can report that instead of the
trailers. Separately, the log quoted a query's equipment as it was.

**Fix.** `StreamResets` sends the reset first, with NO_ERROR, for every early response. The node's log pattern replaces control characters
with `?`, so no call site has to. A stack trace keeps its line breaks and tabs, also those in an exception's message.

**Cost.** A message with several lines is logged as one.

**Tests.** `PublicPortGuardTest.endsARefusedCallWithoutCancellingIt` and `NodeLogTest`.

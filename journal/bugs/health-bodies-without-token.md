# N36: bodies to `Health/Check` bypassed the body budget

**Found by** an independent tester, a model: 30 incomplete bodies of 30 MiB took over 1 GB.

**Cause.** Armeria collects the body of a unary call before it runs any decorator, so the decorator's limit came too late.

**Fix.** The health and reflection services declare a streaming request, as the API already did. What they hold counts in the
[anonymous budget](pipelined-requests-without-token.md). It costs valid calls nothing.

**Test.** `PublicPortGuardTest.refusesALargeHealthRequestBeforeItsEnd`.

# N35: `Health/Watch` calls without a token ended a node

**Found by** an independent tester, a model: 9,900 calls on one connection, each with a service name of 60 KB.

**Cause.** A call retains its name and never ends. Only the calls per connection were limited, so short names on several connections do the same.

**Fix.** A health or reflection message has at most 1 KiB. Calls without a token count in the
[anonymous budget](pipelined-requests-without-token.md), which closes the largest connection. Requests with a token
are limited to one per 32 KiB of heap, past which connections with over 16 get `RESOURCE_EXHAUSTED`.

**Cost.** The message limit was 64 KiB. Below 320 MiB of heap, one connection no longer reaches 10,000 calls.

**Tests.** `PublicPortGuardTest.closesTheAnonymousConnectionWithTheMostCalls` and `refusesALongServiceNameThatAWatchWouldRetain`.

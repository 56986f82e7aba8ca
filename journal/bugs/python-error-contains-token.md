# Python put the bearer token into a query's error

**Found by** an independent tester of 0.7.0, a model, whose URL named the gRPC port of nginx.

**Cause.** The message used the `repr` of aiohttp's `ClientResponseError`, which has the request's headers.

**Fix.** Messages use an exception's type and text, also for a failure of the token provider, whose own request may carry a secret. A call's error no longer has such an exception as its `__cause__`.
By my reading, no message of Java or JavaScript is built from a request's headers, and both check a token's form without quoting it.

**Test.** `test_error_of_a_malformed_response_lacks_the_token`.

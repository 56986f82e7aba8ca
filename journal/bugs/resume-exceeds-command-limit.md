# With 4,096 partitions a query never resumed

Found by an independent tester, a model.

**Cause.** The cut exceeded the 64 KiB of a WebSocket command. The error had no `query_id`, and the clients ignored such errors.

**Fix.** The limit is 128 KiB, which holds the largest possible cut. The gateway names the query of an oversized or malformed command if it can read that far, and the clients send `query_id` first. After an error without an id they report it on each query with an unanswered command, and repeat those. A gRPC cut has at most 37 KB, and always fitted.

**Test.** `test_command_holds_the_largest_cut`, `test_repeats_a_command_after_an_error_without_a_query_id`, `client.test.js` and `watch.test.js`.

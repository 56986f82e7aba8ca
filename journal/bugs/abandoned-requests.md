# N40: writers that timed out and retried ended a node

**Found by** an independent tester, a model: eight writers sent requests of 10,000 updates, and closed their connections after 1 s.

**Cause.** A body's share of the budget ended with its request, while the body still waited for a decoder or for the fleet.

**Fix.** The share ends when both the request and its work have ended, in HTTP and gRPC. A request whose client has left is not decoded. The
budget of 128 MiB is now at most a quarter of the heap.

The same kind: nothing counted the responses that a client does not read, and a gRPC call without a deadline holds its response for ever.
`ResponseBudget` bounds them, and resets the connection that holds the most. A status would be wrong there, since the call may have had an effect.

**Cost.** Retries are refused while abandoned requests fill the budget. Heaps below 512 MiB admit fewer bodies.

**Tests.** `RequestMemoryTest.abandonedRequestKeepsItsShareUntilItsWorkEnds` and `BudgetReleaseTest`.

# K20: queries are reset after network partitions

**Admitted by** the repository: [17 to 65% of the queries](cluster-recovery.md) after link losses, partitions and pauses. The answers stay exact.

**Open.** No fix has been tried since 0.2.0.

**Cause.** Probably, the owner and its fallback both publish cuts, and a query that changes sides holds one that the other lacks.

**Test.** `IsolatedGatewayResumeTest.queriesResumeAfterNetworkPartitions`, expected to fail. With 69 queries and three partitions, seeds 1 to 8 had 13 to 81 resets, against none after plain reconnects.

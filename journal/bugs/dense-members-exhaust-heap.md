# Windows among dense trucks ended a node

F45. An independent tester of 0.7.0, a model, found it: 1,550 windows among 13,000 overlapping trucks ended a node of 1 GB, and none was refused.

**Cause.** Each query keeps the last sent probabilities of its dense members in a hash table, which nothing counted.

**Fix.** `DenseEvaluator` sums those tables. In the tester's case the zone now refuses queries after 600, at 322 MB.

The same mistake was in three other places. A zone counted neither the fixed objects of a query, about 1.1 KB, nor its waiting commands, nor its log of deltas, and now counts them all.
A wave of `StoredAnswers` could hold 550 MB of watches between two checks, and now follows the heap. That lead was not reproduced.

**Test.** `MemoryUsageTest.reportsTheMembersOfQueriesAmongDenseTrucks` compares the report with the object graph.

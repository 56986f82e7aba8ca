# Standing queries within the limit hung a node

F46. An independent tester of 0.7.0, a model, found it: a node of 256 MB hung at about 78,000 queries with tiny answers.

**Cause.** The limit of 200,000 ignored the heap. A heap dump shows about 0.7 KB per query in the gateway and 1.1 KB in its zone, and neither was counted.

**Fix.** The gateway charges 1.5 KB per query, which allows for a shadow, and 12 KiB per stream. It refuses a `subscribe` past a third of the heap, or if the ledger is above 80%. A 24th of the heap stays available in any case.
Zones charge 1.2 KB. Connections count with 8 KiB, and their limit follows the heap. The sizes of streams and connections are estimates.

**Cost.** 200,000 queries need a gateway of 900 MB, and 20,000 connections one of 940 MB. The tester's node now answers about 42,000 queries.

**Test.** `WatchLifecycleTest.refusesQueriesInAFullHeapOnceTheyExceedTheirMinimumShare`.

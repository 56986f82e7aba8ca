# A cluster with full heaps exited with OutOfMemoryError

K26. [The independent check](../independent-check-of-the-final-code.md) of 0.7.0, a model, found it with the case of an earlier bug.

**Symptom.** Three nodes of 384 MB take about 290,000 trucks until they refuse more. Then 55,000 trucks get more fixes, and all nodes are killed and started again.
Nodes exited with `OutOfMemoryError` in 5 of 7 runs, at the restart or during the updates. They started with three times the heap.

**Two guesses were wrong.** The segmented stores are not the cause, since older builds fail too. Nor are the second evaluators, after which this file is named: a heap dump of 0.7.0 at the exit has no loaded zone.

| in the dump | MB |
| --- | --- |
| Rows | 79 |
| Stores of the engines | 92 |
| Copies of the trucks, from which engines were filling their stores | 54 |
| Pruners | about 60 |
| The copy for one snapshot | 9 |
| Unused ends of G1's regions behind large arrays, not part of the sum | 43 |

**Cause.** A zone is admitted for 4 MB, but its subscription starts an engine for every local replica. These were built concurrently, without a reservation, and were counted only after their first tick.
An engine's account also closed while its last tick still ran. The padding of regions was counted only for stores.

**Fix.** A replica without an engine counts with twice its rows, so such a zone is not admitted. An engine reserves 3.5 times its rows before it reads them, waits while that does not fit, and keeps its account until its last tick has ended.
The ledger estimates the padding. See [the design](../one-ledger.md).

**Cost.** A follower that streams to no zone leaves twice its rows unused. In a nearly full heap, engines are built one after another.

**Tests.** `EngineAccountTest.enginesAreBuiltOnlyAsFarAsTheirPeaksFit` and `zonesLeaveMemoryForTheEnginesThatTheyWouldStart`, and `ZoneAdmissionTest.queryIsRefusedIfTheEngineOnAnotherNodeDoesNotFit`.

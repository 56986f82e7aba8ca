# A cluster with full heaps exits with OutOfMemoryError

**Open.** [The independent check](../independent-check-of-the-final-code.md) found it with the case of an earlier bug, too late for a verified fix.

**Symptom.** Three nodes of 384 MB take about 290,000 trucks until they refuse more. Then 55,000 trucks get more fixes, and all nodes are killed and started again.
Nodes exit with `OutOfMemoryError` within 10 s. Each time, they started with three times the heap.

| build | runs | result |
| --- | --- | --- |
| 2d715ef0 | 2 | One passed, and one failed at the restart. |
| 804b33e3 | 2 | One passed. In the other a node exited during the updates, and the restart succeeded. |
| 078991d7 | 3 | All failed at the restart, one of them with the engine of 804b33e3. |

**The first guess was wrong:** the segmented stores and the changes after 804b33e3 are not its cause, since older builds fail too. They may have made it more frequent.

**Likely cause, not confirmed.** In the one log that was read, five zones had two evaluators each, with 66,000 candidates apiece. After the restart, they loaded while the partitions were still building their engines,
so the memory ledger may admit evaluators into space that the partitions are about to take. To test that, repeat the case with `policy.zone_replicas` 1.

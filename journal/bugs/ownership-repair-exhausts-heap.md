# The ownership repair exhausted the heap at every start

Found by an independent tester, a model, with `ownership_repair_exhausts_heap.py`.

**Symptom.** After a forced recovery, a node with 40 partitions, 230,000 trucks and a heap of 256 MB exited with `OutOfMemoryError`. The repair is in the log, so every later start did too.

**Cause.** All partitions of the node repaired at once. Each held its truck ids and up to 10,000 `TruckClaims`.

**Fix.** A repair reads trucks only while it holds one of the node's permits: one per 256 MB of heap, from 1 to 4. It fences the other partitions before it waits, because
every other repair waits for those fences.

**Cost.** A node's partitions resume one after another. A failed call still restarts the repair of its partition.

**Test.** `OwnershipRepairTest.repairReadsTrucksOnlyWithAPermit`, which failed while the repair took no permit. The property test checks that failed repairs return theirs.

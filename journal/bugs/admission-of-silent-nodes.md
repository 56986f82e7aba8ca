# Memory admission ignored a node that control did not hear

**Symptom.** With the smallest node stopped, or with control down, the cluster took trucks until the larger nodes were full. The small node then ended with `OutOfMemoryError` at every start.

**Cause.** Only live reports to the control leader could make a node full, and the heap of a node was known only from those.

**Fix.** The cluster state has each member's heap. `MemoryAdmission` charges a silent node the rows that the other replicas of its partitions report. After 2 s without a control leader, a gateway applies the same rule to the reports that it fetches itself.
`RowGrowthTest.newTrucksFitANodeThatControlDoesNotHear` covers both cases and their combination.

A dead node now limits new trucks until it is replaced or drained. Dropping its replicas instead would trade a refusal for a lasting loss of redundancy.

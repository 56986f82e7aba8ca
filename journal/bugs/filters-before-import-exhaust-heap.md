# Filters that preceded an import ended nodes

F44. An independent tester of 0.7.0, a model, found it: 60 filters on an empty fleet, and then an import of 100,000 trucks, ended a node of 1 GB in 5 of 13 attempts.

**Cause.** A pruner reserved its certificates when it was built, which cost nothing for an empty fleet. Its growth was counted only after the tick, and a pruner without certificates reserved nothing.
The [allocations of F43](shared-filters-exhaust-heap.md) came on top.

**Fix.** A pruner reserves its growth every 256 slots of an entry, and one without certificates reserves 110 bytes per truck. If the pruner of a filter does not fit, its streams are refused.

**Not changed.** `SelectorQuota` still checks a filter only at its first use. A later check would end queries that fit, and it could not replace the ledger: the quota is per gateway, and knows no node's heap.
So filters that precede an import can select more trucks than the quota allows, which costs CPU time.

**Tests.** `SourceMemoryTest.filtersThatOutgrowTheBudgetAreRefusedWithinTheEntry` and `filterWhosePrunerDoesNotFitIsRefused`.

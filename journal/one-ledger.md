# One ledger for the heap

**Problem.** Valid loads ended nodes of 0.7.0 in five ways: [full heaps](bugs/full-heap-with-second-evaluators.md), [shared filters](bugs/shared-filters-exhaust-heap.md), [filters before an import](bugs/filters-before-import-exhaust-heap.md),
[dense members](bugs/dense-members-exhaust-heap.md) and [many queries](bugs/standing-queries-exhaust-gateway-heap.md). Memory was counted after it was taken, or [not at all](bugs/budgets-outside-the-ledger.md).

**Decision.** Every use belongs to one of four ranks, and yields to those before it: rows, engines, clients and zones, transient bytes. [Admission](../docs/dev/admission.md#memory-of-zones) has the limits.

| option | result |
| --- | --- |
| Count a missing engine with twice its rows | Chosen. It needs no state, and `RowLimits` charges a follower the same. |
| Keep an unused engine for some seconds | Not built. It saves a rebuild, but the first build would still be uncounted. |
| Read a remote replica if the local engine does not fit | Not built. A node without memory for an engine has none for a zone. |
| Fail an engine whose batch does not fit | Not built. Every zone would need a new snapshot, and the filters that caused it would return. Only the stream is refused. |
| Let zones yield to request bodies | Not built. One upload would then end other clients' queries. |
| Refuse a pool's bytes altogether in a full heap | Not built. A full node must still accept updates of known trucks, so each pool keeps an eighth. |
| Admit only as many trucks as leave memory for zones everywhere (K33) | Not built, for the [reason given earlier](bugs/zones-without-memory-stay.md): it would refuse fleets that are served today. It stays an expected failure in `RowGrowthTest`. |

**A lead that was wrong.** `Zone.FIXED_BYTES` does not undercount small zones. 60 of them had 64 MB in the ledger, and the whole live heap was 47 MB.

## Cost

`bench --workload anticorrelated --scale 0.04 --partitions 8 --seed 5`, with three nodes and the driver on 4 cores of a busy AMD EPYC machine. 368 MB is the same share of the full load's 9 GB. **One run each,** so the difference is noise.

| build | heap | load held | p50, p99 | cores of the nodes |
| --- | --- | --- | --- | --- |
| 0.7.0 | 368 MB | yes | 133, 413 ms | 2.8 |
| With the ledger | 368 MB | yes | 123, 321 ms | 2.7 |
| 0.7.0, beside a build that took the cores | 290 MB | no, but no query failed | 1,056, 7,127 ms | 2.9 |
| With the ledger and a base of 44 MB, beside the same | 290 MB | no, and **19 queries failed** | 1,004, 17,678 ms | 3.2 |
| With the ledger and a base of 32 MB | 290 MB | yes | 219, 676 ms | 2.9 |

**The first version refused what the sizing rule promises.** 290 MB is that rule's heap for this fleet. The old base of 44 MB had allowed for clients and padding, which were now counted a second time, about 25 MB in all.
The base is now 32 MB, and the padding is estimated at an eighth, as in the heap dump, instead of a fifth. The run at 368 MB preceded that. At 290 MB, zones still wait for memory at times, which they did not in the run of 0.7.0.

# The first load of a zone can exhaust its coordinator's heap

Open. A tester, a model, subscribed 8 queries in one zone of 122,000 to 130,000 trucks, on coordinators of 160 MB. The zone must stop and [refuse its queries](../docs/overload.md#memory-of-zones).
In 7 of 10 runs, on two builds, its coordinator exited with `OutOfMemoryError` instead. No data was lost.

## Established

**The allocation.** One more run on real processes, with exceptions logged, failed at the array of the first certificates: `Zone.applyEntry`, `CertifiedFleet.reserveCertificates`, `BlockStore.allocateArray`.
Another run, with heap dumps enabled, ended without a dump, so there is no histogram.

**The missing reservation.** `MemoryBudget.reserveBytes` counts from the last reported usage, and `ZoneMemory.Account` charges the largest such sum. In a first cut, the zone reserves the entry and its slots,
allocates them, and reserves the certificates before it reports a new usage. So the two reservations are not added, and the smaller one is never charged.

The engine alone, with 129,000 trucks of one fix in 4 snapshots, and a full collection at each step (one run):

| step | reserved, MB | charged, MB | live heap, MB |
| --- | --- | --- | --- |
| All snapshots are assembled. | | 18.7 | 25.3 |
| The entry and its slots are reserved. | 71.8 | 90.5 | 25.3 |
| The certificates are reserved. | 51.3 | **90.5** | 80.6 |
| The first wave of certificates reports its usage. | | 117.5 | **132.0** |

## Inferred

A coordinator of 160 MB lets a loading zone reserve about 97 MB: 90% of the heap, less its base of 46.5 MB. So 90.5 MB pass, and the array of 51 MB then does not fit.
The clean refusals were probably runs in which the first reservation already exceeded the limit, because of more candidates, the warm-up or a heap correction. That was not observed.

Larger heaps should have the same defect, for a zone whose first cut is just below the limit. `Zone.applyTable` reserves in the same order. Neither was run.
Batches that wait in `ZoneFeed` are not charged either, but the tester also saw the failure without updates.

## Proposed fix, not tried

In `CertifiedFleet.shareWork`, run `waveListener` before `reserveCertificates` too. The zone then reports its trucks and indices, and the reservation for the certificates is added to a current usage.
The live heap exceeded even the reported usage by 14.5 MB, so the run on real processes must be repeated afterwards.

**Cost.** Expected: one more usage report per wave of a first build, and refusals of some zones that now load with no margin.

**Test.** `MemoryUsageTest.reservationsCoverThePeakUsageOfTheFirstCut`, an expected failure. After a usage of 6.8 million bytes, 40,000 trucks reserve 22.8 and then 20.2 million.
So 29.6 million are charged, and the usage reaches 42.6 million. The sum of both reservations would cover it.

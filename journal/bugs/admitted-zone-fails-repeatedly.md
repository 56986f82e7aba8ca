# A zone that just fits fails repeatedly under steady updates

**Found by** a tester, a model, also in 0.5.0. With coordinators of 192 MB, a constant zone of 105,000 trucks and 200 updates a second, the zone failed every 15 to 20 s.
With one coordinator each failure reset all queries, and with two some did. `status` mostly named no problem. The final answers were exact, and 80,000 trucks had no failure.

**Cause.** The zone loads with 88 MB. After about 3,000 updates its certificates exhaust their spare capacity, and `BlockStore` requests an array of 52 MB beside the old one, which exceeds the limit of 95%.
A restart needs only what the zone held before that request, so it is admitted again.

The first options were rejected without a run:

| option | drawback |
| --- | --- |
| Count the refused array for the restart, or for every load | It refuses zones that are served most of the time, or always if they get few updates. |
| Grow by less near the limit | The copy still needs both arrays, so it only narrows the range of sizes, and copies more often. |
| Store the certificates in chunks | It removes the cause, but changes the engine's innermost loops. |

**Fix.** Printing the store at the failure showed that it had not grown: 17% of it was free blocks, in size classes that the new certificates did not use. `BlockStore` now slides its blocks
down within the array, between two batches, once free blocks are a sixteenth of it and four times the spare elements.

**Cost.** One sort of the slots and one move of the store, where it used to copy the store into new memory. In 120 s of the engine benchmark at scale 0.04 with two zones, that happened 5 times on `highway`, and never on `anticorrelated` or `hotspot`.

**Limits.** A zone whose certificates really grow by over an eighth, or shrink by a quarter, still needs a second array, and fails once if that does not fit. The tester's case was not repeated on real processes.

**Tests.** `BlockStoreTest.blocksThatChangeTheirSizeClassNeedNoSecondArray`, and `ZoneAdmissionTest.admittedZoneDoesNotFailUnderUpdatesOfAConstantFleet`, which failed in heaps of 26, 27, 28 and 30 MB, and now passes in all four.

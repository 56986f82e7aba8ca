# A zone that just fits fails repeatedly under steady updates

**Found by** a tester, a model, also in 0.5.0. With coordinators of 192 MB, a constant zone of 105,000 trucks and 200 updates a second, the zone failed every 15 to 20 s.
With one coordinator each failure reset all queries, and with two some did. `status` mostly named no problem. The final answers were exact, and 80,000 trucks had no failure.

**Cause.** The zone loads with 88 MB. After about 3,000 updates its certificates exhaust their spare capacity, and `BlockStore` requests an array of 52 MB beside the old one, which exceeds the limit of 95%.
A restart needs only what the zone held before that request, so it is admitted again.

**Open.** No fix was tried, because none of these is both small and safe:

| option | drawback |
| --- | --- |
| Count the refused array for the restart, or for every load | It refuses zones that are served most of the time, or always if they get few updates. |
| Grow by less near the limit | The copy still needs both arrays, so it only narrows the range of sizes, and copies more often. |
| Store the certificates in chunks | It removes the cause, but changes the engine's innermost loops. |

**Cost.** The product is unchanged. Such a zone keeps loading again until its node gets a larger `heap_mb`. The test takes about 1 s.

**Test, expected to fail.** `ZoneAdmissionTest.admittedZoneDoesNotFailUnderUpdatesOfAConstantFleet`, on virtual time, which ends at the first failure.
Its 15,000 trucks fail in heaps of 26, 27, 28 and 30 MB with a quarter for the partitions, and are refused in 25 MB.

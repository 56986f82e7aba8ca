# K27: `WatchFaultTest` failed once in CI

Admitted by the repository. `staysExactAndMonotonicUnderRandomFaults` failed with "query q1 is exact at sequence 1417".

**Cause.** `FakeCoordinator` read the volatile `coldZones` once per query, while the test's thread changed it. A frame could then advance a zone's cut
without the deltas of some answered queries. The gateway rightly took those queries as unchanged.

**Fix.** Commit bf459a5 reads it once per message. No assertion, seed or timing changed. The test's only other volatile input to the fake, `lagSequenceCount`, is also read once.

**Confirmation.** A model that did not write the fix repeated the test at 680f803b for 7 minutes, with and without the fix at the same time.
Each variant ran on six threads, on 4 vCPUs that a fault benchmark saturated.

| variant | runs | failures |
| --- | --- | --- |
| Fix reverted | 139 | 1, "query q1 is exact at sequence 1123" |
| With the fix | 130 | 0 |

The reverted fake gives the message that CI saw. One failure is too few to compare rates. That evidence is the commit's own: 7 of 384 runs before it, and 0 of 936 after it.

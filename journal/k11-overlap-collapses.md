# K11: `overlap` collapses at scale 1.0

**Admitted by** the repository: answers lag by [9 to over 40 s](dense-overlap.md).

**Open.** No fix has been tried since 0.2.0.

**Cause.** The port's zone needs more CPU time than it gets. Updates within a writer's baseline are slowed only if most zones lag, so its backlog has no bound. A fix must slow only the updates that reach that zone. `overlap` was not run again after [the fix of the kernels](k10-hotspot-lags.md).

**Test.** `AdmissionFreshnessTest.smallLossOfCapacityInOneZoneStaysFresh`, expected to fail, lags by 4.7 s after 30 s, against 1.75 s if all zones are slow.

# K16: some queries did not advance for 226 s

**Admitted by** the repository: [one run of `hotspot`](hot-zones.md#a-stall-that-is-not-explained), whose logs were not kept.

**Open.** No fix has been tried since 0.2.0.

**Cause.** Unknown. That run precedes the flag that caused [K10](k10-hotspot-lags.md). None of the ten runs for K10 had such a stall.

**Test.** None, because it was not reproduced.

# F33: a position from before September 2001 did not expire

Found by an independent tester of 0.7.0, a model. A tracker with a reset clock reported 1980, and its truck hid current ones.

**Cause.** A time below 10^12 counted as a counter without an age. Only the developer documentation said so; the manual defines `observed_at_ms` as Unix time.

**Fix.** From format 8, every time has its age. Entries of format 7 replay as before.

**Rejected.** A lower limit such as 10^11 would fix 1980 and 2000, but the most common reset is to 1970, which no limit separates from a counter.

**Cost.** A writer that sends counters now gets `expired: true`, unless `policy.position_ttl_seconds` is 0. The changelog has that step.

**Test.** `PositionExpiryTest.positionFromBefore2001IsExpiredAtItsArrival`. The test of counters now runs in format 7.

# A suspended gateway sent old cuts as fresh

**Admitted by** the failure model, which excluded suspended machines.

**Cause.** A probe is valid for 1.85 s on the monotonic clock, which can stop during a suspension. After it, the gateway trusted its last probes.

**Fix.** `SuspensionDetector` sums the forward steps of the wall clock. Each one ages the stored probes, and discards those in flight.
The clients' `ElapsedClock` was not reused: it can hide 250 ms, and the gateway's margin is 150 ms.

**Cost.** A forward step of over 1.5 s without a suspension makes frames stale until a cut covers the next probe. Each flag reads two more clocks.

**Limit.** A hypervisor that stops both clocks is noticed only when the wall clock is corrected.

**Test.** `FreshnessMonitorTest`, with replaced clocks. No real machine was suspended.

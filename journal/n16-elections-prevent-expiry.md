# N16: elections prevented expiry, and jitter delayed it

**Found by.** An independent tester, a model.

**How it showed.** With an election every 4 s an idle partition expired nothing. Without faults, expiries came later than a tenth of the TTL.

**Cause.** A new leader waited a whole interval before its first scan, and the time since the last entry was lost. The interval equalled the bound, before its jitter.

**Fix.** Every replica measures the time with a leader since the last entry (`AgeMeter`), and a new leader records it. Expiry and collection scan at once. The interval is 0.6 of the bound.

Still open: a restart of all replicas loses an idle partition's time since its last entry, so restarts that are more frequent than the scans prevent expiry. Only frequent empty entries would bound that, and an idle cluster would then write all the time. That was not tried.

**Cost.** Expiry scans are 1.7 times as frequent. A failed leader counts as a leader until its followers time out.

**Tests.** `ClusterTimeTest` (`frequentRestartsOfAllNodesDoNotPreventExpiry` is expected to fail).

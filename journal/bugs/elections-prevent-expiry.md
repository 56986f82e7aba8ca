# N16: elections prevented expiry, and jitter delayed it

**Found by.** An independent tester, a model.

**How it showed.** With an election every 4 s an idle partition expired nothing. Without faults, expiries came later than a tenth of the TTL.

**Cause.** A new leader waited a whole interval before its first scan, and the time since the last entry was lost. The interval equalled the bound, before its jitter.

**Fix.** Every replica measures the time with a leader since the last entry (`AgeMeter`), and a new leader records it. Expiry and collection scan at once. The interval is 0.6 of the bound.

A restart of all replicas still lost an idle partition's time since its last entry, so restarts that were more frequent than the scans prevented expiry. Once a partition has restarted, each leader commits an empty entry every second at first, and then every twentieth of its leadership, until the scans are more frequent. So a restart loses about 5% of the time before it. A fixed interval would make an idle cluster write all the time, and a local file would be one more thing that a full or stalled disk can break.

**Cost.** Expiry scans are 1.7 times as frequent. An idle partition with rows commits about 120 more empty entries per leadership, over 40 minutes. A failed leader counts as a leader until its followers time out.

**Tests.** `ClusterTimeTest`.

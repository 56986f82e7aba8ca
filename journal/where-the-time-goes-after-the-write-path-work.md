# Where the time goes after the work on the write path

## The question for several machines

This was written before the machines were borrowed. In [the last table](where-the-time-goes-after-the-speed-work.md) the zones kept up, and updates queued in the clients at 683,000/s.
[Three causes](write-latency.md) were reproduced with six nodes on one machine, and changed. One machine takes 174,000 updates/s, so it cannot show whether they were the limit at the full rate.

**Does `realtime` at scale 1.0 now hold in three sites? If so, what do a burst and the loss of a machine or a site cost?**

The cluster has the last run's 18 gateways, 33 coordinators and 14 drivers, with 8 cores each. It has 18 partition nodes instead of 9: by that run, 15 would take 0.72 of a core on their Raft thread, and 18 share the 162 replicas evenly.

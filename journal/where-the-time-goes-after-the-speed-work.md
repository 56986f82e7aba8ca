# Where the time goes after the speed work

## The question for several machines

This was written before the machines were borrowed. In [the last table](where-the-time-goes-after-the-redesign.md), zones were too large to spread, control moved them once a second, and the slowest held back all writers.
Since then, control sizes and places evaluators by their CPU time, admission limits each partition on its own, and the zones are cheaper. One machine takes 174,000 updates/s, and its three nodes share their CPUs, so it cannot show whether 33 coordinators are loaded evenly.

**Which rate does `realtime` at scale 1.0 hold now in three sites, what do 30 ms between them cost, and which limit breaks first?**

The cluster has the last run's size: 18 gateways, 9 partition nodes, 33 coordinators, 14 drivers and a verifier, with 8 cores each.

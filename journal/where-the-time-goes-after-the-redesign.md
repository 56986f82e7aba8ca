# Where the time goes after the redesign

[The first table](where-the-time-goes.md) found that admission, one slow machine and zones that never catch up kept the main job at 572,000 of 1,000,000 updates/s.
Admission, failover, routing, the partitions' pruning and the zones' ticks have all been replaced since.

## The question for several machines

This was written before the machines were borrowed. One machine holds at most a fifth of the main job. There, all nodes share their CPUs, so a second evaluator
cannot hide a slow machine, and no gateway lacks a local replica.

**With epochs, two evaluators per zone and one admission window, which rate does `realtime` at scale 1.0 hold, and which limit breaks first now?**

The last run needed 18 gateways and 14 drivers for its bytes, and those have not shrunk. Its partition nodes took 45 cores and its coordinators 88, and both kinds of engine now run
twice at a lower cost each. So the cluster has 18 gateways, 15 partition nodes, 24 coordinators, 14 drivers and a verifier, with 8 cores each, and a few spares for machines with much steal time.

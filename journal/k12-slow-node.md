# K12: one slow node delays every answer

**Admitted by** the repository: [44 s on 48 one-core machines](tick-schedule.md#a-slow-partition-node). A tester (a model) added that
[zones stay on a coordinator with delayed links](delayed-node-keeps-leadership.md). **Partly fixed:** answers are late until the work has moved.

**Cause.** Every cut needs every partition, and control balanced leaders by count and zones by trucks.

**Fix.** `SlowNodes` sets `Member.slow` on a node that lags for 10 s while its peers do not. Its leaderships move without a cooldown, its zones move as in a drain,
it comes last among fallbacks, and `status` names it. Its replicas stay. A node lags if:

- most of its partitions, or of its zones with queries, end their ticks 500 ms late and had no CPU for half of the time. A hot zone would lag anywhere, so it does not count;
- or its report's round trip takes 300 ms.

No node is marked if more than one, and more than a quarter of a pool, lag or are unavailable. If that becomes true for 30 s after a marking, the load was the cause:
the node gets its work back, and no node is marked for four times its exclusion. An idle node does not show whether it has recovered, so it is tried again after 2, 8, 32 and 128 minutes.

**Failed attempts.**

- The duration of the previous report call missed a one-way delay of 1.5 s. After a timeout the node asks itself for the leader, in 0 ms. It is now kept by recipient.
- Ten unbroken seconds. With real processes on three CPUs (`anticorrelated`, scale 0.01, node 2 on one CPU beside seven busy loops), the mark came only after 52 s.
  Node 2 was down once, and the saturated peers presumably lagged now and then. A round without lag now only cancels one with lag.

**Cost.** A node that stays slow delays answers again at each retry. The others carry its load meanwhile. Two nodes of three that are slow keep their work. The clients of its gateway stay until their library leaves it.

**Tests.** `SlowNodeFreshnessTest`: a node that is 150 times slower gave 4.4 to 14 s before. It also has one-way delays of 700 and 1,500 ms. `SlowNodePlanningTest` has the backoff, hot zones, and most nodes being slow.

# K12: one slow node delays every answer

**Admitted by** the repository: [44 s on 48 one-core machines](../tick-schedule.md#a-slow-partition-node). A tester (a model) added that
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

## A slow control leader, and a slow owner

Testers (models) saw a throttled control leader keep its work for 40 to 50 s, and queries stay for 25 s on a starved coordinator that was marked as down.

| cause | fix |
| --- | --- |
| A round of planning that was 2.5 s late discarded all reports. Every node then had to settle for 10 s again before its lag counted. In the simulation, answers were 49 s old and still aging. | Only the nodes' silence starts again. |
| Lag was counted in rounds, and a slow leader has few. | A round counts its duration, up to 2.5 s. |
| The peers' round trips to a slow leader made them lag too, so too many nodes lagged. | They do not count while the leader is starved or slow. |
| A new leader waited 10 s before it counted any lag. | It counts at once for the processes in the committed state. |
| A zone followed the late log of a starved owner for as long as that had a client. | If control has marked the owner as down or slow, it leaves the log 5 s after the map has changed. Subscribing at once [was undone](hotspot-lags.md#failed-attempt-successors-subscribe-first). |
| A zone waited without a limit for such an owner's checkpoint. | It loads from the partitions after 10 s. |

The last two were found by reading the code. The 25 s were not reproduced, so it is not shown that they were its cause.

`bench --workload anticorrelated --scale 0.01 --partitions 6 --seed 90102` on 4 vCPUs, with the control leader stopped for 450 of every 500 ms for 40 s. One run each, without a wrong answer, while successors still subscribed at once:

| | marked as slow | highest freshness, s | in the last 15 s of the 45 measured |
| --- | --- | --- | --- |
| 0.4.0 | never | 10.8 | 4.2 |
| after | after 15 s | 7.2 | 0.3 |

**Failed attempt.** At first a zone did not wait for a slow owner's checkpoint at all. In an overloaded run of `hotspot` on those vCPUs, its load from the partitions took 21 s, and answers were 17.8 s late, against
4.2 s with 0.4.0. That run was already 9.4 s late before the load. It was not repeated with the timeout of 10 s.

**Cost.** Delayed links are not detected while the control leader is slow. A load from the partitions resets the zone's queries. So can a move from an impaired owner after those 5 s.

**Open.** Answers are late for the 10 s of the detection and the move. `SlowNodeFreshnessTest.answersStayFreshWhileOneNodeBecomesSlow` is expected to fail.

**Tests.** `SlowNodeFreshnessTest.answersAreFreshSoonAfterTheControlLeaderHasBecomeSlow`, two cases of `SlowNodePlanningTest`, `StartPolicyTest` and `SlowZoneTest.successorDoesNotWaitForTheLateLogOfAnOwnerThatKeepsAClient`.
The last passes without the limit of 5 s too, so only `StartPolicyTest` shows that limit. With an owner that is down, the follower left the log after 5.5 s for a reason that was not traced.

## A tick that never runs reports nothing

The changed start of the simulation moved seed 1 of `answersAreFreshSoonAfterTheControlLeaderHasBecomeSlow` onto a failure that 0.6.0 has in 1 of 30 seeds, and that main then had in 3 of 30.
The guess was that a slow control leader plans too few rounds. The rounds showed otherwise: the node did not call itself starved for 18 s, because only the end of a tick set that flag, and the tick was still in its queue.
A partition's queued tick now counts once it is 500 ms late, and 0 of 30 seeds fail. A zone's tick still counts only at its end, so a node with only the coordinator role is found later.

# Fresh answers after a kill

The standby zones and their budget below were [later replaced](zone-log.md).

## Problem

After SIGKILL of one node, writes resumed within 1.5 s, but every query was fresh only after up to 5 s at scale 0.02. The
target is 2 s. Log lines around each slow tick gave this timeline of a kill that took 4.2 s:

| seconds | step |
| --- | --- |
| 0.1–0.2 | The gateways see the closed connections, and the fallbacks subscribe. |
| 0.7–0.8 | The partitions have leaders. |
| 0.9 and 1.6 | The new leaders have built their certificates: in 0.1 s on an old process, in 0.8 s on one that had started 14 s before. |
| 1.8 and 3.4 | The fallbacks have built their zones: in 0.15 s on the old process, in 1.2 s on the new one, which took 0.5 s more to open the queries. |

So the steps were serial, and a recently restarted node ran each about 8 times slower, until the JVM had compiled it.

## Runs

`bench --workload anticorrelated --partitions 8 --fault kill --seed 9103`, with three nodes and the driver on 8 vCPUs of
an AMD EPYC VM. **One run per row, and other jobs used the machine**, at first also these cores. From the second kill on,
one of the survivors has run for only about 14 s. Kills of a node that led nothing (0.2 s) are left out.

| version | scale | writes resume, ms | every query is fresh, ms |
| --- | --- | --- | --- |
| Before | 0.02 | 775, 832, 759, 810 | 1,682, 4,901, 1,046, 2,387 |
| A fair executor, linear command handling | 0.02 | 849, 832 | 1,740, 4,156 |
| Also early elections, reused filters and standby zones | 0.02 | 541, 535 | 1,289, 1,700 |
| All of the below, and a faster engine | 0.02 | 543, 566, 428, 1,156, 341, 327 | 1,077, 2,031, 1,038, 1,586, 1,341, 865 |
| As the third row | 0.1 | 572, 860 | 13,415, 44,047 |
| Also the larger opening window and slower standby ticks | 0.1 | 410, 512 | 9,288, 37,489 |
| All of the below, and a faster engine | 0.1 | 732, 828, 441 | 5,592, 12,319, 630 |

The last run also had 2 `freshness` violations, which were not investigated. The old version was not run at scale 0.1, which saturates these cores while the JVMs compile. The changes were measured
in groups. Only the early election can be separated, by the column for writes.

## Changes

- **Early elections.** A closed stream expires the leader timeout. At first one follower won every group, because it saw
  the close a few ms earlier, so the other follower of each group now waits 200 ms.
- **Reused filters.** A new stream had no filters, so its snapshot added every hidden truck to every zone. The zone now
  applies its old filters to the snapshot. Sending them to the leader by slot was the first idea, but slots differ between
  replicas, and it would cost a round trip. 6,000 simulation seeds passed. That first idea [later replaced this](inventories.md).
- **Standby zones.** Gateways request them, so they need no control and cover only zones in use. They also make a
  restarted node compile its engine before a failover needs it. Holding only the candidates was not tried: it has no filters,
  and leaves the certificate build, which is the slow step.
- **The opening window.** At scale 0.1, a zone opened about 64 queries per tick, although each took under 1 ms: 16 per stream
  and round trip. The window now grows for small answers.
- **Prefetching.** A gateway requested 16 messages ahead from a coordinator, and each first answer is one message. It is now 256.
- **No rebalancing within 20 s of a failure.** Control moved a zone 0.5 s after it had marked the node down, and back later.

## The cost of standby zones

Scale 0.05 without faults on 6 vCPUs, one run each, before the faster engine. All four zones got a standby, and one was
dropped again for a lagging zone.

| `standby_zones` | server cores | memory | shipped per update | freshness p99 |
| --- | --- | --- | --- | --- |
| `false` | 3.82 | 3.8 GB | 1.9 | 200 ms |
| `true` | 3.96 | 4.4 GB | 3.4 | 207 ms |

The engine is a small part of the CPU time at that scale, so the share will be higher at larger ones.

## What failed

The first budget was the process's CPU time less the compilers' time. On a saturated machine a process gets less CPU time,
not more, so it saw headroom: standbys loaded on all threads during failovers, and a new leader took 3 s for its
certificates. The budget now counts Java threads, and takes a lagging zone as a shortage. A standby uses one thread, and
pauses for 3 s after a connection breaks.

## Queries that stayed stale for a minute

One query once stayed stale for 68 s under CPU starvation. That run left no logs, so its cause is unknown. Three
mechanisms could do it, and all are removed:

- **Seen:** the client library requested one message at a time, through two threads. On 2 cores, whole connections replayed
  cuts that were up to 50 s old, each connection at its own delay. The gateway does not conflate until the transport's
  buffers are full. The client now prefetches 16 messages.
- **From the code:** a zone kept its pool thread while it had tasks, so two lagging zones could starve all others on 2 cores.
- **From the code:** a query that moved during a relocation lost its source, but its opening stayed at the lowest priority.

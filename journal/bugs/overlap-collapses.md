# K11: `overlap` collapses at scale 1.0

**Admitted by** the repository: answers lagged by [9 to over 40 s](../dense-overlap.md).

## Cause

The port's zone needs more CPU time than it gets. Updates within a writer's baseline were slowed only if most zones lagged, so its backlog had no bound.
Every limit also depended on cuts, which only gateways with queries hold, which take a probe to age, and which also lag after a failure.

## Fix

The engines measure their own backlog, and each node streams it to all gateways (`server.backlog`). A zone names the partitions that supply at least a third as many bytes as its largest source.
A gateway limits the updates of those partitions (`PartitionThrottle`, `PartitionLimit`). [One window](../write-admission.md) has since replaced them.
The same limit serves [the start of a load](late-at-start-of-load.md) and [costlier updates](mass-changes.md).

## Attempts

| attempt | result |
| --- | --- |
| The recent admitted rate, times a factor that falls with the backlog's age | Oscillated in `AdmissionFreshnessTest`: 4.1 s at twice the capacity. An age shows an excess only when it reaches the head of the queue. |
| A limit on the unapplied updates, from the rate at which they are applied (kept) | 1.5 s there, at the full capacity |
| A fixed target of 0.8 s | In a throwaway model, a zone with stable ticks of 0.6 s kept 76% of its rate. With a target that rises to 1 s while the age stays below 1.25 s, it keeps 93%. |
| Every request waits 1 s, and the slow zone also holds the burst window | On the cluster the whole fleet fell to 44,000 of 60,000 updates/s. By the code, the Java client keeps only 10,000 updates in flight after refusals. Hence the short wait of mixed requests. |
| A limit lasts while updates wait, and the applied rate decays in pauses too | A tester, a model, found that one short backlog left a periodic batch writer at 20 updates/s for ever. A limit now ends with its backlog, and pauses lower the rate 20 times more slowly. |

## Results

`bench --workload overlap --scale 1 --warmup 35 --duration 15` on 32 AMD EPYC vCPUs, one run each. No verified answer was wrong.

| build | seed | host wait, s | updates/s | maximum freshness, s | failed updates |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 81003 | 104 | 60,147 | 20.5 | 0 |
| the last attempt above | 81003 | 226 | 44,243 | 3.0 | 19,757 |
| 0.3.0 | 82004 | 15 | 59,879 | 7.6, and 21 in the warm-up | 0 |
| the fix | 82004 | 15 | 54,951 | 1.9, and 2.4 in the warm-up | 28 |

**Open.** The whole writer is still slowed: to 38,000 to 50,000 updates/s in the first 35 s, with an acknowledgement p99 of 15 s. Why was not examined.

**Cost.** The port's updates are refused, and fail if the client's retries end first. Other trucks in the same partitions share their limit. A zone whose ticks take over 0.6 s
for another reason slows its partitions for up to 20 s, and for longer if its ticks stay below 0.7 s. Each gateway keeps an idle stream to each node with engines.

**Tests.** `AdmissionFreshnessTest.smallLossOfCapacityInOneZoneStaysFresh` and `overloadedZoneGetsMostOfItsCapacityAndLimitsNoOtherPartition`. `periodicBatchesAreNotRefusedForShortBacklogs` has the batch writer, and `SlowZoneTest` covers the reports.

# N80: a heavy writer delays the answers of another gateway

**Found by** an independent tester, a model. A repricing through one gateway delayed the queries on another by 16 to 18 s.

**One cause is fixed, but the tester's case still fails.**

**Cause.** The burst window followed only the cuts of its own gateway, and without queries admitted everything.

**Fix.** The window also follows [the backlogs that all nodes report](overlap-collapses.md). In the model the lag fell from 10 to 1.5 s. Without 200 ms for the age of a report, the window grew past the capacity, and the lag was 2.2 s.

**Open.** On 5 vCPUs of a busy machine, half of what the script asks for, its maximum was 27 s before and 28 s after, in one run each. The accepted rate fell from 2,600 to 1,000 updates/s.
The first windows admit several thousand new prices before any backlog shows. Thread dumps show that those fire over 8 events per truck, so zones build all certificates again, in ticks of 10 s.
Crediting such a tick's updates over its whole duration, and a lower minimum rate while answers are late, did not help there.

**A smaller window failed too, and was not kept.** It began at an eighth of the minimum, doubled per round trip, and could shrink to that eighth. On 5 vCPUs, one run each, with a burst of 30 s:

| | accepted updates/s | highest lag on the writer's gateway | on the other two |
| --- | --- | --- | --- |
| 0.4.0 | 3,733 | 4.9 s | 4.5 s |
| Smaller window | 766 | 22 s | 4.9 s |

Zone ticks of 3 s remained at a fifth of the rate. In 0.4.0, ticks of 2.6 s also began from an empty queue in the middle of the burst, so the size of the first window is not the whole cause.
The 22 s are probably refusals of the probe's own updates: it has the writer's address and user agent, so it is the same client. The same may hold for the figures above.
In the model, the costly burst still lagged, and `BurstWindowTest.lightWriterDoesNotWaitForTheQueueOfAHeavyOne` failed.

A rebuild that yields was not built. A zone has no exact answer at a newer cut until its rebuild ends, so yielding would help only the other zones of its thread.

**Cost.** Bursts through a gateway without queries are now paced, so they are acknowledged later or refused.

**Tests.** `AdmissionFreshnessTest.burstThroughAGatewayWithoutQueriesStaysFresh` and `endOfALongTickAdmitsNoSecondBacklog`. `costlyBurstOnAnIdleClusterStaysFresh` is expected to fail.

# N80: a heavy writer delays the answers of another gateway

**Found by** an independent tester, a model. A repricing through one gateway delayed the queries on another by 16 to 18 s.

**One cause is fixed, but the tester's case still fails.**

**Cause.** The burst window followed only the cuts of its own gateway, and without queries admitted everything.

**Fix.** The window also follows [the backlogs that all nodes report](k11-overlap-collapses.md). In the model the lag fell from 10 to 1.5 s. Without 200 ms for the age of a report, the window grew past the capacity, and the lag was 2.2 s.

**Open.** On 5 vCPUs of a busy machine, half of what the script asks for, its maximum was 27 s before and 28 s after, in one run each. The accepted rate fell from 2,600 to 1,000 updates/s.
The first windows admit several thousand new prices before any backlog shows. Thread dumps show that those fire over 8 events per truck, so zones build all certificates again, in ticks of 10 s.
Crediting such a tick's updates over its whole duration, and a lower minimum rate while answers are late, did not help there. A smaller first window, and a rebuild that yields, were not tried.

**Tests.** `AdmissionFreshnessTest.burstThroughAGatewayWithoutQueriesStaysFresh` and `endOfALongTickAdmitsNoSecondBacklog`. `costlyBurstOnAnIdleClusterStaysFresh` is expected to fail.

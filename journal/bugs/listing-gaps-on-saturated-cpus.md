# A stream has gaps of seconds on saturated CPUs

**Found by** models, [in fault runs on few vCPUs](reserve-released-behind-unread-requests.md). **Open.**

**Search for a defect.** A gap of several waits for a core would show that a listing needs several turns of its event loop. These are the longest gaps in 15 s of virtual time, for two seeds, with clients that never leave their gateway:

| all threads | longest gap, s |
| --- | --- |
| Wait up to 0.3, 0.6 or 1 s for a core | 0.7, 1.1, 1.2 |
| Take 100, 300 or 1,000 times their CPU time | 0.8, 0.9, 0.8 |
| 3,000 times | 1.2 |
| 10,000 times, so that a turn of the loop takes 0.2 s on average | 3.4 |

So a gap is about the 0.5 s after which listings bypass the loop's other work, and one wait. No defect showed. The simulation has neither Netty's loop nor pauses of the JVM.

**Cause.** Only a connection's event loop can write to it, and that loop already has the highest priority that needs no privilege. No fix was tried, so there is no cost.

**Tests.** `SaturatedGatewayTest`: `queriesAreListedWhileThreadsWaitForACore`, and `queriesAreListedOnSaturatedCpus`, which is expected to fail.

# Java listeners that computed stopped the whole client

**Found by** an independent tester of 0.7.0, a model. On Java 25 with 2 CPUs, two listeners computed for 15 s. A third watcher turned stale, and an update with a timeout of 3 s failed after 13 s.

**Cause.** Listeners ran on virtual threads, which are not preempted. They occupied the carriers of the client's batches and monitors.

**Fix.** A watcher delivers its frames on a cached pool of platform threads.

**Cost.** One platform thread for each watcher whose listener is running, as on Java 17.

**Test.** `AnswerListenerTest.listenerRunsOnAPlatformThread`.

package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.server.model.PoolParallelism;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Shares every step among real threads, because each task takes a second by its clock. */
final class EagerParallelism implements Parallelism {
    private static final int CORE_COUNT = 4;

    private final AtomicLong clockNs = new AtomicLong();
    private final AtomicInteger queuedWorkerCount = new AtomicInteger();
    private final Parallelism delegate =
            new PoolParallelism(this::queueWorker, () -> clockNs.addAndGet(TimeUnit.SECONDS.toNanos(1)), CORE_COUNT);

    @Override
    public void runTasks(int taskCount, int workerLimit, Task task) {
        delegate.runTasks(taskCount, workerLimit, task);
    }

    /** Returns how often a worker was queued since the last call. */
    int drainQueuedWorkerCount() {
        return queuedWorkerCount.getAndSet(0);
    }

    private void queueWorker(Runnable worker) {
        queuedWorkerCount.incrementAndGet();
        ForkJoinPool.commonPool().execute(worker);
    }
}

package com.dellwyn.skyline.server.model;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares the tasks of a long step with the idle threads of a pool. The caller starts alone and times its tasks. It adds workers
 * only as far as the remaining tasks give each a worthwhile share, so a short step wakes no thread. All workers take the next
 * task from one counter, so a busy pool cannot block the caller. See journal/parallel-ticks.md.
 */
public final class PoolParallelism implements Parallelism {
    /** About ten times what a further worker costs, in its wake-up and its cold cache. */
    private static final long MIN_SHARE_NS = TimeUnit.MILLISECONDS.toNanos(3);

    /** A shorter sample says too little about the remaining tasks. */
    private static final long MIN_SAMPLE_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A pool thread queues again after this time, which bounds how long it delays the tick of another engine. */
    private static final long TIME_SLICE_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final Executor pool;
    private final LongSupplier nanoClock;
    private final int coreCount;

    public PoolParallelism(Executor pool, LongSupplier nanoClock) {
        this(pool, nanoClock, Runtime.getRuntime().availableProcessors());
    }

    /** At most {@code coreCount} workers share a step. */
    public PoolParallelism(Executor pool, LongSupplier nanoClock, int coreCount) {
        this.pool = pool;
        this.nanoClock = nanoClock;
        this.coreCount = coreCount;
    }

    /** Returns how many workers the rest of a step is worth, if one would need {@code remainingNs} for it. */
    public static int countUsefulWorkers(long elapsedNs, long remainingNs) {
        return elapsedNs < MIN_SAMPLE_NS ? 1 : Math.clamp(remainingNs / MIN_SHARE_NS, 1, MAX_WORKER_COUNT);
    }

    /** If a task throws, the later ones are skipped, and the exception is rethrown once no task runs. */
    @Override
    public void runTasks(int taskCount, int workerLimit, Task task) {
        if (taskCount <= 1) {
            NONE.runTasks(taskCount, workerLimit, task);
            return;
        }
        Step step = new Step(taskCount, task);
        long startNs = nanoClock.getAsLong();
        for (int ownCount = 1, workerCount = 1; step.tryRunTask(0); ownCount++) {
            long elapsedNs = nanoClock.getAsLong() - startNs;
            int remainingCount = taskCount - step.startedCount.get();
            int usefulCount = countUsefulWorkers(elapsedNs, elapsedNs / ownCount * remainingCount);
            int limit = Math.min(Math.min(workerLimit, coreCount), Math.min(usefulCount, remainingCount));
            for (; workerCount < limit; workerCount++) {
                step.queueWorker(workerCount);
            }
        }
        step.awaitTasks();
    }

    private final class Step {
        final AtomicInteger startedCount = new AtomicInteger();
        private final AtomicInteger endedCount = new AtomicInteger();
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
        private final int taskCount;
        private final Task task;
        private volatile @Nullable Throwable failure;

        Step(int taskCount, Task task) {
            this.taskCount = taskCount;
            this.task = task;
        }

        void queueWorker(int worker) {
            pool.execute(() -> {
                long startNs = nanoClock.getAsLong();
                while (tryRunTask(worker)) {
                    if (nanoClock.getAsLong() - startNs > TIME_SLICE_NS) {
                        queueWorker(worker);
                        return;
                    }
                }
            });
        }

        boolean tryRunTask(int worker) {
            int index = startedCount.getAndIncrement();
            if (index >= taskCount) {
                return false;
            }
            try {
                if (failure == null) {
                    task.run(worker, index);
                }
            } catch (RuntimeException | Error e) {
                failure = e;
            }
            if (endedCount.incrementAndGet() == taskCount) {
                completion.complete(true);
            }
            return true;
        }

        void awaitTasks() {
            completion.join();
            if (failure != null) {
                Throwables.throwIfUnchecked(failure);
            }
        }
    }
}

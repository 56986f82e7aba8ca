package com.dellwyn.skyline.server.model;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * Shares the engine's tasks with the idle threads of a pool. The caller runs tasks too, so a busy pool cannot block it.
 * Other threads take one task at a time and then queue again, so that they delay no zone's tick by more than one task.
 */
public final class PoolParallelism implements Parallelism {
    /** The tests set the property, so that a simulation's seed gives the same run on every machine. */
    private static final int MAX_ASSISTANT_COUNT = Integer.getInteger(
            "skyline.poolAssistants", Math.min(11, Runtime.getRuntime().availableProcessors() - 1));

    private final Executor pool;

    public PoolParallelism(Executor pool) {
        this.pool = pool;
    }

    @Override
    public void runAll(int taskCount, IntConsumer task) {
        if (taskCount <= 1) {
            NONE.runAll(taskCount, task);
            return;
        }
        Job job = new Job(taskCount, task);
        for (int count = Math.min(MAX_ASSISTANT_COUNT, taskCount - 1); count > 0; count--) {
            pool.execute(job::assistOnce);
        }
        while (job.runNextTask()) {
            Thread.onSpinWait();
        }
        job.completion.join();
    }

    private final class Job {
        final CompletableFuture<Boolean> completion = new CompletableFuture<>();
        private final int taskCount;
        private final IntConsumer task;
        private final AtomicInteger startedCount = new AtomicInteger();
        private final AtomicInteger endedCount = new AtomicInteger();

        Job(int taskCount, IntConsumer task) {
            this.taskCount = taskCount;
            this.task = task;
        }

        void assistOnce() {
            if (runNextTask()) {
                pool.execute(this::assistOnce);
            }
        }

        boolean runNextTask() {
            int index = startedCount.getAndIncrement();
            if (index >= taskCount) {
                return false;
            }
            try {
                task.accept(index);
            } catch (RuntimeException | Error e) {
                completion.completeExceptionally(e);
            }
            if (endedCount.incrementAndGet() == taskCount) {
                completion.complete(true);
            }
            return true;
        }
    }
}

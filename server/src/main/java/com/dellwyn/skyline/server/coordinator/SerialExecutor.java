package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.server.runtime.TaskGuard;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs tasks on a pool in order, one at a time. It returns its thread to the pool after the tasks that were queued when
 * it got the thread. Otherwise as many lagging zones as the pool has threads would starve all others without bound.
 */
final class SerialExecutor implements Executor {
    private final Executor pool;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinishedCount = new AtomicInteger();

    SerialExecutor(Executor pool) {
        this.pool = pool;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (unfinishedCount.getAndIncrement() == 0) {
            pool.execute(this::runQueuedTasks);
        }
    }

    private void runQueuedTasks() {
        int taskCount = unfinishedCount.get();
        for (int index = 0; index < taskCount; index++) {
            TaskGuard.runLogged(tasks.remove());
        }
        if (unfinishedCount.addAndGet(-taskCount) > 0) {
            pool.execute(this::runQueuedTasks);
        }
    }
}

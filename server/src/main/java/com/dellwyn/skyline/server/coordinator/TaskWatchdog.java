package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures for how long one zone's current task has run, and aborts it. Java cannot stop a thread, so an aborted task ends at the next
 * task of its {@link Parallelism}, into which the engine divides every step. See journal/stuck-zones.md. Thread-safe.
 */
final class TaskWatchdog {
    private static final class RunningTask {
        final Thread thread = Thread.currentThread();
        volatile Duration age = Duration.ZERO;
    }

    /** By worker, the thread that runs a task of a step. */
    private final AtomicReferenceArray<@Nullable Thread> workerThreads =
            new AtomicReferenceArray<>(Parallelism.MAX_WORKER_COUNT);

    private volatile @Nullable RunningTask runningTask;
    private volatile boolean isAborted;

    /** Calls must not overlap. */
    void runTask(Runnable task) {
        runningTask = new RunningTask();
        try {
            task.run();
        } finally {
            runningTask = null;
        }
    }

    /** Returns {@code parallelism} with steps and tasks that throw a CancellationException after {@link #abortTasks}. */
    Parallelism guardSteps(Parallelism parallelism) {
        return (taskCount, workerLimit, task) -> {
            requireNotAborted();
            parallelism.runTasks(taskCount, workerLimit, (worker, index) -> {
                requireNotAborted();
                workerThreads.setRelease(worker, Thread.currentThread());
                try {
                    task.run(worker, index);
                } finally {
                    workerThreads.setRelease(worker, null);
                }
            });
        };
    }

    /** One timer calls this after each {@code interval}. Unlike a clock, that does not count a pause of the process. */
    void addAge(Duration interval) {
        RunningTask task = runningTask;
        if (task != null) {
            task.age = task.age.plus(interval);
        }
    }

    /** Returns the age of the current task, which is 0 if there is none. */
    Duration getAge() {
        RunningTask task = runningTask;
        return task == null ? Duration.ZERO : task.age;
    }

    void abortTasks() {
        isAborted = true;
    }

    /** Returns an exception for the log, which has a suppressed one with the stack of the current task's thread and of each worker. */
    TimeoutException captureStacks() {
        TimeoutException result = new TimeoutException("the task's threads follow");
        result.setStackTrace(new StackTraceElement[0]);
        Stream.concat(
                        Stream.ofNullable(runningTask).map(task -> task.thread),
                        IntStream.range(0, workerThreads.length()).mapToObj(workerThreads::get))
                .filter(Objects::nonNull)
                .distinct()
                .forEach(thread -> {
                    TimeoutException stack = new TimeoutException(thread.getName());
                    stack.setStackTrace(thread.getStackTrace());
                    result.addSuppressed(stack);
                });
        return result;
    }

    private void requireNotAborted() {
        if (isAborted) {
            throw new CancellationException("the zone's task exceeded its timeout");
        }
    }
}

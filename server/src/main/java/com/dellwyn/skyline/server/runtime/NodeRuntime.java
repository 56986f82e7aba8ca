package com.dellwyn.skyline.server.runtime;

import com.dellwyn.skyline.server.memory.HeapProbe;
import io.grpc.Deadline;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;

/**
 * The clocks, randomness and threads of one node. A component that takes all of them from here, calls peers over
 * injected channels and opens files under an injected path runs unchanged in the seeded simulation. Thread-safe.
 *
 * <p>Such a component may block without a timeout in any way, but waits with a timeout only through this interface. It
 * must not iterate over a hash table whose keys have identity hash codes, or over {@code Set.of} and {@code Map.of}.
 * Nor may it use {@code Executors.newSingleThreadExecutor}, which the JVM's cleaner thread shuts down.
 */
public interface NodeRuntime {
    long getMonotonicNs();

    default long getMonotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(getMonotonicNs());
    }

    Instant getWallTime();

    EpochClock getEpochClock();

    /** Returns the CPU time of the calling thread, which must come from {@link #createThreadFactory}. */
    long getThreadCpuNs();

    int getCoreCount();

    default CpuTimes readCpuTimes() {
        return CpuTimes.UNKNOWN;
    }

    /** Returns the time that the JIT compiler's threads have worked, added up. */
    default long getCompilationMs() {
        return 0;
    }

    default long getMaxHeapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    default HeapProbe createHeapProbe() {
        return HeapProbe.NONE;
    }

    /** Returns the schedule of the node's cluster, which changes as the cluster grows. */
    default TickSchedule getTickSchedule() {
        return TickSchedule.selectSchedule(1, 1);
    }

    default VersionRange getVersionRange() {
        return VersionRange.BUILD;
    }

    /** Returns a fast generator for the calling thread. */
    RandomGenerator getRandom();

    /** Returns a random number that no other process draws, even one restored from the same machine image. */
    long createUniqueId();

    /** Returns a factory of daemon threads. {@code priority} is that of {@link Thread#setPriority}. */
    ThreadFactory createThreadFactory(String threadName, int priority);

    /** Returns a factory of cheap threads for tasks that mostly block. */
    ThreadFactory getVirtualThreadFactory();

    default void startVirtualThread(Runnable task) {
        getVirtualThreadFactory().newThread(task).start();
    }

    /**
     * Returns an executor with {@code threadCount} started threads, which discards delayed and new tasks after its
     * shutdown. Schedule on it through {@link TaskGuard}.
     */
    ScheduledExecutorService createScheduler(int threadCount, ThreadFactory threads);

    default ScheduledExecutorService createScheduler(String threadName) {
        return createScheduler(1, createThreadFactory(threadName, Thread.NORM_PRIORITY));
    }

    default ScheduledExecutorService createUrgentScheduler(String threadName) {
        return createScheduler(1, createThreadFactory(threadName, Thread.MAX_PRIORITY));
    }

    /** See {@link java.util.concurrent.locks.LockSupport#parkNanos}. */
    void parkThread(long durationNs);

    void sleepFor(Duration duration) throws InterruptedException;

    /** See {@link CompletableFuture#get(long, TimeUnit)}. */
    <T> T awaitResult(CompletableFuture<T> future, Duration timeout)
            throws ExecutionException, InterruptedException, TimeoutException;

    /** See {@link CompletableFuture#completeOnTimeout}. */
    <T> CompletableFuture<T> completeOnTimeout(CompletableFuture<T> future, T value, Duration timeout);

    /** Returns a future that completes after {@code delay}. Its dependent stages must not block. */
    default CompletableFuture<?> startTimer(Duration delay) {
        return completeOnTimeout(new CompletableFuture<>(), true, delay);
    }

    /** See {@link CompletableFuture#orTimeout}. */
    default void failOnTimeout(CompletableFuture<?> future, Duration timeout) {
        CompletableFuture<?> timer = startTimer(timeout);
        var _ = timer.thenRun(() -> future.completeExceptionally(new TimeoutException()));
        var _ = future.whenComplete((_, _) -> timer.cancel(false));
    }

    /** Returns the deadline of a gRPC call that starts now. */
    Deadline createDeadline(Duration timeout);
}

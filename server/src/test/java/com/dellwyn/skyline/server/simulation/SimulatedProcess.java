package com.dellwyn.skyline.server.simulation;

import com.dellwyn.skyline.server.runtime.EpochClock;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One run of a node. Its threads are virtual threads whose scheduler is the {@link Simulation}: each runs until it
 * blocks, and resumes after a random delay. A killed process's threads are never resumed.
 */
public final class SimulatedProcess implements NodeRuntime {
    static final String THREAD_PREFIX = "simulated-";

    private static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00Z");
    private static final long MAX_CLOCK_SKEW_NS = 3_000_000;

    private final Simulation simulation;
    private final int nodeId;
    private final SimulatedCpu cpu;
    private final long monotonicOffsetNs;
    private long clockSkewNs;
    private final Supplier<EpochClock> epochClock =
            Suppliers.memoize(() -> new EpochClock(this::getMonotonicNs, getWallTime()));
    private final Queue<Runnable> deferredActions = new ArrayDeque<>();
    private final ThreadFactory virtualThreads;
    private final Deadline.Ticker ticker = new Deadline.Ticker() {
        @Override
        public long nanoTime() {
            return getMonotonicNs();
        }
    };

    private long maxWakeDelayNs = 100_000;
    private long cpuClockNs;

    /** The part of the running thread's cost that {@link #getThreadCpuNs} has not reported. */
    private long unreportedCostNs;

    VersionRange versionRange = VersionRange.BUILD;

    private boolean alive = true;
    private boolean paused;

    private long maxHeapBytes = Runtime.getRuntime().maxMemory();

    public SimulatedProcess(Simulation simulation, int nodeId) {
        this.simulation = simulation;
        this.nodeId = nodeId;
        cpu = new SimulatedCpu(simulation);
        monotonicOffsetNs = simulation.getRandom().nextLong(1L << 40, 1L << 50);
        clockSkewNs = simulation.getRandom().nextLong(MAX_CLOCK_SKEW_NS);
        virtualThreads = createThreadFactory("task", Thread.NORM_PRIORITY);
    }

    public Simulation getSimulation() {
        return simulation;
    }

    @Override
    public VersionRange getVersionRange() {
        return versionRange;
    }

    public void shiftWallClock(Duration offset) {
        clockSkewNs += offset.toNanos();
    }

    public int getNodeId() {
        return nodeId;
    }

    public SimulatedCpu getCpu() {
        return cpu;
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isPaused() {
        return paused;
    }

    public boolean isRunningAtFullSpeed() {
        return alive && !paused && !cpu.isSlowedDown();
    }

    public void kill() {
        alive = false;
        deferredActions.clear();
    }

    public void setPaused(boolean paused) {
        this.paused = paused;
        while (!this.paused && !deferredActions.isEmpty()) {
            deferredActions.remove().run();
        }
    }

    /** Sets how long a runnable thread may wait for a core. */
    public void setMaxWakeDelay(Duration delay) {
        maxWakeDelayNs = delay.toNanos();
    }

    /** Runs {@code action}, which must not block, now, at the end of a pause, or never if the process is killed. */
    public void runAction(Runnable action) {
        if (alive && paused) {
            deferredActions.add(action);
        } else if (alive) {
            action.run();
        }
    }

    /** Calls {@link #runAction} after {@code delayNs}. */
    @CanIgnoreReturnValue
    public Simulation.Event schedule(long delayNs, Runnable action) {
        return simulation.schedule(delayNs, () -> runAction(action));
    }

    @Override
    public long getMonotonicNs() {
        return simulation.getTimeNs() + monotonicOffsetNs;
    }

    @Override
    public Instant getWallTime() {
        return START_TIME.plusNanos(simulation.getTimeNs() + clockSkewNs);
    }

    @Override
    public EpochClock getEpochClock() {
        return epochClock.get();
    }

    /** A run takes effect in one instant, so each reading reports half of its remaining cost. */
    @Override
    public long getThreadCpuNs() {
        unreportedCostNs /= 2;
        cpuClockNs += unreportedCostNs;
        return cpuClockNs;
    }

    public void setMaxHeapBytes(long byteCount) {
        maxHeapBytes = byteCount;
    }

    @Override
    public long getMaxHeapBytes() {
        return maxHeapBytes;
    }

    @Override
    public int getCoreCount() {
        return cpu.getCoreCount();
    }

    @Override
    public RandomGenerator getRandom() {
        return simulation.getRandom();
    }

    @Override
    public long createUniqueId() {
        return simulation.getRandom().nextLong();
    }

    @Override
    public ThreadFactory createThreadFactory(String threadName, int priority) {

        long meanRunNs = SimulatedCpu.getMeanRunNs(threadName);
        return task -> {
            // A generator per thread, because an executor interrupts its threads in the order of their identity hashes.
            RandomGenerator delays = new SplittableRandom(getRandom().nextLong());
            Thread thread = ThreadDriver.createThread(
                    continuation -> schedule(
                            delays.nextLong(maxWakeDelayNs),
                            () -> runOnCpu(cpu.drawCostNs(delays, meanRunNs), priority, continuation)),
                    task);
            thread.setName(THREAD_PREFIX + nodeId + "-" + threadName);
            thread.setUncaughtExceptionHandler(
                    (_, failure) -> simulation.reportViolation(thread.getName() + " ended with " + failure, failure));
            return thread;
        };
    }

    @Override
    public ThreadFactory getVirtualThreadFactory() {
        return virtualThreads;
    }

    @Override
    public ScheduledExecutorService createScheduler(int threadCount, ThreadFactory threads) {
        return new SimulatedScheduler(this, threadCount, threads);
    }

    @Override
    public void parkThread(long durationNs) {
        if (durationNs > 0) {
            Thread thread = requireSimulatedThread();
            Simulation.Event timer = schedule(durationNs, () -> LockSupport.unpark(thread));
            LockSupport.park();
            timer.cancel();
        }
    }

    @Override
    public void sleepFor(Duration duration) throws InterruptedException {
        long endNs = getMonotonicNs() + duration.toNanos();
        while (getMonotonicNs() < endNs) {
            parkThread(endNs - getMonotonicNs());
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }

    @Override
    public <T> T awaitResult(CompletableFuture<T> future, Duration timeout)
            throws ExecutionException, InterruptedException, TimeoutException {
        if (!future.isDone()) {
            requireSimulatedThread();
            if (!completeOnTimeout(future.handle((_, _) -> true), false, timeout)
                    .get()) {
                throw new TimeoutException();
            }
        }
        return future.get();
    }

    @Override
    public <T> CompletableFuture<T> completeOnTimeout(CompletableFuture<T> future, T value, Duration timeout) {
        Simulation.Event timer = schedule(timeout.toNanos(), () -> future.complete(value));
        var unused = future.whenComplete((_, _) -> timer.cancel());
        return future;
    }

    @Override
    public Deadline createDeadline(Duration timeout) {
        return Deadline.after(timeout.toNanos(), TimeUnit.NANOSECONDS, ticker);
    }

    private void runOnCpu(long costNs, int priority, Runnable continuation) {
        if (costNs == 0) {
            continuation.run();
        } else {
            cpu.scheduleRun(
                    costNs,
                    priority,
                    () -> runAction(() -> {
                        unreportedCostNs = costNs;
                        continuation.run();
                    }));
        }
    }

    @CanIgnoreReturnValue
    private static Thread requireSimulatedThread() {
        if (!Thread.currentThread().isVirtual()) {
            throw new AssertionError("a network callback or timer blocks");
        }
        return Thread.currentThread();
    }
}

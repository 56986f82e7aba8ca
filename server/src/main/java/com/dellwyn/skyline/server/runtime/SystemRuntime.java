package com.dellwyn.skyline.server.runtime;

import com.dellwyn.skyline.server.memory.HeapProbe;
import com.dellwyn.skyline.server.memory.JvmHeapProbe;
import com.google.common.base.Suppliers;
import io.grpc.Deadline;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The clocks, randomness and threads of the JVM. */
public final class SystemRuntime implements NodeRuntime {
    public static final NodeRuntime INSTANCE = new SystemRuntime(() -> TickSchedule.selectSchedule(1, 1));

    private final EpochClock epochClock = new EpochClock(System::nanoTime, Instant.now());
    private final SecureRandom uniqueIds = new SecureRandom();
    private final ThreadFactory virtualThreads = Thread.ofVirtual().factory();

    /** Lazy, because loading the management classes delays a start. */
    private final Supplier<ThreadMXBean> threadMeter = Suppliers.memoize(ManagementFactory::getThreadMXBean);

    private final Supplier<TickSchedule> schedules;

    public SystemRuntime(Supplier<TickSchedule> schedules) {
        this.schedules = schedules;
    }

    @Override
    public TickSchedule getTickSchedule() {
        return schedules.get();
    }

    @Override
    public long getMonotonicNs() {
        return System.nanoTime();
    }

    @Override
    public Instant getWallTime() {
        return Instant.now();
    }

    @Override
    public EpochClock getEpochClock() {
        return epochClock;
    }

    @Override
    public long getThreadCpuNs() {
        return threadMeter.get().getCurrentThreadCpuTime();
    }

    @Override
    public int getCoreCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public CpuTimes readCpuTimes() {
        return CpuTimes.readTimes();
    }

    @Override
    public long getCompilationMs() {
        return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
    }

    @Override
    public HeapProbe createHeapProbe() {
        return new JvmHeapProbe(this::getMonotonicNs);
    }

    @Override
    public RandomGenerator getRandom() {
        return ThreadLocalRandom.current();
    }

    @Override
    public long createUniqueId() {
        return uniqueIds.nextLong();
    }

    @Override
    public ThreadFactory createThreadFactory(String threadName, int priority) {
        return Thread.ofPlatform().name(threadName).daemon().priority(priority).factory();
    }

    @Override
    public ThreadFactory getVirtualThreadFactory() {
        return virtualThreads;
    }

    @Override
    public ScheduledExecutorService createScheduler(int threadCount, ThreadFactory threads) {
        ScheduledThreadPoolExecutor executor =
                new ScheduledThreadPoolExecutor(threadCount, threads, new ThreadPoolExecutor.DiscardPolicy());
        executor.setRemoveOnCancelPolicy(true);
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
        executor.prestartAllCoreThreads();
        return executor;
    }

    @Override
    public void parkThread(long durationNs) {
        LockSupport.parkNanos(durationNs);
    }

    @Override
    public void sleepFor(Duration duration) throws InterruptedException {
        Thread.sleep(duration);
    }

    @Override
    public <T> T awaitResult(CompletableFuture<T> future, Duration timeout)
            throws ExecutionException, InterruptedException, TimeoutException {
        return future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public <T> CompletableFuture<T> completeOnTimeout(CompletableFuture<T> future, T value, Duration timeout) {
        return future.completeOnTimeout(value, timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public Deadline createDeadline(Duration timeout) {
        return Deadline.after(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }
}

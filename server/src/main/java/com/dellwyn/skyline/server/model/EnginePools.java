package com.dellwyn.skyline.server.model;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The threads that run a node's engines, in one pool per urgency. Loading a zone takes tasks of seconds. In a shared
 * pool they would hold every thread, and a partition that waits for one delays the cuts of all zones in the cluster.
 * With separate pools the operating system preempts them, by priority. See journal/rebalancing.md.
 */
public final class EnginePools implements AutoCloseable {
    /** The Java priority of the threads that load zones or warm up the engines. */
    public static final int LOADING_PRIORITY = 4;

    private final NodeRuntime runtime;
    private final int threadCount;
    private final ScheduledExecutorService partitionPool;
    private final ExecutorService zonePool;
    private final ExecutorService loadingPool;
    private final ExecutorService coldStartPool;

    /** Starts all threads: one that a loading thread started could not raise its inherited priority without privilege. */
    public EnginePools(NodeRuntime runtime, int threadCount) {
        this.runtime = runtime;
        this.threadCount = threadCount;
        partitionPool = runtime.createScheduler(threadCount, createFactory("engine-partition-", Thread.NORM_PRIORITY));
        zonePool = createPool("engine-zone-", Thread.NORM_PRIORITY);
        loadingPool = createPool("engine-loading-", LOADING_PRIORITY);
        coldStartPool = createPool("engine-cold-", Thread.MAX_PRIORITY);
    }

    public ScheduledExecutorService getPartitionPool() {
        return partitionPool;
    }

    public Executor getZonePool() {
        return zonePool;
    }

    public Executor getLoadingPool() {
        return loadingPool;
    }

    public Executor getColdStartPool() {
        return coldStartPool;
    }

    @Override
    public void close() {
        List.of(partitionPool, zonePool, loadingPool, coldStartPool).forEach(ExecutorService::shutdownNow);
    }

    /** Drops the tasks that arrive after the shutdown, from zones that are still running. */
    private ExecutorService createPool(String namePrefix, int priority) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                createFactory(namePrefix, priority),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.prestartAllCoreThreads();
        return pool;
    }

    private ThreadFactory createFactory(String namePrefix, int priority) {
        AtomicInteger nextIndex = new AtomicInteger();
        return task -> runtime.createThreadFactory(namePrefix + nextIndex.getAndIncrement(), priority)
                .newThread(task);
    }
}

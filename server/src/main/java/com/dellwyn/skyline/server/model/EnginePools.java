package com.dellwyn.skyline.server.model;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that run a node's engines, in one pool per urgency. Loading a zone takes tasks of seconds. In a shared
 * pool they would hold every thread, and a partition that waits for one delays the cuts of all zones in the cluster.
 * With separate pools the operating system preempts them, by priority. See journal/rebalancing.md.
 */
public final class EnginePools implements AutoCloseable {
    /** The Java priority of the threads that load zones or warm up the engines. */
    public static final int LOADING_PRIORITY = 4;

    private static final int THREAD_COUNT = Math.min(Runtime.getRuntime().availableProcessors(), 16);

    private final ScheduledThreadPoolExecutor partitionPool =
            new ScheduledThreadPoolExecutor(THREAD_COUNT, createFactory("engine-partition-", Thread.NORM_PRIORITY));
    private final ThreadPoolExecutor zonePool = createPool("engine-zone-", Thread.NORM_PRIORITY);
    private final ThreadPoolExecutor loadingPool = createPool("engine-loading-", LOADING_PRIORITY);
    private final List<ThreadPoolExecutor> pools = List.of(partitionPool, zonePool, loadingPool);

    /** Starts all threads: one that a loading thread started could not raise its inherited priority without privilege. */
    public void startThreads() {
        pools.forEach(ThreadPoolExecutor::prestartAllCoreThreads);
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

    @Override
    public void close() {
        pools.forEach(ThreadPoolExecutor::shutdownNow);
    }

    /** Drops the tasks that arrive after the shutdown, from zones that are still running. */
    private static ThreadPoolExecutor createPool(String namePrefix, int priority) {
        return new ThreadPoolExecutor(
                THREAD_COUNT,
                THREAD_COUNT,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                createFactory(namePrefix, priority),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    private static ThreadFactory createFactory(String namePrefix, int priority) {
        return Thread.ofPlatform()
                .name(namePrefix, 0)
                .daemon()
                .priority(priority)
                .factory();
    }
}

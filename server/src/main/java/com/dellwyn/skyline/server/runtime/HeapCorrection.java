package com.dellwyn.skyline.server.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Adds to a node's count of its heap what a recent full collection has found beyond it, such as requests in progress and the
 * unusable ends of regions. A node has such collections only when its heap is nearly exhausted. The result may include memory
 * that was just released, so it may stop new work, but must not end any. Thread-safe.
 */
public final class HeapCorrection {
    private static final long VALIDITY_NS = TimeUnit.SECONDS.toNanos(30);

    private final NodeRuntime runtime;
    private long collectionCount;
    private long uncountedBytes;
    private long deadlineNs;
    private long lastCallNs;

    public HeapCorrection(NodeRuntime runtime) {
        this.runtime = runtime;
        lastCallNs = runtime.getMonotonicNs();
    }

    /** Call it several times a second, because it compares {@code countedBytes} with the collection that it first sees. */
    public synchronized long computeUncountedBytes(long countedBytes) {
        long nowNs = runtime.getMonotonicNs();
        long newCount = runtime.getFullCollectionCount();
        if (newCount != collectionCount && nowNs - lastCallNs < VALIDITY_NS) {
            uncountedBytes = Math.max(0, runtime.getSurvivingHeapBytes() - countedBytes);
            deadlineNs = nowNs + VALIDITY_NS;
        }
        collectionCount = newCount;
        lastCallNs = nowNs;
        return nowNs - deadlineNs < 0 ? uncountedBytes : 0;
    }
}

package com.dellwyn.skyline.server.memory;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The part of a {@link HeapLedger} that sums the engines of the partitions. A replica without an engine counts with the size of a
 * new one, so that no zone takes the memory of the engines that its own subscription starts. Thread-safe.
 */
final class EngineMemory {
    /** The store of an engine, and one pruner without certificates. */
    private static final double MIN_BYTES_PER_ROW_BYTE = 2;

    /** The copy of the trucks from which a new engine fills its store. */
    private static final double BUILD_BYTES_PER_ROW_BYTE = 1.5;

    /** The arrays of an engine exist twice while they grow or are compacted. */
    private static final double COPY_SHARE_OF_LARGEST_ENGINE = 0.7;

    /** The entries that wait for all engines. */
    final AtomicLong queuedBytes = new AtomicLong();

    /** Guarded by this, like the sizes of its elements. */
    final Set<EngineAccount> accounts = new HashSet<>();

    private final HeapProbe probe;
    private Map<Integer, Long> rowBytesByPartition = Map.of();
    private long usedBytes;
    private long buildBytes;
    private long missingBytes;
    private long largestBytes;
    private volatile long allocatedBytes;
    private volatile long reservedBytes;

    EngineMemory(HeapProbe probe) {
        this.probe = probe;
    }

    /** Returns what the running engines hold or are allocating. */
    long getAllocatedBytes() {
        return allocatedBytes + queuedBytes.get();
    }

    /** Returns what is set aside beyond {@link #getAllocatedBytes}, for missing engines and for copies of arrays. */
    long getReservedBytes() {
        return reservedBytes;
    }

    synchronized void setRowBytes(Map<Integer, Long> byteCountsByPartition) {
        rowBytesByPartition = byteCountsByPartition;
        updateSums();
    }

    synchronized long estimateEngineBytes(int partition) {
        return (long) (MIN_BYTES_PER_ROW_BYTE * rowBytesByPartition.getOrDefault(partition, 0L));
    }

    synchronized long estimateBuildBytes(int partition) {
        return (long) (BUILD_BYTES_PER_ROW_BYTE * rowBytesByPartition.getOrDefault(partition, 0L));
    }

    /** Every engine calls this at every tick, so it visits the other accounts only if the largest shrinks. */
    synchronized void resizeAccount(EngineAccount account, long newUsedBytes, long newBuildBytes) {
        long oldUsedBytes = account.usedBytes;
        long oldBuildBytes = account.buildBytes;
        account.usedBytes = newUsedBytes;
        account.buildBytes = newBuildBytes;
        if (!accounts.contains(account)) {
            return;
        }
        if (newUsedBytes < oldUsedBytes && oldUsedBytes == largestBytes) {
            updateSums();
            return;
        }
        usedBytes += addPadding(newUsedBytes) - addPadding(oldUsedBytes);
        buildBytes += newBuildBytes - oldBuildBytes;
        largestBytes = Math.max(largestBytes, newUsedBytes);
        publishSums();
    }

    synchronized void updateSums() {
        Map<Integer, Long> missingEngines = new HashMap<>(rowBytesByPartition);
        usedBytes = 0;
        buildBytes = 0;
        largestBytes = 0;
        for (EngineAccount account : accounts) {
            missingEngines.remove(account.partition);
            usedBytes += addPadding(account.usedBytes);
            buildBytes += account.buildBytes;
            largestBytes = Math.max(largestBytes, account.usedBytes);
        }
        missingBytes = 0;
        for (int partition : missingEngines.keySet()) {
            missingBytes += estimateEngineBytes(partition);
            largestBytes = Math.max(largestBytes, estimateEngineBytes(partition));
        }
        publishSums();
    }

    private long addPadding(long byteCount) {
        return byteCount + probe.estimatePaddingBytes(byteCount);
    }

    private void publishSums() {
        allocatedBytes = usedBytes + buildBytes;
        reservedBytes = missingBytes + Math.max(0, (long) (COPY_SHARE_OF_LARGEST_ENGINE * largestBytes) - buildBytes);
    }
}

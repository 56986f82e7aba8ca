package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.server.proto.ReplicaMemory;

/**
 * The shares of a node's heap that the rows of its replicas may take. Leaders and snapshots copy the rows, so the peak is
 * about three times as much. See journal/memory-admission.md.
 */
public final class RowLimits {
    /** Above this share, new trucks are refused. */
    public static final double NEW_TRUCK_HEAP_SHARE = 0.2;

    /** Above this share, every update that would enlarge its row is refused. */
    public static final double GROWTH_HEAP_SHARE = 0.25;

    /** Above this share, no handoff adds trucks. It must not make a node refuse new trucks. */
    private static final double HANDOFF_HEAP_SHARE = 0.95 * NEW_TRUCK_HEAP_SHARE;

    private RowLimits() {}

    public static boolean refusesHandoffs(long rowBytes, long heapBytes) {
        return rowBytes > HANDOFF_HEAP_SHARE * heapBytes;
    }

    public static boolean refusesNewTrucks(ReplicaMemory memory) {
        return sumRowBytes(memory) > NEW_TRUCK_HEAP_SHARE * memory.getHeapBytes();
    }

    public static boolean refusesGrowth(ReplicaMemory memory) {
        return refusesGrowth(sumRowBytes(memory), memory.getHeapBytes());
    }

    public static boolean refusesGrowth(long rowBytes, long heapBytes) {
        return rowBytes > GROWTH_HEAP_SHARE * heapBytes;
    }

    public static long sumRowBytes(ReplicaMemory memory) {
        return memory.getRowBytesMap().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }
}

package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.server.proto.ReplicaMemory;

/**
 * The shares of a node's heap that the rows of its replicas may take, alone and with their candidate
 * engines. See journal/memory-admission.md.
 */
public final class RowLimits {
    /** Above this share, new trucks are refused. */
    public static final double NEW_TRUCK_HEAP_SHARE = 0.2;

    /** Above this share, every update that would enlarge its row is refused. */
    public static final double GROWTH_HEAP_SHARE = 0.25;

    /** Above this share, no handoff adds trucks. It must not make a node refuse new trucks. */
    private static final double HANDOFF_HEAP_SHARE = 0.95 * NEW_TRUCK_HEAP_SHARE;

    /** The three limits for rows and candidates together are this multiple of those for rows. */
    private static final int LEADER_LIMIT_FACTOR = 3;

    private static final int CANDIDATE_BYTES_PER_ROW_BYTE = 2;
    private static final int CANDIDATE_BYTES_PER_TRUCK = 300;

    /** Left for zones and for the pruners of selectors. Both adapt to less, so a failover may use it. */
    private static final int QUERY_BYTES_PER_LED_TRUCK = 500;

    private RowLimits() {}

    /** The engine's copy of the trucks, its index and its certificates take 640 bytes per truck with 1 fix, and 1,560 with 32. */
    public static long estimateCandidateBytes(long rowBytes, int truckCount) {
        return CANDIDATE_BYTES_PER_ROW_BYTE * rowBytes + (long) CANDIDATE_BYTES_PER_TRUCK * truckCount;
    }

    /** Returns what admission charges a leader in addition to the rows of its partition. */
    public static long computeLeaderBytes(long rowBytes, int truckCount) {
        return estimateCandidateBytes(rowBytes, truckCount) + (long) QUERY_BYTES_PER_LED_TRUCK * truckCount;
    }

    /** A follower may stream candidates too, and may have to lead after a failure. */
    public static long computeFollowerBytes(long rowBytes, int truckCount) {
        return Math.max(CANDIDATE_BYTES_PER_ROW_BYTE * rowBytes, computeLeaderBytes(rowBytes, truckCount) / 3);
    }

    /** Returns whether no handoff may add trucks to a leader whose rows and candidates take {@code totalBytes}. */
    public static boolean refusesCandidates(long totalBytes, long heapBytes) {
        return refusesHandoffs(totalBytes / LEADER_LIMIT_FACTOR, heapBytes);
    }

    public static boolean refusesHandoffs(long rowBytes, long heapBytes) {
        return rowBytes > HANDOFF_HEAP_SHARE * heapBytes;
    }

    public static boolean refusesNewTrucks(ReplicaMemory memory) {
        return computeChargedBytes(memory) > NEW_TRUCK_HEAP_SHARE * memory.getHeapBytes();
    }

    public static boolean refusesGrowth(ReplicaMemory memory) {
        return refusesGrowth(computeChargedBytes(memory), memory.getHeapBytes());
    }

    public static boolean refusesGrowth(long rowBytes, long heapBytes) {
        return rowBytes > GROWTH_HEAP_SHARE * heapBytes;
    }

    public static long sumRowBytes(ReplicaMemory memory) {
        return memory.getRowBytesMap().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Returns the bytes to compare with a limit for rows, so that the limit with candidates holds too. */
    private static long computeChargedBytes(ReplicaMemory memory) {
        long rowBytes = sumRowBytes(memory);
        return Math.max(rowBytes, (rowBytes + memory.getCandidateBytes()) / LEADER_LIMIT_FACTOR);
    }
}

package com.dellwyn.skyline.server.replication;

/**
 * Sizes of the stored state.
 *
 * @param segmentBytes the size past which the write-ahead log starts a new file
 * @param minSnapshotIntervalBytes the least amount of log that a group writes between two snapshots by size
 * @param maxSnapshotIntervalEntries a group also takes a snapshot at each multiple of this index
 * @param cacheBytes the size of the recent commands of all groups that stay on the heap
 */
public record StorageOptions(
        int segmentBytes, int minSnapshotIntervalBytes, int maxSnapshotIntervalEntries, int cacheBytes, Disk disk) {
    public static final StorageOptions DEFAULT = new StorageOptions(32 << 20, 4 << 20, 16_384, 4 << 20, Disk.SYSTEM);
}

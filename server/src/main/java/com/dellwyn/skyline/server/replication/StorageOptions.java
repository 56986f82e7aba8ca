package com.dellwyn.skyline.server.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Sizes of the stored state.
 *
 * @param segmentBytes the size past which the write-ahead log starts a new file
 * @param minSnapshotIntervalBytes the least amount of log that a group writes between two snapshots by size
 * @param maxSnapshotIntervalEntries a group also takes a snapshot at each multiple of this index
 * @param cacheBytes the size of the recent commands of all groups that stay on the heap
 * @param clusterId returns the id that the files name, or empty before the node has joined a cluster
 */
public record StorageOptions(
        int segmentBytes,
        int minSnapshotIntervalBytes,
        int maxSnapshotIntervalEntries,
        int cacheBytes,
        Disk disk,
        Supplier<String> clusterId) {
    public static final StorageOptions DEFAULT = new StorageOptions(32 << 20, 4 << 20, 16_384, 4 << 20, Disk.SYSTEM);

    /** Creates the options of a host outside any cluster. */
    public StorageOptions(
            int segmentBytes, int minSnapshotIntervalBytes, int maxSnapshotIntervalEntries, int cacheBytes, Disk disk) {
        this(segmentBytes, minSnapshotIntervalBytes, maxSnapshotIntervalEntries, cacheBytes, disk, () -> "");
    }

    public StorageOptions withClusterId(Supplier<String> source) {
        return new StorageOptions(
                segmentBytes, minSnapshotIntervalBytes, maxSnapshotIntervalEntries, cacheBytes, disk, source);
    }

    /** Refuses a file that names another cluster. See ClusterLabels for those that name none. */
    public void checkClusterIds(Map<Path, String> clusterIdsByFile) throws IOException {
        for (Map.Entry<Path, String> file : clusterIdsByFile.entrySet()) {
            if (!file.getValue().isEmpty() && !file.getValue().equals(clusterId.get())) {
                throw new IOException("%s belongs to cluster id '%s', but data_dir to '%s'. Move that file away"
                        .formatted(file.getKey(), file.getValue(), clusterId.get()));
            }
        }
    }
}

package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.replication.log.SegmentMigration;
import com.dellwyn.skyline.server.replication.snapshot.SnapshotFiles;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Writes the cluster id into the log segments and snapshots of versions 0.1.0 and 0.2.0, once per data directory. A file
 * without an id that appears later can only have been copied there, and is refused.
 */
final class ClusterLabels {
    private static final String MARKER_NAME = "labelled";

    private ClusterLabels() {}

    /** Call it after the recovery of the log. {@code clusterId} is empty outside a cluster. A crash repeats the rest. */
    static void labelFiles(Path directory, int nodeId, String clusterId, SnapshotFiles snapshots, Path logDirectory)
            throws IOException {
        Path marker = directory.resolve(MARKER_NAME);
        List<Path> segments = SegmentMigration.listUnlabelledFiles(logDirectory);
        Iterable<Path> unlabelledFiles = Iterables.concat(segments, snapshots.listUnlabelledFiles());
        if (clusterId.isEmpty() && !Iterables.isEmpty(unlabelledFiles)) {
            return;
        }
        if (Files.notExists(marker)) {
            snapshots.labelFiles(clusterId);
            for (Path segment : segments) {
                SegmentMigration.labelFile(segment, nodeId, clusterId);
            }
            AtomicFiles.replaceContent(marker, new byte[0]);
        } else if (!Iterables.isEmpty(unlabelledFiles)) {
            throw new IOException(
                    "%s names no cluster id, but every file of data_dir did. Move that file away. If it is certainly of cluster id '%s', delete %s instead"
                            .formatted(Iterables.get(unlabelledFiles, 0), clusterId, marker));
        }
    }
}

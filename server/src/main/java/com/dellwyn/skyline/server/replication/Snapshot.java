package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.proto.RaftSnapshotHeader;
import java.util.List;

/** The state of a group at one log position. */
record Snapshot(RaftSnapshotHeader header, List<byte[]> chunks) {
    long getSizeBytes() {
        return chunks.stream().mapToLong(chunk -> chunk.length).sum();
    }
}

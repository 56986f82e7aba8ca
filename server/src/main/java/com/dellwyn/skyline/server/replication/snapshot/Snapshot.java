package com.dellwyn.skyline.server.replication.snapshot;

import com.dellwyn.skyline.server.proto.RaftSnapshotHeader;
import java.util.List;

/** The state of a group at one log position. */
public record Snapshot(RaftSnapshotHeader header, List<byte[]> chunks) {
    public long getSizeBytes() {
        return chunks.stream().mapToLong(chunk -> chunk.length).sum();
    }
}

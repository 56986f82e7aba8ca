package com.dellwyn.skyline.server.replication;

import java.util.concurrent.atomic.AtomicLong;

/**
 * What the groups of a node share.
 *
 * @param proposedBytes the size of the commands that await their result
 */
record HostContext(
        int nodeId,
        StorageOptions options,
        EventLoop loop,
        LogStore logs,
        SnapshotStore snapshots,
        PeerClient peers,
        PeerTimeouts timeouts,
        ReplicationMetrics metrics,
        RejoinSettings rejoin,
        AtomicLong proposedBytes) {
    WriteAheadLog getWriteAheadLog() {
        return logs.getWriteAheadLog();
    }
}

package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.replication.EventLoop;
import com.dellwyn.skyline.server.replication.ReplicationMetrics;
import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.replication.log.LogStore;
import com.dellwyn.skyline.server.replication.log.WriteAheadLog;
import com.dellwyn.skyline.server.replication.snapshot.SnapshotStore;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the groups of a node share.
 *
 * @param proposedBytes the size of the commands that await their result
 */
record HostContext(
        int nodeId,
        NodeRuntime runtime,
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

package com.dellwyn.skyline.server.replication;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;

/**
 * What the groups of a node share.
 *
 * @param lostNodeIds the nodes that an operator has declared lost
 * @param lossAccepted whether an operator has accepted the loss of acknowledged writes
 * @param placement see {@link RaftHost#setPlacementHint}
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
        Set<Integer> lostNodeIds,
        AtomicBoolean lossAccepted,
        AtomicReference<IntFunction<List<Integer>>> placement,
        AtomicLong proposedBytes) {
    List<Integer> getPlacement(int groupId) {
        return requireNonNull(placement.get()).apply(groupId);
    }

    WriteAheadLog getWriteAheadLog() {
        return logs.getWriteAheadLog();
    }
}

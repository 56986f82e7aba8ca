package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.replication.snapshot.Snapshot;
import com.dellwyn.skyline.server.replication.snapshot.SnapshotFiles;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the snapshot with which a replica starts. A corrupt file is discarded with the log that follows it. A read error
 * may be transient, so it counts as corruption only if it repeats and another node has a copy of the group.
 * For the event loop only.
 */
final class SnapshotLoader {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotLoader.class);
    private static final int MIN_ATTEMPT_COUNT = 3;
    private static final long RETRY_DELAY_STEP_MS = 500;
    private static final long MAX_RETRY_DELAY_MS = 10_000;

    private final int groupId;
    private final List<Integer> initialNodeIds;
    private final HostContext host;
    private final CompletableFuture<Optional<Snapshot>> result = new CompletableFuture<>();
    private int attemptCount;
    private boolean hasOtherCopy;
    private volatile @Nullable String failure;

    SnapshotLoader(int groupId, List<Integer> initialNodeIds, HostContext host) {
        this.groupId = groupId;
        this.initialNodeIds = initialNodeIds;
        this.host = host;
    }

    /** The result is empty if the group has no snapshot, or it was discarded. */
    CompletableFuture<Optional<Snapshot>> loadSnapshot() {
        readSnapshot();
        return result;
    }

    /** Ends the attempts with an empty result, and discards nothing. */
    void close() {
        result.complete(Optional.empty());
    }

    /** Returns why the last attempt failed, or null after the final one. Thread-safe. */
    @Nullable
    String getFailure() {
        return result.isDone() ? null : failure;
    }

    void onMessage(RaftEnvelope envelope) {
        RaftEnvelope.RejoinStatus status = envelope.getRejoinStatus();
        hasOtherCopy |= status.getLast().getIndex() > 0 && !status.getDamaged() && !status.getBlank();
    }

    private void readSnapshot() {
        attemptCount++;
        var unused = host.snapshots().readSnapshot(groupId).whenComplete((snapshot, error) -> {
            if (error == null) {
                result.complete(snapshot);
            } else if (!result.isDone()) {
                onReadFailed(error);
            }
        });
    }

    private void onReadFailed(Throwable error) {
        boolean isReplaceable = error instanceof IOException && attemptCount >= MIN_ATTEMPT_COUNT && hasOtherCopy;
        if (error instanceof SnapshotFiles.CorruptFileException || isReplaceable) {
            LOG.warn("Group {} discards its snapshot, and must catch up from other replicas", groupId);
            host.logs().openGroup(groupId).getState().discardSnapshot();
            result.complete(Optional.empty());
            return;
        }
        failure = "the snapshot cannot be read: " + error;
        requestReports();
        host.loop().schedule(Math.min(attemptCount * RETRY_DELAY_STEP_MS, MAX_RETRY_DELAY_MS), this::readSnapshot);
    }

    private void requestReports() {
        RaftEnvelope request = RaftEnvelope.newBuilder()
                .setGroupId(groupId)
                .setRejoinNonce(host.runtime().createUniqueId())
                .build();
        List<Integer> placedNodeIds = host.rejoin().placement.apply(groupId);
        for (int nodeId : placedNodeIds.isEmpty() ? initialNodeIds : placedNodeIds) {
            if (nodeId != host.nodeId()) {
                host.peers().getStream(nodeId).enqueue(request);
            }
        }
    }
}

package com.dellwyn.skyline.server.replication.raft;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.proto.RaftPosition;
import com.dellwyn.skyline.server.proto.RaftSnapshotHeader;
import com.dellwyn.skyline.server.replication.Positions;
import com.dellwyn.skyline.server.replication.StateMachine;
import com.dellwyn.skyline.server.replication.log.GroupState;
import com.dellwyn.skyline.server.replication.snapshot.Snapshot;
import com.google.common.base.Throwables;
import io.microraft.RaftRole;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.report.RaftGroupMembers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes, serves and installs the snapshots of one group. MicroRaft sees only their positions, because its own snapshots
 * stay on the heap and are written on the group's thread.
 */
final class Snapshotter {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshotter.class);
    private static final long RETRY_DELAY_MS = 1_000;

    private final RaftGroup group;
    private final HostContext host;
    private final StateMachine<?> stateMachine;
    /** Spreads the snapshots of groups with equal load over time. */
    private final double intervalFactor;
    /** The snapshot that MicroRaft is about to ask for through {@link #installStagedSnapshot}. */
    private @Nullable Snapshot stagedSnapshot;

    private long snapshotBytes;
    /** The last index that MicroRaft's log no longer holds. */
    private long truncatedIndex;

    private boolean snapshotRequested;
    private volatile @Nullable String writeFailure;
    private long retryTimeMs;
    private @Nullable CompletableFuture<Snapshot> download;
    private int downloadNodeId;
    private volatile @Nullable String failure;

    Snapshotter(RaftGroup group, HostContext host, StateMachine<?> stateMachine, @Nullable Snapshot restoredSnapshot) {
        this.group = group;
        this.host = host;
        this.stateMachine = stateMachine;
        intervalFactor = host.runtime().getRandom().nextDouble(1, 1.5);
        stagedSnapshot = restoredSnapshot;
        // Replaces a corrupt file, which would otherwise be found again at the next start.
        snapshotRequested = group.getLog().getState().damaged;
    }

    /** Takes a snapshot if the log has outgrown the last one and no other group is writing one. */
    void onTick() {
        RaftState state = group.getState();
        GroupState stored = group.getLog().getState();
        long intervalBytes =
                (long) (Math.max(snapshotBytes, host.options().minSnapshotIntervalBytes()) * intervalFactor);
        boolean isDue = (stored.needsSnapshot || stored.getEntryBytes() >= intervalBytes)
                && state.lastApplied() > stored.getSnapshotPosition().getIndex();
        if ((isDue || (snapshotRequested && state.lastApplied() > 0))
                && host.snapshots().isIdle()
                && host.loop().getTimeMs() >= retryTimeMs) {
            takeSnapshot(state.lastApplied());
        }
    }

    /** MicroRaft takes a snapshot of its own at each multiple of the interval, unless one exists at that index. */
    void onApplied(long index) {
        if (index % host.options().maxSnapshotIntervalEntries() == 0) {
            takeSnapshot(index);
        }
    }

    /** Asks for a new snapshot soon, because stored data is missing or unreadable. */
    void requestSnapshot() {
        snapshotRequested = true;
    }

    /** While no snapshot can be stored, the file may end before the log begins, so a follower gets one from memory. */
    CompletableFuture<Snapshot> readSnapshot() {
        if (writeFailure != null && !group.isStopped()) {
            return host.snapshots()
                    .encodeSnapshot(
                            captureSnapshot(createHeader(group.getState().lastApplied())));
        }
        return host.snapshots()
                .readSnapshot(group.getId())
                .thenApply(Optional::orElseThrow)
                .whenComplete((snapshot, error) -> {
                    if (error != null) {
                        requestSnapshot();
                    }
                });
    }

    /** Starts to fetch, store and install the leader's snapshot, unless that is under way. */
    void downloadSnapshot(int leaderNodeId) {
        if (downloadNodeId != leaderNodeId) {
            cancelDownload();
        }
        if (download != null
                || host.loop().getTimeMs() < retryTimeMs
                || !host.peers().canDownloadSnapshot()) {
            return;
        }
        downloadNodeId = leaderNodeId;
        download = host.peers().downloadSnapshot(leaderNodeId, group.getId());
        var unused = download.thenCompose(this::preserveHistory)
                .thenCompose(snapshot -> {
                    CompletableFuture<Snapshot> stored = new CompletableFuture<>();
                    storeDownloadedSnapshot(snapshot, stored);
                    return stored;
                })
                .whenComplete((snapshot, error) -> {
                    download = null;
                    failure = null;
                    if (error == null && isInstallable(snapshot)) {
                        group.runStep(() -> installSnapshot(snapshot));
                    } else {
                        LOG.info(
                                "Group {} got no usable snapshot from node {}: {}",
                                group.getId(),
                                leaderNodeId,
                                error == null ? "it is outdated" : error.toString());
                        retryTimeMs = host.loop().getTimeMs() + RETRY_DELAY_MS;
                    }
                });
    }

    /** Returns why the leader's snapshot cannot be stored, or null. Thread-safe. */
    @Nullable
    String getFailure() {
        return failure;
    }

    /** Returns why the last snapshot of this replica was not stored, or null. Thread-safe. */
    @Nullable
    String getWriteFailure() {
        return writeFailure;
    }

    void cancelDownload() {
        if (download != null) {
            download.cancel(false);
        }
    }

    void installStagedSnapshot() {
        Snapshot snapshot = requireNonNull(stagedSnapshot);
        stagedSnapshot = null;
        snapshotBytes = snapshot.getSizeBytes();
        truncatedIndex = snapshot.header().getPosition().getIndex();
        stateMachine.installSnapshot(snapshot.chunks());
    }

    /** This log may be one of only two copies of an entry that it has acknowledged but not applied. */
    private CompletableFuture<Snapshot> preserveHistory(Snapshot snapshot) {
        long lastIndex = Math.min(
                group.getState().log().lastLogOrSnapshotIndex(),
                snapshot.header().getPosition().getIndex());
        return lastIndex <= group.getState().lastApplied()
                ? CompletableFuture.completedFuture(snapshot)
                : stateMachine
                        .preserveHistory(lastIndex)
                        .thenApply(_ -> snapshot)
                        .whenCompleteAsync((_, _) -> {}, host.loop()::tryExecute);
    }

    /** Retries by itself, because the replica is silent meanwhile, and so is offered no other snapshot. */
    private void storeDownloadedSnapshot(Snapshot snapshot, CompletableFuture<Snapshot> result) {
        if (!isInstallable(snapshot)) {
            result.completeExceptionally(new IllegalStateException("it is outdated"));
            return;
        }
        var unused = storeSnapshot(() -> snapshot).whenComplete((stored, error) -> {
            if (error == null) {
                result.complete(stored);
            } else {
                failure = "the leader's snapshot cannot be stored: " + error;
                host.loop().schedule(RETRY_DELAY_MS, () -> storeDownloadedSnapshot(snapshot, result));
            }
        });
    }

    private CompletableFuture<Snapshot> storeSnapshot(Supplier<Snapshot> encoder) {
        return host.snapshots().writeSnapshot(() -> {
            try {
                stateMachine.syncHistory();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return encoder.get();
        });
    }

    private boolean isInstallable(Snapshot snapshot) {
        RaftPosition position = snapshot.header().getPosition();
        RaftState state = group.getState();
        return !group.isStopped()
                && (state.role() == RaftRole.FOLLOWER || state.role() == RaftRole.LEARNER)
                && position.getIndex() > state.commitIndex()
                && !group.getNode().isSnapshotMatchingLog(position.getIndex(), position.getTerm());
    }

    private void installSnapshot(Snapshot snapshot) {
        RaftPosition position = snapshot.header().getPosition();
        if (position.getTerm() > group.getState().term()) {
            group.getNode().toFollower(position.getTerm());
        }
        stagedSnapshot = snapshot;
        group.getLog().getState().advanceSnapshot(position);
        group.getNode().installSnapshot(RaftModels.toSnapshotEntry(snapshot.header()));
        host.metrics().snapshotsInstalled().increment();
        LOG.info(
                "Group {} installed a snapshot of {} bytes at index {}",
                group.getId(),
                snapshotBytes,
                position.getIndex());
    }

    private RaftSnapshotHeader createHeader(long index) {
        RaftGroupMembers members = group.getState().committedGroupMembers();
        return RaftSnapshotHeader.newBuilder()
                .setClusterId(host.options().clusterId().get())
                .setGroupId(group.getId())
                .setPosition(Positions.of(group.getEntryTerm(index), index))
                .setMembers(RaftModels.toMembers(members.getMembers(), members.getVotingMembers()))
                .setMembersIndex(members.getLogIndex())
                .build();
    }

    private Supplier<Snapshot> captureSnapshot(RaftSnapshotHeader header) {
        Supplier<List<byte[]>> encoder = stateMachine.captureSnapshot();
        return () -> {
            List<byte[]> chunks = encoder.get();
            return new Snapshot(header.toBuilder().setChunkCount(chunks.size()).build(), chunks);
        };
    }

    private void takeSnapshot(long index) {
        snapshotRequested = false;
        RaftLog log = group.getState().log();
        RaftSnapshotHeader header = createHeader(index);
        Supplier<Snapshot> encoder = captureSnapshot(header);
        if (index > log.snapshotIndex()) {
            int retainedEntryCount = RaftLog.getMaxLogEntryCountToKeepAfterSnapshot(
                    host.options().maxSnapshotIntervalEntries());
            truncatedIndex = Math.max(truncatedIndex, index - retainedEntryCount);
            log.setSnapshot(RaftModels.toSnapshotEntry(header), truncatedIndex);
        }
        var unused = storeSnapshot(encoder).whenComplete((snapshot, error) -> {
            writeFailure = error == null ? null : Throwables.getRootCause(error).toString();
            if (error == null) {
                snapshotBytes = snapshot.getSizeBytes();
                group.getLog().getState().advanceSnapshot(header.getPosition());
            } else {
                snapshotRequested = true;
                retryTimeMs = host.loop().getTimeMs() + RETRY_DELAY_MS;
            }
        });
    }
}

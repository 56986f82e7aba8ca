package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.proto.ReplicaLog;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The local member of one Raft group. Thread-safe. Futures complete on the group's thread, always within a few seconds.
 * They fail with a {@link io.grpc.StatusRuntimeException}: FAILED_PRECONDITION (not the leader) and RESOURCE_EXHAUSTED
 * (overload or a full disk) mean that the command never applies; UNAVAILABLE means that the outcome is unknown.
 *
 * @param <R> the result of a command
 */
public interface Replica<R> {
    /** Completes after {@code command} is on disk at a majority and applied here. Calls from one thread keep order. */
    CompletableFuture<R> propose(byte[] command);

    /**
     * On the leader, makes each replica call {@link StateMachine#onEpochClosed} once the commands that this thread has proposed are applied.
     * It writes nothing, so a replica may miss it.
     */
    void closeEpoch(long epoch);

    /** Runs {@code reader} on the group's thread, after a quorum has confirmed this leader since the call began. */
    <T> CompletableFuture<T> readLinearizable(Supplier<T> reader);

    /** Returns an executor for the group's thread, on which tasks may read the state machine. */
    Executor getExecutor();

    /** Returns the node that this replica last knew as the leader. */
    OptionalInt getLeaderNodeId();

    /** Returns the leader if that is another node, and this replica has heard from it within the last two or three heartbeats. */
    OptionalInt getFollowedNodeId();

    /** Returns whether this replica has caught up since its start, and so votes. */
    boolean isCaughtUp();

    /** Returns why this replica has stopped, cannot read or store a snapshot, or cannot store its history. Usually null. */
    @Nullable
    String getFailure();

    /** Returns why this replica cannot store a snapshot of its own, or null. It works meanwhile, but its log grows. */
    @Nullable
    String getSnapshotFailure();

    /** A replica votes without its history, but counts as a copy only with it. Only a leader knows the status of another {@code nodeId} than its own. */
    HistoryStatus getHistoryStatus(int nodeId);

    /** Returns the nodes that this replica must hear from before it takes part in its group. Usually empty. */
    List<Integer> getAwaitedNodeIds();

    /** Returns the voters whose corrupt or empty disks keep this replica from taking part in its group. Usually empty. */
    List<Integer> getDamagedNodeIds();

    /** Returns whether this replica stays out of its group because of an {@link AbandonedHistory}. */
    default boolean isAbandoned() {
        return false;
    }

    /** On the leader, returns the voters that have not answered within the leader timeout. Otherwise empty. */
    List<Integer> getSilentNodeIds();

    /** Returns the voters of the committed membership. */
    List<Integer> getMemberNodeIds();

    /** Returns the log index of the committed membership, which is 0 for the initial one, or empty during the start. */
    OptionalLong getMembershipIndex();

    /**
     * On the leader, moves the membership to {@code nodeIds}, adding and catching up before it removes. A leader that is
     * not among them transfers its leadership and fails with UNAVAILABLE. The caller then asks the new leader.
     */
    CompletableFuture<Void> changeMembers(List<Integer> nodeIds);

    CompletableFuture<Void> transferLeadership(int nodeId);

    /** Completes once the replica has started, which a failure can prevent. */
    CompletableFuture<ReplicaLog> describeLog();

    /**
     * On a paused replica, commits the whole local log, and then {@code voterNodeIds} as the membership in {@code term}.
     * Completes after the sync. Entries that only other logs have are lost, so only an operator may decide this.
     */
    CompletableFuture<Void> rebuildGroup(int term, List<Integer> voterNodeIds);
}

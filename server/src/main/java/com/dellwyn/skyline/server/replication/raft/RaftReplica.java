package com.dellwyn.skyline.server.replication.raft;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.proto.ReplicaLog;
import com.dellwyn.skyline.server.replication.HistoryStatus;
import com.dellwyn.skyline.server.replication.RejoinGate;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.StateMachine;
import com.dellwyn.skyline.server.replication.log.Payload;
import com.dellwyn.skyline.server.replication.snapshot.Snapshot;
import com.google.common.base.Throwables;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.impl.state.RaftState;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread-safe face of one {@link RaftGroup}: admits requests, bounds their size and time, publishes status. */
public final class RaftReplica<R> implements Replica<R> {
    public static final int MAX_COMMAND_BYTES = 32 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(RaftReplica.class);
    private static final long MAX_PROPOSED_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 8, MAX_COMMAND_BYTES, 128 << 20);
    private static final long REQUEST_TIMEOUT_MS = 5_000;

    /** Callers wait for 10 s. */
    private static final long MAX_REQUEST_TIMEOUT_MS = 9_800;

    /** A request can wait for a round of messages that has started, and then needs its own. The third is a margin. */
    private static final int ROUND_TRIPS_PER_TIMEOUT = 3;

    private record PendingRequest(long startMs, long timeoutMs, CompletableFuture<?> result) {
        boolean hasEnded(long nowMs) {
            return result.isDone() || nowMs - startMs >= timeoutMs;
        }
    }

    private final int groupId;
    private final List<Integer> initialNodeIds;
    private final StateMachine<R> stateMachine;
    private final HostContext host;
    private final SnapshotLoader loader;
    private final CompletableFuture<RaftGroup> startedGroup = new CompletableFuture<>();
    private final Queue<PendingRequest> pendingRequests = new ArrayDeque<>();
    /** Null until the snapshot has been read. */
    private volatile @Nullable RaftGroup group;

    /** The learners that this process added to the group, as opposed to voters that were demoted. */
    private final Set<Integer> addedLearnerIds = new HashSet<>();

    private @Nullable MembershipChange membershipChange;
    private long learnerDeadlineMs;
    private volatile List<Integer> silentNodeIds = List.of();
    private volatile @Nullable String startFailure;
    private volatile boolean caughtUp;
    private volatile boolean closed;

    RaftReplica(int groupId, List<Integer> initialNodeIds, StateMachine<R> stateMachine, HostContext host) {
        this.groupId = groupId;
        this.initialNodeIds = List.copyOf(initialNodeIds);
        this.stateMachine = stateMachine;
        this.host = host;
        loader = new SnapshotLoader(groupId, this.initialNodeIds, host);
    }

    @Override
    public CompletableFuture<R> propose(byte[] command) {
        if (command.length > MAX_COMMAND_BYTES) {
            return CompletableFuture.failedFuture(RaftFailures.createOverload(
                    "command has " + command.length + " bytes, the limit is " + MAX_COMMAND_BYTES));
        }
        if (host.proposedBytes().addAndGet(command.length) > MAX_PROPOSED_BYTES) {
            host.proposedBytes().addAndGet(-command.length);
            return CompletableFuture.failedFuture(RaftFailures.createOverload(
                    "over " + MAX_PROPOSED_BYTES + " bytes of commands are pending on node " + host.nodeId()));
        }
        Payload payload = new Payload(Payload.Kind.COMMAND, command);
        CompletableFuture<R> result = new CompletableFuture<>();
        var unused = result.whenComplete((value, error) -> host.proposedBytes().addAndGet(-payload.length));
        return submitRequest(result, leader -> {
            String refusal = findWriteRefusal(leader);
            if (membershipChange != null && membershipChange.isPausingWrites()) {
                result.completeExceptionally(
                        RaftFailures.createNotLeader("group " + groupId + " is promoting a learner"));
            } else if (refusal == null) {
                forwardOutcome(leader.getNode().replicate(payload), result);
            } else {
                result.completeExceptionally(RaftFailures.createOverload(refusal));
            }
        });
    }

    @Override
    public void closeEpoch(long epoch) {
        host.loop().tryExecute(() -> {
            RaftGroup current = group;
            if (current != null) {
                current.closeEpoch(epoch);
            }
        });
    }

    @Override
    public <T> CompletableFuture<T> readLinearizable(Supplier<T> reader) {
        CompletableFuture<T> result = new CompletableFuture<>();
        return submitRequest(
                result,
                leader -> forwardOutcome(
                        leader.getNode().query(reader, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()),
                        result));
    }

    @Override
    public Executor getExecutor() {
        return host.loop();
    }

    @Override
    public OptionalInt getFollowedNodeId() {
        RaftGroup current = group;
        return current != null && current.isFollowing() ? getLeaderNodeId() : OptionalInt.empty();
    }

    @Override
    public OptionalInt getLeaderNodeId() {
        RaftGroup current = group;
        RaftEndpoint leader = current == null || closed || host.loop().isBlocked()
                ? null
                : current.getNode().getLeaderEndpoint();
        return leader == null ? OptionalInt.empty() : OptionalInt.of(NodeEndpoint.getNodeId(leader));
    }

    @Override
    public boolean isCaughtUp() {
        return caughtUp && !closed;
    }

    @Override
    public @Nullable String getFailure() {
        if (startFailure != null) {
            return startFailure;
        }
        RaftGroup current = group;
        return current == null ? loader.getFailure() : current.getFailure();
    }

    @Override
    public @Nullable String getSnapshotFailure() {
        RaftGroup current = group;
        return current == null ? null : current.getSnapshotter().getWriteFailure();
    }

    @Override
    public HistoryStatus getHistoryStatus(int nodeId) {
        RaftGroup current = group;
        return current == null ? HistoryStatus.COPYING : current.getHistoryStatus(nodeId);
    }

    @Override
    public List<Integer> getAwaitedNodeIds() {
        RaftGroup current = group;
        return current == null || closed ? List.of() : current.getRejoin().getAwaitedNodeIds();
    }

    @Override
    public List<Integer> getDamagedNodeIds() {
        RaftGroup current = group;
        return current == null || closed ? List.of() : current.getRejoin().getDamagedNodeIds();
    }

    @Override
    public boolean isAbandoned() {
        RaftGroup current = group;
        return current != null && !closed && current.getRejoin().isAbandoned();
    }

    @Override
    public List<Integer> getSilentNodeIds() {
        return closed ? List.of() : silentNodeIds;
    }

    @Override
    public List<Integer> getMemberNodeIds() {
        RaftGroup current = group;
        return current == null
                ? initialNodeIds
                : NodeEndpoint.toNodeIds(current.getNode().getCommittedMembers().getVotingMembers());
    }

    @Override
    public OptionalLong getMembershipIndex() {
        RaftGroup current = group;
        return current == null || !startedGroup.isDone()
                ? OptionalLong.empty()
                : OptionalLong.of(current.getNode().getCommittedMembers().getLogIndex());
    }

    @Override
    public CompletableFuture<Void> changeMembers(List<Integer> nodeIds) {
        List<Integer> targetNodeIds = List.copyOf(nodeIds);
        if (!MembershipChange.isValidTarget(targetNodeIds)) {
            return CompletableFuture.failedFuture(Statuses.createInvalidArgument(
                    "nodeIds is " + nodeIds + ", expected 2 or an odd number of distinct nodes"));
        }
        CompletableFuture<Void> result = new CompletableFuture<>();
        return submitRequest(result, leader -> startMembershipChange(leader, targetNodeIds, result));
    }

    @Override
    public CompletableFuture<Void> transferLeadership(int nodeId) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        return submitRequest(result, leader -> {
            // Writes pause during a transfer, so one that cannot succeed is not begun.
            if (nodeId == host.nodeId()
                    || (leader.isResponsive(nodeId) && !leader.getComparison().isLagging(nodeId))) {
                forwardOutcome(leader.getNode().transferLeadership(new NodeEndpoint(nodeId)), result);
            } else {
                result.completeExceptionally(RaftFailures.createUnknownOutcome(
                        "node " + nodeId + " is not a responsive member of group " + groupId));
            }
        });
    }

    @Override
    public CompletableFuture<ReplicaLog> describeLog() {
        return startedGroup.thenApplyAsync(RaftGroup::describeLog, host.loop());
    }

    @Override
    public CompletableFuture<Void> rebuildGroup(int term, List<Integer> voterNodeIds) {
        return startedGroup.thenComposeAsync(
                current -> {
                    if (current.isPaused()) {
                        current.rebuildGroup(term, voterNodeIds);
                    }
                    if (!current.isPaused()
                            || current.getLog().getState().getLastPosition().getTerm() != term) {
                        throw RaftFailures.createUnknownOutcome("group " + groupId + " has not taken term " + term);
                    }
                    CompletableFuture<Void> result = new CompletableFuture<>();
                    current.getLog().runWhenSynced(() -> result.complete(null));
                    return result;
                },
                host.loop());
    }

    /** Returns the stored snapshot, for a follower. */
    CompletableFuture<Snapshot> readSnapshot() {
        return CompletableFuture.completedFuture(null)
                .thenComposeAsync(
                        unused -> requireNonNull(group).getSnapshotter().readSnapshot(), host.loop());
    }

    // The remaining methods run on the event loop.

    void open() {
        var unused = loader.loadSnapshot().thenAccept(this::startGroup).exceptionally(error -> {
            LOG.error("Cannot start the replica of group {}", groupId, error);
            startFailure = "the replica cannot start: " + Throwables.getRootCause(error);
            return null;
        });
    }

    void fenceIfPaused() {
        RaftGroup current = group;
        if (current != null && current.isPaused()) {
            caughtUp = false;
            current.fenceReplica();
        }
    }

    void onMessage(int senderNodeId, RaftEnvelope envelope) {
        RaftGroup current = group;
        if (current != null) {
            current.onMessage(senderNodeId, envelope);
        } else {
            loader.onMessage(envelope);
        }
    }

    void onStreamEnded(int nodeId) {
        RaftGroup current = group;
        if (current != null) {
            current.onLeaderFailed(nodeId);
        }
    }

    void onSynced() {
        RaftGroup current = group;
        if (current != null) {
            current.onSynced();
        }
    }

    void onTick() {
        RaftGroup current = group;
        if (current != null) {
            current.onTick();
            removeIdleLearners(current);
            silentNodeIds = current.findSilentVoters();
        }
        while (!pendingRequests.isEmpty()
                && pendingRequests.element().hasEnded(host.loop().getTimeMs())) {
            PendingRequest request = pendingRequests.remove();
            failRequest(request, "gave no result within " + request.timeoutMs() + " ms");
        }
    }

    boolean isLeading() {
        RaftGroup current = group;
        return current != null && current.getState().role() == RaftRole.LEADER && !closed;
    }

    void close() {
        closed = true;
        loader.close();
        RaftGroup current = group;
        if (current != null) {
            current.stop();
        }
        while (!pendingRequests.isEmpty()) {
            failRequest(pendingRequests.remove(), "stopped on node " + host.nodeId());
        }
    }

    private void startGroup(Optional<Snapshot> snapshot) {
        if (closed) {
            return;
        }
        RaftGroup created = new RaftGroup(groupId, initialNodeIds, stateMachine, snapshot, host, this::onStep);
        group = created;
        created.start();
        startedGroup.complete(created);
        created.onTick();
    }

    private void startMembershipChange(RaftGroup leader, List<Integer> targetNodeIds, CompletableFuture<Void> result) {
        MembershipChange change = new MembershipChange(leader, host, targetNodeIds, addedLearnerIds, result);
        if (membershipChange != null) {
            membershipChange.yieldTo(change);
        }
        membershipChange = change;
    }

    /** A restart of one of two voters waits for the learners, so a learner stays only while a change asks for it. */
    private void removeIdleLearners(RaftGroup current) {
        RaftState state = current.getState();
        long nowMs = host.loop().getTimeMs();
        if (!current.isLeading()
                || state.memberCount() == state.votingMemberCount()
                || (membershipChange != null && !membershipChange.isDone())) {
            learnerDeadlineMs = nowMs + REQUEST_TIMEOUT_MS;
        } else if (nowMs >= learnerDeadlineMs) {
            CompletableFuture<Void> result = new CompletableFuture<>();
            admitRequest(
                    result,
                    leader -> startMembershipChange(leader, NodeEndpoint.toNodeIds(state.votingMembers()), result));
        }
    }

    private void onStep() {
        RaftGroup current = requireNonNull(group);
        if (current.isStopped()) {
            close();
            return;
        }
        RejoinGate gate = current.getGate();
        if (!caughtUp
                && gate.getPhase() == RejoinGate.Phase.CAUGHT_UP
                && current.getState().lastApplied() >= gate.getCommitFloor()
                && current.getState().leader() != null) {
            current.getLog().runWhenSynced(() -> caughtUp = true);
        }
        if (membershipChange != null) {
            membershipChange.advance();
        }
    }

    private <T> CompletableFuture<T> submitRequest(CompletableFuture<T> result, Consumer<RaftGroup> action) {
        if (!host.loop().tryExecute(() -> admitRequest(result, action))) {
            result.completeExceptionally(RaftFailures.createNotLeader("node " + host.nodeId() + " is shutting down"));
        }
        return result;
    }

    private void admitRequest(CompletableFuture<?> result, Consumer<RaftGroup> action) {
        RaftGroup current = group;
        if (current == null || !current.isLeading()) {
            String refusal = host.getWriteAheadLog().getRefusal();
            result.completeExceptionally(RaftFailures.createNotLeader("node " + host.nodeId() + " does not lead group "
                    + groupId + (refusal == null ? "" : ": " + refusal)));
        } else {
            pendingRequests.add(new PendingRequest(host.loop().getTimeMs(), computeRequestTimeoutMs(current), result));
            current.runStep(() -> action.accept(current));
        }
    }

    private long computeRequestTimeoutMs(RaftGroup leader) {
        long timeoutMs = REQUEST_TIMEOUT_MS;
        for (RaftEndpoint voter : leader.getState().remoteVotingMembers()) {
            long roundTripMs = host.timeouts()
                    .getRoundTripMs(NodeEndpoint.getNodeId(voter), host.loop().getTimeMs());
            if (roundTripMs != Long.MAX_VALUE) {
                timeoutMs = Math.max(timeoutMs, ROUND_TRIPS_PER_TIMEOUT * roundTripMs);
            }
        }
        return Math.min(timeoutMs, MAX_REQUEST_TIMEOUT_MS);
    }

    private @Nullable String findWriteRefusal(RaftGroup leader) {
        long uncommittedCount = leader.getState().log().lastLogOrSnapshotIndex()
                - leader.getState().commitIndex();
        if (uncommittedCount >= RaftGroup.MAX_UNCOMMITTED_ENTRIES) {
            return "group " + groupId + " has " + uncommittedCount + " uncommitted entries";
        }
        String historyFailure = stateMachine.getHistoryFailure();
        return historyFailure != null ? historyFailure : host.getWriteAheadLog().getRefusal();
    }

    @SuppressWarnings("unchecked") // The outcome comes from the state machine or reader that defines T.
    private static <T> void forwardOutcome(CompletableFuture<Ordered<Object>> source, CompletableFuture<T> result) {
        var unused = source.whenComplete((ordered, error) -> {
            if (error != null) {
                result.completeExceptionally(RaftFailures.translate(error));
            } else if (!(ordered.getResult() instanceof StateMachineAdapter.Outcome outcome)) {
                result.complete(null);
            } else if (outcome.failure() != null) {
                result.completeExceptionally(outcome.failure());
            } else {
                result.complete((T) outcome.value());
            }
        });
    }

    private void failRequest(PendingRequest request, String cause) {
        if (!request.result().isDone()) {
            request.result().completeExceptionally(RaftFailures.createUnknownOutcome("group " + groupId + " " + cause));
        }
    }
}

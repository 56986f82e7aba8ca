package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.proto.RaftMembers;
import com.dellwyn.skyline.server.proto.ReplicaLog;
import com.dellwyn.skyline.server.replication.HistoryStatus;
import com.dellwyn.skyline.server.replication.RejoinGate;
import com.dellwyn.skyline.server.replication.StateMachine;
import com.dellwyn.skyline.server.replication.log.GroupLog;
import com.dellwyn.skyline.server.replication.log.GroupState;
import com.dellwyn.skyline.server.replication.log.Payload;
import com.dellwyn.skyline.server.replication.snapshot.Snapshot;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.HeartbeatTask;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running MicroRaft node with its adapters. For the event loop only. Every call into MicroRaft goes through {@link
 * #runStep}, which then announces what has changed.
 */
public final class RaftGroup {
    public static final int MAX_UNCOMMITTED_ENTRIES = 2_048;

    /** The other follower must have noticed the end of the leader too, or it refuses the pre-vote. */
    private static final long SUCCESSOR_START_DELAY_MS = 15;

    private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);

    private final int id;
    private final HostContext host;
    private final StateMachine<?> stateMachine;
    private final GroupLog log;

    private final ReplicaLink link;
    private final Snapshotter snapshotter;
    private final LeaderComparison comparison;
    private final EpochMarks marks;
    private final RaftTiming timing;
    private final RaftNodeImpl node;
    private final Runnable stepListener;
    /** The term of the leadership that the state machine knows of, or 0. */
    private int announcedTerm;

    private int lastLedTerm;
    private boolean stopped;
    private volatile boolean isFollowing;
    private volatile RejoinProtocol rejoin;
    private volatile @Nullable String stopCause;

    /** {@code stepListener} runs after each step, outside MicroRaft. */
    RaftGroup(
            int id,
            List<Integer> initialNodeIds,
            StateMachine<?> stateMachine,
            Optional<Snapshot> snapshot,
            HostContext host,
            Runnable stepListener) {
        this.id = id;
        this.host = host;
        this.stateMachine = stateMachine;
        this.stepListener = stepListener;
        log = host.logs().openGroup(id);
        rejoin = new RejoinProtocol(this, host);
        link = new ReplicaLink(this, host);
        comparison = new LeaderComparison(this, host);
        marks = new EpochMarks(this, stateMachine);
        snapshotter = new Snapshotter(this, host, stateMachine, snapshot.orElse(null));
        timing = new RaftTiming(host, this::runTimer, link::hasLiveLeader);
        // The limit also sizes MicroRaft's ring buffer, which must hold every restored entry.
        int maxPendingEntries =
                2 * MAX_UNCOMMITTED_ENTRIES + log.getState().getEntries().size();
        node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(id)
                .setRestoredState(RaftModels.toRestoredState(
                        host.nodeId(), initialNodeIds, log.getState(), snapshot.map(Snapshot::header)))
                .setConfig(RaftTiming.createConfig(host.options().maxSnapshotIntervalEntries(), maxPendingEntries))
                .setExecutor(timing)
                .setClock(timing)
                .setRandom(Random.from(host.runtime().getRandom()))
                .setTransport(link)
                .setStore(new StoreAdapter(log))
                .setStateMachine(new StateMachineAdapter(this, host.getWriteAheadLog(), stateMachine))
                .setRaftNodeReportListener(report -> checkLeadershipLost())
                .build();
    }

    /** A sole founding member would elect itself here, bypassing the rejoin gate. So it starts as a non-member. */
    void start() {
        runStep(() -> {
            RaftGroupMembersState members = getState().effectiveGroupMembers();
            boolean isSoleFounder = isSoleVoter()
                    && members.getLogIndex() == 0
                    && log.getState().getEntries().stream()
                            .noneMatch(entry -> entry.payload().kind == Payload.Kind.MEMBERS);
            if (isSoleFounder) {
                getState().installGroupMembers(RaftModels.createForeignView());
            }
            node.start().join();
            if (isSoleFounder) {
                getState()
                        .installGroupMembers(members.populate(RaftModels.FACTORY.createRaftGroupMembersViewBuilder()));
            }
        });
    }

    void onTick() {
        runStep(() -> {
            timing.setTimeoutMs(computeTimeoutMs());
            rejoin.onTick();
            rejoin.checkCatchUp();
            electSoleVoter();
            snapshotter.onTick();
            comparison.onTick();
            isFollowing = !isLeading() && link.hasLiveLeader();
        });
    }

    void closeEpoch(long epoch) {
        // An idle leader that is cut off would otherwise close the epochs in which its successor writes.
        if (isLeading() && comparison.hearsMajority()) {
            runStep(() -> marks.closeEpoch(epoch));
        }
    }

    void onMessage(int senderNodeId, RaftEnvelope envelope) {
        // A replica that cannot write stays silent, so the others elect a leader that can.
        if (!isStorageFailing() && !isPaused() && host.rejoin().guard.acceptsSender(id, senderNodeId)) {
            runStep(() -> {
                if (envelope.hasClosedEpoch()) {
                    marks.onMessage(senderNodeId, envelope);
                } else if (envelope.hasLagProbe()) {
                    comparison.onProbe(senderNodeId, envelope);
                } else if (!comparison.shouldDrop(senderNodeId, envelope)) {
                    rejoin.onMessage(senderNodeId, envelope);
                    link.onMessage(senderNodeId, envelope);
                }
            });
        }
    }

    /**
     * Campaigns without waiting for the leader timeout, if {@code nodeId} leads. Its stream has ended, or it is outvoted. If only
     * this connection broke, the other followers refuse the pre-vote.
     */
    void onLeaderFailed(int nodeId) {
        if (getState().role() == RaftRole.FOLLOWER
                && new NodeEndpoint(nodeId).equals(getState().leader())) {
            timing.expireLeaderTimeout();
            if (link.onLeaderEnded(nodeId)) {
                host.loop().schedule(SUCCESSOR_START_DELAY_MS, () -> runTimer(this::startPreVoteIfLeaderless));
            }
        }
    }

    /**
     * Starts the pre-vote that the next heartbeat would start. By then the work of the failover may saturate the node,
     * and votes would time out.
     */
    private void startPreVoteIfLeaderless() {
        if (getState().role() == RaftRole.FOLLOWER
                && getState().leader() != null
                && getState().preCandidateState() == null
                && node.isLeaderHeartbeatTimeoutElapsed()) {
            node.leader(null);
            node.runPreVote();
        }
    }

    /** Sends the messages that waited for the disk, and counts the leader's own copy toward commits. */
    void onSynced() {
        log.runSyncedActions();
        LeaderState leader = getState().leaderState();
        if (leader == null) {
            return;
        }
        // No other replica would restore a corrupt last frame of a sole voter, or notice its loss.
        long durableIndex = isSoleVoter() ? log.advanceVerifiableIndex() : log.getSyncedIndex();
        if (announcedTerm == 0 || durableIndex > leader.flushedLogIndex()) {
            runStep(() -> {
                leader.flushedLogIndex(Math.max(leader.flushedLogIndex(), durableIndex));
                node.tryAdvanceCommitIndex();
            });
        }
    }

    boolean isPaused() {
        return host.rejoin().isPaused.test(id);
    }

    /** Returns to the fenced phase, and forgets the reports of nodes that a recovery may leave out. */
    void fenceReplica() {
        runStep(() -> {
            rejoin = new RejoinProtocol(this, host);
            snapshotter.cancelDownload();
            node.toFollower(getState().term());
            node.leader(null);
            checkLeadershipLost();
            rejoin.onTick();
        });
    }

    /**
     * See {@link Replica#rebuildGroup}. MicroRaft receives the entries as from a leader of {@code term}. The membership is
     * appended twice, which shows a restarted replica that it is committed.
     */
    void rebuildGroup(int term, List<Integer> voterNodeIds) {
        RaftEnvelope.Entry.Builder entry = RaftEnvelope.Entry.newBuilder()
                .setTerm(term)
                .setKind(Payload.Kind.MEMBERS.code)
                .setPayload(RaftMembers.newBuilder()
                        .addAllVoterNodeIds(voterNodeIds)
                        .build()
                        .toByteString());
        RaftEnvelope.Append.Builder append = RaftEnvelope.Append.newBuilder()
                .setPrevious(log.getState().getLastPosition())
                .addEntries(entry)
                .addEntries(entry);
        append.setCommitIndex(append.getPrevious().getIndex() + append.getEntriesCount());
        runStep(() -> {
            node.handle(MessageCodec.decodeMessage(
                    NodeEndpoint.getNodeId(NodeEndpoint.PADDING_VOTER),
                    RaftEnvelope.newBuilder()
                            .setGroupId(id)
                            .setTerm(term)
                            .setAppend(append)
                            .build()));
            node.leader(null);
            if (log.getState().getLastPosition().getTerm() == term) {
                getGate().unfenceAsSource(term);
            }
        });
    }

    ReplicaLog describeLog() {
        GroupState stored = log.getState();
        List<Integer> voterIds = NodeEndpoint.toNodeIds(getState().votingMembers());
        return ReplicaLog.newBuilder()
                .setGroupId(id)
                .setTerm(getState().term())
                .setLast(stored.getLastPosition())
                .addAllVoterNodeIds(voterIds)
                .addAllCommittedVoterNodeIds(NodeEndpoint.toNodeIds(
                        getState().committedGroupMembers().getVotingMembers()))
                .addAllLearnerNodeIds(
                        RaftModels.toMembers(getState().members(), getState().votingMembers())
                                .getLearnerNodeIdsList())
                .setDamaged(stored.damaged || stored.joining)
                .addAllResponsiveNodeIds(voterIds.stream()
                        .filter(nodeId -> isLeading() && (nodeId == host.nodeId() || isResponsive(nodeId)))
                        .toList())
                .build();
    }

    void runStep(Runnable step) {
        if (stopped) {
            return;
        }
        try {
            step.run();
            if (node.getStatus() == RaftNodeStatus.TERMINATED) {
                throw new IllegalStateException("the Raft node terminated");
            }
            rejoin.checkCatchUp();
            checkLeadershipAcquired();
            marks.announceAppliedMarks();
        } catch (RuntimeException | Error e) {
            stopAfterFailure(e);
        }
        stepListener.run();
    }

    void stopAfterFailure(Throwable failure) {
        LOG.error("The replica of group {} stops until the node is restarted", id, failure);
        stopCause = "the replica has stopped: " + failure;
        stop();
    }

    /** Raft cannot undo applied entries, and they may be the only copy, so the operator decides on them. */
    void stopWithLostEntries() {
        stopCause = "its log has entries that a recovery has discarded, so its data_dir must be moved aside";
        LOG.warn("The replica of group {} stops, because {}", id, stopCause);
        stop();
    }

    /** See {@link RaftReplica#getFailure}. Thread-safe. */
    @Nullable
    String getFailure() {
        String failure = stopCause != null ? stopCause : snapshotter.getFailure();
        return failure != null ? failure : stateMachine.getHistoryFailure();
    }

    void stop() {
        stopped = true;
        isFollowing = false;
        snapshotter.cancelDownload();
        checkLeadershipLost();
    }

    void sendNow(int nodeId, RaftEnvelope.Builder envelope) {
        if (!stopped && !isStorageFailing()) {
            host.peers().getStream(nodeId).enqueue(envelope.setGroupId(id).build());
        }
    }

    void sendWhenSynced(int nodeId, RaftEnvelope.Builder envelope) {
        if (!isStorageFailing()) {
            log.runWhenSynced(() -> sendNow(nodeId, envelope));
        }
    }

    /** Returns whether the state machine has been told that it leads. */
    boolean isLeading() {
        return announcedTerm != 0;
    }

    /** Returns whether this replica had just heard from a leader at its last tick. Thread-safe. */
    boolean isFollowing() {
        return isFollowing;
    }

    /** Returns the last term whose leadership was announced, or 0. */
    int getLastLedTerm() {
        return lastLedTerm;
    }

    /** Thread-safe. */
    HistoryStatus getHistoryStatus(int nodeId) {
        return nodeId == host.nodeId() ? stateMachine.getHistoryStatus() : link.getFollowerHistory(nodeId);
    }

    LeaderComparison getComparison() {
        return comparison;
    }

    RejoinProtocol getRejoin() {
        return rejoin;
    }

    boolean isStopped() {
        return stopped;
    }

    /** Returns the leader's view of a follower, or null if this is no leader or that is no member. */
    @Nullable
    FollowerState findFollower(int nodeId) {
        LeaderState leader = getState().leaderState();
        return leader == null ? null : leader.getFollowerStateOrNull(new NodeEndpoint(nodeId));
    }

    /** Returns the index up to which this leader knows the log of a member, which may be itself, to be durable. */
    long getMatchIndex(int nodeId) {
        if (nodeId == host.nodeId()) {
            return log.getSyncedIndex();
        }
        FollowerState follower = findFollower(nodeId);
        return follower == null ? 0 : follower.matchIndex();
    }

    /** Returns whether this leader has heard from a follower within the leader timeout. */
    boolean isResponsive(int nodeId) {
        FollowerState follower = findFollower(nodeId);
        return follower != null
                && node.getClock().millis() - follower.responseTimestamp()
                        < TimeUnit.SECONDS.toMillis(node.getConfig().getLeaderHeartbeatTimeoutSecs());
    }

    List<Integer> findSilentVoters() {
        return isLeading()
                ? NodeEndpoint.toNodeIds(getState().remoteVotingMembers()).stream()
                        .filter(nodeId -> !isResponsive(nodeId))
                        .toList()
                : List.of();
    }

    /** Returns {@code durationMs}, lengthened as much as the leader timeout currently is. */
    long scaleDurationMs(long durationMs) {
        return (long) (durationMs * timing.getSlowdownFactor());
    }

    int getEntryTerm(long index) {
        RaftLog raftLog = getState().log();
        return index == raftLog.snapshotIndex()
                ? raftLog.snapshotEntry().getTerm()
                : raftLog.getLogEntry(index).getTerm();
    }

    int getId() {
        return id;
    }

    RaftNodeImpl getNode() {
        return node;
    }

    RaftState getState() {
        return node.state();
    }

    GroupLog getLog() {
        return log;
    }

    RejoinGate getGate() {
        return rejoin.getGate();
    }

    Snapshotter getSnapshotter() {
        return snapshotter;
    }

    /** MicroRaft counts a candidate's own vote even if the candidate is no voter. */
    boolean mayCampaign() {
        return !isPaused()
                && getGate().getPhase() == RejoinGate.Phase.CAUGHT_UP
                && getState().isVotingMember(node.getLocalEndpoint());
    }

    private boolean isStorageFailing() {
        return host.getWriteAheadLog().isFailing() || getFailure() != null;
    }

    /** A follower waits for its leader, and any other replica for all members. */
    private long computeTimeoutMs() {
        RaftState state = getState();
        RaftEndpoint leader = state.leader();
        long timeoutMs = RaftTiming.LEADER_TIMEOUT_MS;
        for (RaftEndpoint member :
                leader == null || state.role() == RaftRole.LEADER ? state.remoteVotingMembers() : List.of(leader)) {
            timeoutMs = Math.max(
                    timeoutMs,
                    host.timeouts()
                            .getTimeoutMs(
                                    NodeEndpoint.getNodeId(member), host.loop().getTimeMs()));
        }
        return timeoutMs;
    }

    /** MicroRaft commits the whole log of a sole voter as it takes over, so that log must be durable. */
    private void electSoleVoter() {
        boolean hasLeader = getState().role() == RaftRole.LEADER
                || (getState().leader() != null && !node.isLeaderHeartbeatTimeoutElapsed());
        if (!hasLeader && isSoleVoter() && mayCampaign() && log.isSynced()) {
            node.toSingletonLeader();
        }
    }

    private boolean isSoleVoter() {
        return getState().votingMemberCount() == 1 && getState().isVotingMember(node.getLocalEndpoint());
    }

    private void runTimer(Runnable task) {
        runStep(() -> {
            if (task instanceof HeartbeatTask && isSoleVoter() && getState().role() != RaftRole.LEADER) {
                // The task would elect this replica without the checks of electSoleVoter.
                node.getExecutor().schedule(task, node.getConfig().getLeaderHeartbeatPeriodSecs(), TimeUnit.SECONDS);
                return;
            }
            // Each round of an election writes a term, and none may pile up behind a failing disk.
            if (getState().role() == RaftRole.CANDIDATE && isStorageFailing()) {
                node.toFollower(getState().term());
            }
            task.run();
        });
    }

    /** Waits for the disk too, because a sole member commits the first entry of its term before any sync. */
    private void checkLeadershipAcquired() {
        RaftState state = getState();
        if (!stopped
                && announcedTerm == 0
                && state.role() == RaftRole.LEADER
                && getEntryTerm(state.lastApplied()) == state.term()
                && log.isSynced()) {
            announcedTerm = state.term();
            lastLedTerm = announcedTerm;
            host.metrics().elections().increment();
            LOG.debug("Leading group {} in term {}", id, announcedTerm);
            stateMachine.onLeadershipAcquired(announcedTerm);
        }
    }

    private void checkLeadershipLost() {
        if (announcedTerm != 0 && (stopped || getState().role() != RaftRole.LEADER)) {
            LOG.debug("No longer leading group {} after term {}", id, announcedTerm);
            announcedTerm = 0;
            link.onLeadershipLost();
            stateMachine.onLeadershipLost();
        }
    }
}

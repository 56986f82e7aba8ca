package com.dellwyn.skyline.server.replication.raft;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.proto.RaftEmpty;
import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.replication.HistoryStatus;
import com.dellwyn.skyline.server.replication.Incarnations;
import com.dellwyn.skyline.server.replication.KnownVoters;
import com.dellwyn.skyline.server.replication.Positions;
import com.dellwyn.skyline.server.replication.RejoinGate;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.transport.Transport;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between one MicroRaft node and the network. It enforces the {@link RejoinGate}, holds each message until the
 * writes that it vouches for are durable, and replaces MicroRaft's search for a follower's position.
 *
 * <p>A snapshot is offered as an empty append at the snapshot's position. A follower whose log matches there accepts it
 * like any append, and any other downloads the snapshot.
 */
final class ReplicaLink implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaLink.class);
    /** How far the leader steps back past a conflicting entry in one round trip. */
    private static final int CONFLICT_STEP_ENTRIES = 64;
    /** An append that only announces a commit is skipped this soon after another, which halves the messages. */
    private static final long COMMIT_NOTICE_DELAY_MS = 60;

    private static final long LIVE_LEADER_SILENCE_MS = RaftTiming.LEADER_TIMEOUT_MS / 3;

    private final RaftGroup group;
    private final HostContext host;
    private final PreVoteArbiter arbiter;
    private final Map<Integer, Long> lastAppendTimesMs = new HashMap<>();
    /** The followers that have sent no result since they were last sent entries. */
    private final Set<Integer> awaitedNodeIds = new HashSet<>();

    /** From the last result of each follower. Other threads read it. */
    private final Map<Integer, HistoryStatus> followerHistories = new ConcurrentHashMap<>();

    private long liveLeaderUntilMs;
    private int voteRequestTerm;
    private long voteRequestTimeMs;

    /** The request that MicroRaft is handling. */
    private RaftEnvelope.Append currentAppend = RaftEnvelope.Append.getDefaultInstance();

    ReplicaLink(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
        arbiter = new PreVoteArbiter(group.getId(), host.nodeId(), group::scaleDurationMs);
    }

    /** Returns whether this replica is the preferred successor. */
    boolean onLeaderEnded(int leaderNodeId) {
        return arbiter.onLeaderEnded(
                NodeEndpoint.toNodeIds(group.getState().votingMembers()).stream()
                        .filter(nodeId -> nodeId != leaderNodeId)
                        .toList(),
                host.loop().getTimeMs());
    }

    void onMessage(int senderNodeId, RaftEnvelope envelope) {
        if (envelope.getVoteRequest().getPreVote()
                && group.getGate().getPhase() != RejoinGate.Phase.FENCED
                && envelope.getTerm() <= group.getState().term()) {
            // Pre-votes spread no terms. A campaigner with the only electable log would otherwise repeat a refused term
            // for ever.
            group.sendWhenSynced(senderNodeId, createKeepAlive());
        }
        if (!isAdmitted(envelope)
                || arbiter.shouldDrop(
                        senderNodeId,
                        envelope,
                        group.getLog().getState(),
                        host.loop().getTimeMs())) {
            return;
        }
        if (envelope.getVoteResult().getGranted()
                && !envelope.getVoteResult().getPreVote()
                && envelope.getTerm() == voteRequestTerm
                && group.getState().role() == RaftRole.CANDIDATE) {
            // On a slow link, a new leader would otherwise step down before its first append is answered.
            long nowMs = host.loop().getTimeMs();
            host.timeouts().recordVoteDelay(senderNodeId, nowMs - voteRequestTimeMs, nowMs);
        }
        switch (envelope.getBodyCase()) {
            case APPEND -> onAppend(senderNodeId, envelope);
            case APPEND_RESULT -> onAppendResult(senderNodeId, envelope);
            case KEEP_ALIVE -> onKeepAlive(senderNodeId, envelope.getTerm());
            default -> group.getNode().handle(MessageCodec.decodeMessage(senderNodeId, envelope));
        }
    }

    HistoryStatus getFollowerHistory(int followerNodeId) {
        return followerHistories.getOrDefault(followerNodeId, HistoryStatus.COPYING);
    }

    void onLeadershipLost() {
        followerHistories.clear();
    }

    /** Returns whether this replica leads, or has just heard from a leader. */
    boolean hasLiveLeader() {
        return group.isLeading() || host.loop().getTimeMs() < liveLeaderUntilMs;
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        if (target.equals(NodeEndpoint.PADDING_VOTER)) {
            return;
        }
        int nodeId = NodeEndpoint.getNodeId(target);
        switch (message) {
            case AppendEntriesRequest request -> sendAppend(nodeId, request);
            case InstallSnapshotRequest request ->
                offerSnapshot(nodeId, request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber());
            case AppendEntriesSuccessResponse response ->
                sendAppendResult(
                        nodeId,
                        response.getTerm(),
                        RaftEnvelope.AppendResult.newBuilder()
                                .setMatchIndex(limitMatchIndex(response.getLastLogIndex()))
                                .setQuerySequence(response.getQuerySequenceNumber())
                                .setFlowSequence(response.getFlowControlSequenceNumber()));
            case AppendEntriesFailureResponse response -> rejectAppend(nodeId, response);
            default -> sendElectionMessage(nodeId, message);
        }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    private boolean isAdmitted(RaftEnvelope envelope) {
        RejoinGate gate = group.getGate();
        return switch (envelope.getBodyCase()) {
            case APPEND, APPEND_RESULT, KEEP_ALIVE -> gate.getPhase() != RejoinGate.Phase.FENCED;
            case VOTE_REQUEST ->
                gate.mayVoteFor(envelope.getTerm(), envelope.getVoteRequest().getLast());
            case VOTE_RESULT, ELECTION_TRIGGER -> group.mayCampaign();
            case REJOIN_NONCE, REJOIN_STATUS, CLOSED_EPOCH, LAG_PROBE, BODY_NOT_SET -> false;
        };
    }

    private void sendElectionMessage(int nodeId, RaftMessage message) {
        if (message instanceof PreVoteRequest
                && !(group.mayCampaign()
                        && arbiter.tryRequestPreVote(
                                NodeEndpoint.toNodeIds(group.getState().votingMembers()),
                                host.loop().getTimeMs()))) {
            return;
        }
        if (message instanceof VoteRequest request) {
            voteRequestTerm = request.getTerm();
            voteRequestTimeMs = host.loop().getTimeMs();
        }
        if (message instanceof PreVoteResponse response && response.isGranted()) {
            arbiter.onPreVoteGranted(host.loop().getTimeMs());
        }
        if (message instanceof VoteResponse response && response.isGranted()) {
            long nowMs = host.loop().getTimeMs();
            arbiter.onVoteGranted(host.timeouts().getMinRoundTripMs(nowMs), nowMs);
        }
        group.sendWhenSynced(nodeId, MessageCodec.encodeElectionMessage(message));
    }

    private void onAppend(int leaderNodeId, RaftEnvelope envelope) {
        if (envelope.getTerm() >= group.getState().term() && contradictsCommittedEntries(envelope.getAppend())) {
            group.stopWithLostEntries();
            return;
        }
        arbiter.onAppend();
        liveLeaderUntilMs = host.loop().getTimeMs() + LIVE_LEADER_SILENCE_MS;
        if (!group.getLog().isSynced()) {
            group.sendNow(leaderNodeId, createKeepAlive());
        }
        RaftEnvelope accepted = envelope;
        if (host.getWriteAheadLog().getRefusal() != null) {
            // Without its flow sequence, the result lets the leader back off.
            accepted = envelope.toBuilder()
                    .setAppend(envelope.getAppend().toBuilder().clearEntries().clearFlowSequence())
                    .build();
        }
        currentAppend = envelope.getAppend();
        group.getNode().handle(MessageCodec.decodeMessage(leaderNodeId, accepted));
        currentAppend = RaftEnvelope.Append.getDefaultInstance();
    }

    /** Only a recovery without this node gives a leader other entries at indices that are committed here. */
    private boolean contradictsCommittedEntries(RaftEnvelope.Append append) {
        long commitIndex = group.getState().commitIndex();
        long previousIndex = append.getPrevious().getIndex();
        if (commitIndex == 0 || previousIndex > commitIndex) {
            return false;
        }
        int entryCount = (int) Math.min(append.getEntriesCount(), commitIndex - previousIndex);
        int leaderTerm = entryCount == 0
                ? append.getPrevious().getTerm()
                : append.getEntries(entryCount - 1).getTerm();
        int committedTerm = group.getEntryTerm(commitIndex);
        return previousIndex + entryCount == commitIndex ? leaderTerm != committedTerm : leaderTerm > committedTerm;
    }

    /** MicroRaft acknowledges its commit index without a comparison, but a later incarnation may lack those entries. */
    private long limitMatchIndex(long matchIndex) {
        long sentIndex = currentAppend.getPrevious().getIndex() + currentAppend.getEntriesCount();
        return matchIndex > sentIndex
                        && Incarnations.getIncarnation(
                                        group.getEntryTerm(group.getState().commitIndex()))
                                < Incarnations.getIncarnation(group.getState().term())
                ? sentIndex
                : matchIndex;
    }

    private void rejectAppend(int leaderNodeId, AppendEntriesFailureResponse response) {
        RaftState state = group.getState();
        long previousIndex = currentAppend.getPrevious().getIndex();
        long lastIndex = state.log().lastLogOrSnapshotIndex();
        long retryIndex = lastIndex < previousIndex ? lastIndex + 1 : previousIndex + 1 - CONFLICT_STEP_ENTRIES;
        long compactedIndex = currentAppend.getCompactedIndex();
        if (compactedIndex > 0) {
            retryIndex = compactedIndex;
            if (state.commitIndex() < compactedIndex && new NodeEndpoint(leaderNodeId).equals(state.leader())) {
                group.getSnapshotter().downloadSnapshot(leaderNodeId);
            }
        }
        sendAppendResult(
                leaderNodeId,
                response.getTerm(),
                RaftEnvelope.AppendResult.newBuilder()
                        .setRetryIndex(Math.max(retryIndex, state.commitIndex() + 1))
                        .setQuerySequence(response.getQuerySequenceNumber())
                        .setFlowSequence(response.getFlowControlSequenceNumber()));
    }

    private void sendAppendResult(int leaderNodeId, int term, RaftEnvelope.AppendResult.Builder result) {
        HistoryStatus history = group.getHistoryStatus(host.nodeId());
        result.setCopyingHistory(history.isCopying())
                .addAllUnreachableHistoryNodeIds(history.unreachableNodeIds())
                .setRecentHistoryGap(history.hasRecentGap());
        group.sendWhenSynced(
                leaderNodeId, RaftEnvelope.newBuilder().setTerm(term).setAppendResult(result));
    }

    private void onAppendResult(int followerNodeId, RaftEnvelope envelope) {
        awaitedNodeIds.remove(followerNodeId);
        RaftNodeImpl node = group.getNode();
        node.handle(MessageCodec.decodeMessage(followerNodeId, envelope));
        FollowerState follower = group.findFollower(followerNodeId);
        if (follower == null || envelope.getTerm() != group.getState().term()) {
            return;
        }
        long lastIndex = group.getState().log().lastLogOrSnapshotIndex();
        RaftEnvelope.AppendResult result = envelope.getAppendResult();
        followerHistories.put(
                followerNodeId,
                new HistoryStatus(
                        result.getCopyingHistory() || !result.hasMatchIndex(),
                        result.getUnreachableHistoryNodeIdsList(),
                        result.getRecentHistoryGap()));
        long retryIndex = Math.min(result.getRetryIndex(), lastIndex + 1);
        if (result.hasMatchIndex()) {
            // MicroRaft leaves both to the next heartbeat after some results.
            node.tryRunQueries();
            if (follower.nextIndex() <= lastIndex) {
                node.sendAppendEntriesRequest(new NodeEndpoint(followerNodeId));
            }
        } else if (retryIndex != follower.nextIndex()) {
            follower.nextIndex(retryIndex);
            follower.matchIndex(0);
            node.sendAppendEntriesRequest(new NodeEndpoint(followerNodeId));
        }
    }

    private RaftEnvelope.Builder createKeepAlive() {
        return RaftEnvelope.newBuilder().setTerm(group.getState().term()).setKeepAlive(RaftEmpty.getDefaultInstance());
    }

    private void onKeepAlive(int followerNodeId, int term) {
        if (term > group.getState().term()) {
            group.getNode().toFollower(term);
        }
        FollowerState follower = group.findFollower(followerNodeId);
        if (follower != null && term == group.getState().term()) {
            long noFlowSequence = -1;
            follower.responseReceived(noFlowSequence, group.getNode().getClock().millis());
        }
    }

    private void sendAppend(int followerNodeId, AppendEntriesRequest request) {
        long nowMs = host.loop().getTimeMs();
        Long lastAppendTimeMs = lastAppendTimesMs.get(followerNodeId);
        List<LogEntry> sendable = withholdRoleChange(followerNodeId, request.getLogEntries());
        boolean expectsResult = request.getFlowControlSequenceNumber() != 0
                && sendable.isEmpty() == request.getLogEntries().isEmpty();
        PeerStream stream = host.peers().getStream(followerNodeId);
        if (stream.isDropping()
                || (!expectsResult
                        && lastAppendTimeMs != null
                        && nowMs - lastAppendTimeMs < getCommitNoticeDelayMs())) {
            return;
        }
        lastAppendTimesMs.put(followerNodeId, nowMs);
        // A retry is empty, so that a slow follower gets no duplicates. Its result shows whether entries were lost.
        List<LogEntry> entries = awaitedNodeIds.contains(followerNodeId) ? List.of() : sendable;
        if (!entries.isEmpty()) {
            awaitedNodeIds.add(followerNodeId);
        }
        try {
            sendAsLeader(followerNodeId, MessageCodec.encodeAppend(request, entries, host.getWriteAheadLog()));
        } catch (IOException e) {
            if (!(e instanceof NoSuchFileException)) {
                LOG.error("Group {} cannot read its log, and replaces it with a snapshot", group.getId(), e);
                group.getSnapshotter().requestSnapshot();
            } else if (request.getPreviousLogIndex() >= group.getState().log().snapshotIndex()) {
                // A compaction deletes only entries that the snapshot covers.
                LOG.warn("Group {} lacks log segment {}, and takes a snapshot", group.getId(), e.getMessage());
                group.getSnapshotter().requestSnapshot();
            }
            offerSnapshot(followerNodeId, request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber());
        }
    }

    private long getCommitNoticeDelayMs() {
        return Math.max(
                COMMIT_NOTICE_DELAY_MS,
                host.runtime().getTickSchedule().proposal().period().toMillis() * 3 / 4);
    }

    /** Returns the entries before a promotion or demotion of the follower that it must not receive yet. */
    private List<LogEntry> withholdRoleChange(int followerNodeId, List<LogEntry> entries) {
        long changeIndex = group.getState().effectiveGroupMembers().getLogIndex();
        return mayReceiveMembership(followerNodeId, changeIndex)
                ? entries
                : entries.stream()
                        .takeWhile(entry -> entry.getIndex() != changeIndex)
                        .toList();
    }

    private boolean mayReceiveMembership(int followerNodeId, long changeIndex) {
        RaftState state = group.getState();
        RaftGroupMembersState previous = state.committedGroupMembers();
        NodeEndpoint follower = new NodeEndpoint(followerNodeId);
        if (previous.isVotingMember(follower)) {
            // With a demotion that the leader then lost, the follower would neither campaign nor vote for the leader.
            return state.isVotingMember(follower) || group.getMatchIndex(host.nodeId()) >= changeIndex;
        }
        // A restarting voter must learn of every possible candidate from the other voters. A pair is exempt, so that it
        // can gain a third voter while one of the two fails.
        List<Integer> voterIds = NodeEndpoint.toNodeIds(previous.getVotingMembers());
        return !state.isVotingMember(follower)
                || voterIds.size() == KnownVoters.PAIR_SIZE
                || 2
                                * voterIds.stream()
                                        .filter(nodeId -> group.getMatchIndex(nodeId) >= changeIndex)
                                        .count()
                        > voterIds.size();
    }

    private void offerSnapshot(int followerNodeId, long querySequence, long flowSequence) {
        SnapshotEntry snapshot = group.getState().log().snapshotEntry();
        sendAsLeader(
                followerNodeId,
                RaftEnvelope.Append.newBuilder()
                        .setPrevious(Positions.of(snapshot.getTerm(), snapshot.getIndex()))
                        .setCommitIndex(snapshot.getIndex())
                        .setCompactedIndex(requireNonNull(group.findFollower(followerNodeId))
                                .nextIndex())
                        .setQuerySequence(querySequence)
                        .setFlowSequence(flowSequence));
    }

    /** The leader's entries need not be durable yet: they count for it only after {@link RaftGroup#onSynced}. */
    private void sendAsLeader(int followerNodeId, RaftEnvelope.Append.Builder append) {
        if (group.getLog().isTermSynced()) {
            group.sendNow(
                    followerNodeId,
                    RaftEnvelope.newBuilder().setTerm(group.getState().term()).setAppend(append));
        }
    }
}

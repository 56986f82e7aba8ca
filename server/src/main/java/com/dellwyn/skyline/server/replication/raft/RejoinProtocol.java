package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.replication.KnownVoters;
import com.dellwyn.skyline.server.replication.RejoinGate;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.log.GroupLog;
import com.dellwyn.skyline.server.replication.log.GroupState;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges the reports on which the {@link RejoinGate} of one replica decides. */
final class RejoinProtocol {
    private static final Logger LOG = LoggerFactory.getLogger(RejoinProtocol.class);
    private static final long REQUEST_INTERVAL_MS = 100;
    /** How often a replica that is catching up without a leader asks again. */
    private static final long REFRESH_INTERVAL_MS = 1_000;

    private static final long WARNING_DELAY_MS = 10_000;

    private final RaftGroup group;
    private final HostContext host;
    private final RejoinGate gate;
    /** Nodes that have addressed this replica. They may be members that an old disk does not know. */
    private final Set<Integer> senderNodeIds = new TreeSet<>();

    private long nonce;
    private long nextRequestTimeMs;
    private long warningTimeMs;
    private volatile List<Integer> awaitedNodeIds = List.of();
    private volatile List<Integer> damagedNodeIds = List.of();
    private volatile boolean isAbandoned;

    RejoinProtocol(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
        nonce = host.runtime().createUniqueId();
        gate = new RejoinGate(host.nodeId());
        warningTimeMs = host.loop().getTimeMs() + WARNING_DELAY_MS;
        GroupState stored = group.getLog().getState();
        stored.joining |= stored.getLastIndex() == 0;
        // A founder that has yet to catch up has lost nothing.
        stored.blank &= host.rejoin().hasExisted.test(group.getId());
    }

    /** Answers {@code request} on a node that has no open replica of its group. */
    static void answerWithoutReplica(HostContext host, int nodeId, RaftEnvelope request) {
        if (!request.hasRejoinNonce()) {
            return;
        }
        host.peers()
                .getStream(nodeId)
                .enqueue(RaftEnvelope.newBuilder()
                        .setGroupId(request.getGroupId())
                        .setRejoinStatus(createStatus(host, request.getGroupId(), request.getRejoinNonce())
                                .setNoReplica(true)
                                .setNoLog(!host.logs().hasGroup(request.getGroupId())))
                        .build());
    }

    /** See {@link Replica#getAwaitedNodeIds}. Thread-safe. */
    List<Integer> getAwaitedNodeIds() {
        return awaitedNodeIds;
    }

    /** See {@link Replica#getDamagedNodeIds}. Thread-safe. */
    List<Integer> getDamagedNodeIds() {
        return damagedNodeIds;
    }

    /** See {@link Replica#isAbandoned}. Thread-safe. */
    boolean isAbandoned() {
        return isAbandoned;
    }

    RejoinGate getGate() {
        return gate;
    }

    void onTick() {
        if (gate.getPhase() == RejoinGate.Phase.CAUGHT_UP) {
            return;
        }
        if (group.isPaused()) {
            // The gate needs it before the first message after the pause.
            gate.addReport(host.nodeId(), createLocalReport());
            return;
        }
        long nowMs = host.loop().getTimeMs();
        updateGate();
        boolean isFenced = gate.getPhase() == RejoinGate.Phase.FENCED;
        if (!isFenced && group.getState().leader() != null) {
            nextRequestTimeMs = nowMs + REFRESH_INTERVAL_MS;
        } else if (nowMs >= nextRequestTimeMs) {
            nextRequestTimeMs = nowMs + (isFenced ? REQUEST_INTERVAL_MS : REFRESH_INTERVAL_MS);
            requestReports();
        }
        if (isFenced && nowMs >= warningTimeMs) {
            warningTimeMs = Long.MAX_VALUE;
            LOG.warn("Group {} cannot rejoin: {}", group.getId(), gate.findBlockingReason());
            gate.getHistory().trustFencedReplicas();
        }
    }

    /** Handles the messages of this protocol, and notes the sender of any other. */
    void onMessage(int senderNodeId, RaftEnvelope envelope) {
        if (envelope.hasRejoinNonce()) {
            sendReport(senderNodeId, envelope.getRejoinNonce());
        }
        if (gate.getPhase() == RejoinGate.Phase.CAUGHT_UP) {
            return;
        }
        RaftEnvelope.RejoinStatus status = envelope.getRejoinStatus();
        if (envelope.hasRejoinStatus() && status.getNonce() == nonce) {
            gate.addPlacement(senderNodeId, status.getPlacedNodeIdsList());
            if (status.getNoLog()) {
                gate.addAbsence(senderNodeId);
            } else if (!status.getNoReplica()) {
                gate.addReport(senderNodeId, decodeReport(envelope.getTerm(), status));
            }
            senderNodeIds.add(senderNodeId);
            updateGate();
        } else if (senderNodeIds.add(senderNodeId) && gate.getPhase() == RejoinGate.Phase.FENCED) {
            requestReport(senderNodeId);
        }
    }

    void checkCatchUp() {
        GroupLog log = group.getLog();
        if (gate.getPhase() == RejoinGate.Phase.CATCHING_UP
                && gate.tryFinishCatchUp(log.getState().getLastPosition())) {
            log.markRepaired();
        }
    }

    private void updateGate() {
        gate.addReport(host.nodeId(), createLocalReport());
        gate.addPlacement(host.nodeId(), host.rejoin().placement.apply(group.getId()));
        gate.setSeedNodeIds(host.rejoin().seedNodeIds);
        gate.setExisted(host.rejoin().hasExisted.test(group.getId()));
        gate.setNewGroup(host.rejoin().isNewGroup.test(group.getId()));
        boolean hasMoved = gate.expireAnswersIfMoved();
        boolean isFenced = gate.getPhase() == RejoinGate.Phase.FENCED;
        awaitedNodeIds = isFenced ? gate.getAwaitedNodeIds() : List.of();
        damagedNodeIds = isFenced ? gate.getDamagedMajority() : List.of();
        isAbandoned = isFenced && gate.getHistory().isAbandoned();
        if (hasMoved) {
            nonce = host.runtime().createUniqueId();
            if (!awaitedNodeIds.isEmpty()) {
                requestReports();
            }
        }
        gate.tryLowerLogFloor();
        if (isFenced
                && gate.findBlockingReason() == null
                && host.rejoin()
                        .guard
                        .tryRejoin(group.getId(), gate.getMembers().nodeIds())
                && gate.tryUnfence()
                && gate.getTermFloor() > group.getState().term()) {
            group.getNode().toFollower(gate.getTermFloor());
        }
    }

    /** While its log may be behind, a replica also passes on the membership that its own gate has learned. */
    private RejoinGate.Report createLocalReport() {
        RaftState state = group.getState();
        GroupState stored = group.getLog().getState();
        long membersIndex = state.committedGroupMembers().getLogIndex();
        KnownVoters members = toKnownVoters(membersIndex, state.committedGroupMembers())
                .merge(toKnownVoters(membersIndex, state.effectiveGroupMembers()));
        return new RejoinGate.Report(
                state.term(),
                stored.getLastPosition(),
                state.commitIndex(),
                NodeEndpoint.toNodeIds(state.votingMembers()),
                stored.damaged,
                gate.getPhase() == RejoinGate.Phase.CATCHING_UP ? members.merge(gate.getMembers()) : members,
                group.getLastLedTerm(),
                stored.joining && gate.getPhase() == RejoinGate.Phase.FENCED,
                stored.blank,
                gate.getPhase() == RejoinGate.Phase.FENCED);
    }

    private void requestReports() {
        Stream.of(gate.getMembers().nodeIds(), gate.getAwaitedNodeIds(), senderNodeIds)
                .flatMap(Collection::stream)
                .distinct()
                .filter(nodeId -> nodeId != host.nodeId())
                .forEach(this::requestReport);
    }

    private void requestReport(int nodeId) {
        group.sendWhenSynced(nodeId, RaftEnvelope.newBuilder().setRejoinNonce(nonce));
    }

    private void sendReport(int nodeId, long requestNonce) {
        FollowerState follower = group.findFollower(nodeId);
        if (follower != null) {
            // What the node acknowledged before its restart must not count toward another commit.
            follower.matchIndex(0);
        }
        RejoinGate.Report report = createLocalReport();
        RaftEnvelope.RejoinStatus.Builder status = createStatus(host, group.getId(), requestNonce)
                .setLast(report.last())
                .setCommitIndex(report.commitIndex())
                .addAllVoterNodeIds(report.voterNodeIds())
                .setDamaged(report.damaged())
                .setMembersIndex(report.members().index())
                .addAllMemberNodeIds(report.members().nodeIds())
                .addAllSoleVoterNodeIds(report.members().soleVoterNodeIds())
                .setLedTerm(report.ledTerm())
                .setUnverified(report.unverified())
                .setBlank(report.blank())
                .setFenced(report.fenced());
        group.sendWhenSynced(
                nodeId, RaftEnvelope.newBuilder().setTerm(report.term()).setRejoinStatus(status));
    }

    private static RaftEnvelope.RejoinStatus.Builder createStatus(HostContext host, int groupId, long requestNonce) {
        return RaftEnvelope.RejoinStatus.newBuilder()
                .setNonce(requestNonce)
                .addAllPlacedNodeIds(host.rejoin().placement.apply(groupId));
    }

    private static RejoinGate.Report decodeReport(int term, RaftEnvelope.RejoinStatus status) {
        return new RejoinGate.Report(
                term,
                status.getLast(),
                status.getCommitIndex(),
                status.getVoterNodeIdsList(),
                status.getDamaged(),
                new KnownVoters(
                        status.getMembersIndex(),
                        new TreeSet<>(status.getMemberNodeIdsList()),
                        new TreeSet<>(status.getSoleVoterNodeIdsList())),
                status.getLedTerm(),
                status.getUnverified(),
                status.getBlank(),
                status.getFenced());
    }

    private static KnownVoters toKnownVoters(long committedIndex, RaftGroupMembersState members) {
        return KnownVoters.of(
                committedIndex,
                NodeEndpoint.toNodeIds(members.getMembers()),
                NodeEndpoint.toNodeIds(members.getVotingMembers()));
    }
}

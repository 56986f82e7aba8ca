package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.proto.RaftEnvelope;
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
    private static final long WARNING_DELAY_MS = 10_000;

    private final RaftGroup group;
    private final HostContext host;
    private final RejoinGate gate;
    private final long nonce;
    /** Nodes that have addressed this replica. They may be members that an old disk does not know. */
    private final Set<Integer> senderNodeIds = new TreeSet<>();

    private final long startTimeMs;
    private long nextRequestTimeMs;
    private long warningTimeMs;
    private volatile List<Integer> awaitedNodeIds = List.of();
    private volatile List<Integer> damagedNodeIds = List.of();

    RejoinProtocol(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
        nonce = host.runtime().createUniqueId();
        gate = new RejoinGate(host.nodeId());
        startTimeMs = host.loop().getTimeMs();
        warningTimeMs = startTimeMs + WARNING_DELAY_MS;
        GroupState stored = group.getLog().getState();
        stored.joining |= stored.getLastIndex() == 0;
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
                                .setNoReplica(true))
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

    RejoinGate getGate() {
        return gate;
    }

    void onTick() {
        if (gate.getPhase() == RejoinGate.Phase.CAUGHT_UP) {
            return;
        }
        if (host.rejoin().lossAccepted) {
            gate.acceptLoss(host.rejoin().lostNodeIds);
        }
        tryUnfence();
        long nowMs = host.loop().getTimeMs();
        if (gate.getPhase() == RejoinGate.Phase.FENCED && nowMs >= nextRequestTimeMs) {
            nextRequestTimeMs = nowMs + REQUEST_INTERVAL_MS;
            Stream.of(gate.getMembers().nodeIds(), awaitedNodeIds, senderNodeIds)
                    .flatMap(Collection::stream)
                    .distinct()
                    .filter(nodeId -> nodeId != host.nodeId())
                    .forEach(this::requestReport);
            if (nowMs >= warningTimeMs) {
                warningTimeMs = Long.MAX_VALUE;
                LOG.warn("Group {} cannot rejoin: {}", group.getId(), gate.findObstacle());
            }
        }
    }

    /** Handles the messages of this protocol, and notes the sender of any other. */
    void onMessage(int senderNodeId, RaftEnvelope envelope) {
        if (envelope.hasRejoinNonce()) {
            sendReport(senderNodeId, envelope.getRejoinNonce());
        }
        if (gate.getPhase() != RejoinGate.Phase.FENCED) {
            return;
        }
        RaftEnvelope.RejoinStatus status = envelope.getRejoinStatus();
        if (envelope.hasRejoinStatus() && status.getNonce() == nonce) {
            gate.addPlacement(senderNodeId, status.getPlacedNodeIdsList());
            if (!status.getNoReplica()) {
                gate.addReport(senderNodeId, decodeReport(envelope.getTerm(), status));
            }
            senderNodeIds.add(senderNodeId);
            tryUnfence();
        } else if (senderNodeIds.add(senderNodeId)) {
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

    private void tryUnfence() {
        if (gate.getPhase() != RejoinGate.Phase.FENCED) {
            return;
        }
        gate.addReport(host.nodeId(), createLocalReport());
        gate.addPlacement(host.nodeId(), host.rejoin().placement.apply(group.getId()));
        gate.setSeedNodeIds(host.rejoin().seedNodeIds);
        for (int nodeId : awaitedNodeIds) {
            if (host.peers().getStream(nodeId).wasUnboundSince(startTimeMs)) {
                // Such a seed has no view, and can join only after this node serves.
                gate.addPlacement(nodeId, List.of());
            }
        }
        awaitedNodeIds = gate.getAwaitedNodeIds();
        damagedNodeIds = gate.getDamagedMajority();
        if (gate.tryUnfence() && gate.getTermFloor() > group.getState().term()) {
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
                stored.joining && gate.getPhase() == RejoinGate.Phase.FENCED);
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
                .setUnverified(report.unverified());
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
                status.getUnverified());
    }

    private static KnownVoters toKnownVoters(long committedIndex, RaftGroupMembersState members) {
        return KnownVoters.of(
                committedIndex,
                NodeEndpoint.toNodeIds(members.getMembers()),
                NodeEndpoint.toNodeIds(members.getVotingMembers()));
    }
}

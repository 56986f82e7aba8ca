package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.proto.RaftEnvelope;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges the reports on which the {@link RejoinGate} of one replica decides. */
final class RejoinProtocol {
    private static final Logger LOG = LoggerFactory.getLogger(RejoinProtocol.class);
    private static final SecureRandom NONCES = new SecureRandom();
    private static final long REQUEST_INTERVAL_MS = 100;
    private static final long WARNING_DELAY_MS = 10_000;

    private final RaftGroup group;
    private final HostContext host;
    private final RejoinGate gate;
    private final long nonce = NONCES.nextLong();
    /** Nodes that have addressed this replica. They may be members that an old disk does not know. */
    private final Set<Integer> senderNodeIds = new HashSet<>();

    private long nextRequestTimeMs;
    private long warningTimeMs;

    RejoinProtocol(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
        gate = new RejoinGate(host.nodeId());
        warningTimeMs = host.loop().getTimeMs() + WARNING_DELAY_MS;
    }

    RejoinGate getGate() {
        return gate;
    }

    void onTick() {
        if (gate.getPhase() == RejoinGate.Phase.CAUGHT_UP) {
            return;
        }
        if (host.lossAccepted().get()) {
            gate.acceptLoss(host.lostNodeIds());
        }
        tryUnfence();
        long nowMs = host.loop().getTimeMs();
        if (gate.getPhase() == RejoinGate.Phase.FENCED && nowMs >= nextRequestTimeMs) {
            nextRequestTimeMs = nowMs + REQUEST_INTERVAL_MS;
            Stream.concat(gate.getVoterNodeIds().stream(), senderNodeIds.stream())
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
            gate.addReport(
                    senderNodeId,
                    new RejoinGate.Report(
                            envelope.getTerm(),
                            status.getLast(),
                            status.getCommitIndex(),
                            status.getVoterNodeIdsList(),
                            status.getDamaged()));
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
        gate.addReport(host.nodeId(), createLocalReport());
        gate.setPlacement(host.getPlacement(group.getId()));
        if (gate.tryUnfence() && gate.getTermFloor() > group.getState().term()) {
            group.getNode().toFollower(gate.getTermFloor());
        }
    }

    private RejoinGate.Report createLocalReport() {
        RaftState state = group.getState();
        GroupState stored = group.getLog().getState();
        return new RejoinGate.Report(
                state.term(),
                stored.getLastPosition(),
                state.commitIndex(),
                NodeEndpoint.toNodeIds(state.votingMembers()),
                stored.damaged);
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
        RaftEnvelope.RejoinStatus.Builder status = RaftEnvelope.RejoinStatus.newBuilder()
                .setNonce(requestNonce)
                .setLast(report.last())
                .setCommitIndex(report.commitIndex())
                .addAllVoterNodeIds(report.voterNodeIds())
                .setDamaged(report.damaged());
        group.sendWhenSynced(
                nodeId, RaftEnvelope.newBuilder().setTerm(report.term()).setRejoinStatus(status));
    }
}

package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.proto.RaftEnvelope.LagProbe;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a leader that is paused, slow or badly connected, long before its timeout, which grows with its delays. A follower
 * whose leader is late probes the other voters. If a majority finds the leader far later than each other, it ignores the leader
 * and elects another. If only one follower does, the leader passes its leadership to a voter that reaches both. This only drops
 * messages and starts elections, so it cannot affect safety. For the event loop only.
 */
final class LeaderComparison {
    private static final int NO_NODE = -1;

    /** A healthy leader sends at least a heartbeat in this time. */
    private static final long PROBE_DELAY_MS = 120;

    private static final long REPORT_VALIDITY_MS = 150;

    /** Two followers notice the same pause at most this far apart. */
    private static final long MIN_CUT_OFF_MS = 100;

    /** A slow node keeps up for moments, and would be outvoted right after a transfer that starts in one. */
    private static final long LAG_MEMORY_MS = 2_000;

    private record Reports(long firstTimeMs, long lastTimeMs) {}

    private final RaftGroup group;
    private final HostContext host;

    /** By follower, its latest series of reports that the leader lags. */
    private final Map<Integer, Reports> reports = new HashMap<>();

    /** By follower, when this leader last saw it lag, if that was within {@link #LAG_MEMORY_MS}. */
    private final Map<Integer, Long> lagTimesMs = new HashMap<>();

    /** The leader of {@link #term}, also after its timeout. */
    private int leaderId = NO_NODE;

    private int term;
    private int outvotedId = NO_NODE;
    private long outvotedUntilMs;

    LeaderComparison(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    void onTick() {
        long nowMs = host.loop().getTimeMs();
        recordLaggingFollowers(nowMs);
        if (!refreshLeader() || !isLeaderLate(nowMs)) {
            return;
        }
        for (int nodeId : listOtherVoterIds()) {
            sendProbe(nodeId, lagsBehind(leaderId, nodeId) ? LagProbe.LAG_PROBE_LEADER_LAGS : LagProbe.LAG_PROBE_PLAIN);
        }
        outvoteIfAgreed(nowMs);
    }

    void onProbe(int senderId, RaftEnvelope envelope) {
        group.sendNow(senderId, RaftEnvelope.newBuilder());
        if (envelope.getTerm() != group.getState().term()) {
            return;
        }
        if (envelope.getLagProbe() == LagProbe.LAG_PROBE_LEADER_LAGS && refreshLeader()) {
            onLagReport(senderId, host.loop().getTimeMs());
        } else if (envelope.getLagProbe() == LagProbe.LAG_PROBE_OFFERS_TO_LEAD
                && group.isLeading()
                && group.getState().leadershipTransferState() == null
                && listOtherVoterIds().stream().anyMatch(nodeId -> lagsBehind(nodeId, senderId))) {
            var _ = group.getNode().transferLeadership(new NodeEndpoint(senderId));
        }
    }

    /** Returns whether {@code envelope} would prolong or renew the leadership of a node that a majority has just outvoted. */
    boolean shouldDrop(int senderId, RaftEnvelope envelope) {
        return senderId == outvotedId
                && host.loop().getTimeMs() < outvotedUntilMs
                && (envelope.hasAppend() || envelope.hasVoteRequest());
    }

    /**
     * On the leader, returns whether {@code followerId} lags behind another follower, or has recently lagged while another has not. It
     * would not stay the leader.
     */
    boolean isLagging(int followerId) {
        List<Integer> voterIds = listOtherVoterIds();
        return lagsBehindAny(followerId, voterIds)
                || (lagTimesMs.containsKey(followerId) && !lagTimesMs.keySet().containsAll(voterIds));
    }

    /** Returns whether this leader and the followers that it has heard within two heartbeats are a majority. */
    boolean hearsMajority() {
        List<Integer> voterIds = listOtherVoterIds();
        long nowMs = host.loop().getTimeMs();
        long maxSilenceMs = 2 * PROBE_DELAY_MS + getAllowanceMs();
        return isMajorityWithSelf(
                voterIds.stream()
                        .filter(nodeId -> host.timeouts().getSilenceMs(nodeId, nowMs) <= maxSilenceMs)
                        .count(),
                voterIds);
    }

    private static boolean isMajorityWithSelf(long otherCount, List<Integer> otherVoterIds) {
        return 2 * (1 + otherCount) > otherVoterIds.size() + 1;
    }

    private void recordLaggingFollowers(long nowMs) {
        lagTimesMs.values().removeIf(timeMs -> nowMs - timeMs > LAG_MEMORY_MS);
        if (group.isLeading()) {
            List<Integer> voterIds = listOtherVoterIds();
            for (int nodeId : voterIds) {
                if (lagsBehindAny(nodeId, voterIds)) {
                    lagTimesMs.put(nodeId, nowMs);
                }
            }
        }
    }

    private boolean lagsBehindAny(int nodeId, List<Integer> otherNodeIds) {
        return otherNodeIds.stream().anyMatch(otherNodeId -> lagsBehind(nodeId, otherNodeId));
    }

    private void onLagReport(int senderId, long nowMs) {
        Reports previous = reports.get(senderId);
        long firstTimeMs = previous != null && isValid(previous, nowMs) ? previous.firstTimeMs() : nowMs;
        reports.put(senderId, new Reports(firstTimeMs, nowMs));
        if (isLeaderLate(nowMs)) {
            outvoteIfAgreed(nowMs);
        } else if (nowMs - firstTimeMs >= MIN_CUT_OFF_MS) {
            sendProbe(leaderId, LagProbe.LAG_PROBE_OFFERS_TO_LEAD);
        }
    }

    private void outvoteIfAgreed(long nowMs) {
        List<Integer> voterIds = listOtherVoterIds();
        List<Integer> agreeingIds = voterIds.stream()
                .filter(nodeId -> isValid(reports.get(nodeId), nowMs) && lagsBehind(leaderId, nodeId))
                .toList();
        if (isMajorityWithSelf(agreeingIds.size(), voterIds) && nowMs >= outvotedUntilMs) {
            agreeingIds.forEach(nodeId -> sendProbe(nodeId, LagProbe.LAG_PROBE_LEADER_LAGS));
            outvotedId = leaderId;
            outvotedUntilMs = nowMs + RaftTiming.LEADER_TIMEOUT_MS;
            host.metrics().outvotedLeaders().increment();
            group.onLeaderFailed(leaderId);
        }
    }

    /** Returns whether this replica may campaign, and knows another node as the leader of its term. */
    private boolean refreshLeader() {
        if (term != group.getState().term()) {
            term = group.getState().term();
            leaderId = NO_NODE;
            reports.clear();
        }
        RaftEndpoint leader = group.getState().leader();
        if (leader != null) {
            leaderId = NodeEndpoint.getNodeId(leader);
        }
        return leaderId != NO_NODE
                && leaderId != host.nodeId()
                && group.getState().role() == RaftRole.FOLLOWER
                && group.mayCampaign();
    }

    private boolean isLeaderLate(long nowMs) {
        PeerTimeouts timeouts = host.timeouts();
        return Math.max(timeouts.getDelayMs(leaderId, nowMs), timeouts.getSilenceMs(leaderId, nowMs))
                > PROBE_DELAY_MS + getAllowanceMs();
    }

    private boolean lagsBehind(int nodeId, int otherNodeId) {
        return host.timeouts()
                .lagsBehind(nodeId, otherNodeId, getAllowanceMs(), host.loop().getTimeMs());
    }

    private long getAllowanceMs() {
        return host.runtime().getTickSchedule().ageAllowance().toMillis() / 2;
    }

    private void sendProbe(int nodeId, LagProbe probe) {
        host.timeouts().recordSend(nodeId, host.loop().getTimeMs());
        group.sendNow(nodeId, RaftEnvelope.newBuilder().setTerm(term).setLagProbe(probe));
    }

    private List<Integer> listOtherVoterIds() {
        return NodeEndpoint.toNodeIds(group.getState().remoteVotingMembers());
    }

    private static boolean isValid(@Nullable Reports series, long nowMs) {
        return series != null && nowMs - series.lastTimeMs() <= REPORT_VALIDITY_MS;
    }
}

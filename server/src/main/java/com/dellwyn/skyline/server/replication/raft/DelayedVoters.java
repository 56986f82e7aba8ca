package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftEnvelope;
import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the voters of one group that should not lead it, because a majority without them has much shorter round trips.
 * The leader timeout grows with the round trip, so it never replaces such a leader. For the event loop only.
 */
final class DelayedVoters {
    /** A delay that all nodes share, as in an overload, must cause no election. */
    private static final int MIN_ROUND_TRIP_RATIO = 4;

    private final RaftGroup group;
    private final HostContext host;

    /** The followers whose last result said that this leader is delayed. */
    private final Set<Integer> reporterNodeIds = new HashSet<>();

    DelayedVoters(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    /** Followers send each other nothing, so those of a slow leader measure their round trips with empty messages. */
    void onTick() {
        RaftEndpoint leader = group.getState().leader();
        long nowMs = host.loop().getTimeMs();
        if (group.getState().role() == RaftRole.LEADER) {
            return;
        }
        reporterNodeIds.clear();
        if (leader != null && host.timeouts().isSlow(NodeEndpoint.getNodeId(leader), nowMs)) {
            for (int nodeId : getOtherVoterIds()) {
                if (host.timeouts().tryStartProbe(nodeId, nowMs)) {
                    group.sendNow(nodeId, RaftEnvelope.newBuilder());
                }
            }
        }
    }

    /** Returns whether this replica is part of a majority whose round trips are much shorter than that to {@code nodeId}. */
    boolean isDelayed(int nodeId) {
        PeerTimeouts timeouts = host.timeouts();
        long nowMs = host.loop().getTimeMs();
        if (!timeouts.isSlow(nodeId, nowMs) || !group.mayCampaign()) {
            return false;
        }
        long limitMs = timeouts.getRoundTripMs(nodeId, nowMs) / MIN_ROUND_TRIP_RATIO;
        return isMajority(1
                + getOtherVoterIds().stream()
                        .filter(id -> timeouts.getRoundTripMs(id, nowMs) <= limitMs)
                        .count());
    }

    void recordReport(int followerNodeId, boolean isLeaderDelayed) {
        if (isLeaderDelayed) {
            reporterNodeIds.add(followerNodeId);
        } else {
            reporterNodeIds.remove(followerNodeId);
        }
    }

    /** Returns whether this replica leads, and a majority of the voters reports it as delayed. */
    boolean shouldStepDown() {
        return !reporterNodeIds.isEmpty()
                && isMajority(getOtherVoterIds().stream()
                        .filter(id -> reporterNodeIds.contains(id) && group.isResponsive(id))
                        .count());
    }

    private List<Integer> getOtherVoterIds() {
        return NodeEndpoint.toNodeIds(group.getState().remoteVotingMembers());
    }

    private boolean isMajority(long voterCount) {
        return 2 * voterCount > getOtherVoterIds().size() + 1;
    }
}

package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftEnvelope;
import com.dellwyn.skyline.server.replication.log.GroupState;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Prevents most split votes. Followers time out together when their leader dies, and each would grant the other's
 * pre-vote. Here, of two simultaneous requests with equal logs only one is answered, and a replica that grants a
 * pre-vote or a vote pauses its own campaign. It only drops messages, so it cannot affect safety.
 */
final class PreVoteArbiter {
    /** Shorter than the interval between pre-votes, so that a replica that cannot win blocks no other for long. */
    private static final long CONTENTION_WINDOW_MS = 60;

    /** How long the other voters of a group that has just started leave the first election to the preferred one. */
    private static final long FIRST_ELECTION_DELAY_MS = 1_000;

    /** MicroRaft does not restart its timer when it votes, and would depose the winner before its first heartbeat. */
    private static final long VOTE_PAUSE_MS = 300;

    /** How long the other followers leave the election to the preferred one after the leader's process ended. */
    private static final long SUCCESSION_DELAY_MS = 200;

    private static final int GOLDEN_RATIO_FRACTION = 0x9E3779B9;

    private final int groupId;
    private final int localNodeId;
    private final LongUnaryOperator durationScaler;
    private boolean isFirstElection = true;
    private long contendingUntilMs;
    private long pausedUntilMs;
    private long votePauseEndMs;

    /** {@code durationScaler} lengthens the pauses while peers are slow. */
    PreVoteArbiter(int groupId, int localNodeId, LongUnaryOperator durationScaler) {
        this.durationScaler = durationScaler;
        this.groupId = groupId;
        this.localNodeId = localNodeId;
    }

    /** The preferred voter rotates with the group id, so that a cluster starts with evenly spread leaders. */
    boolean tryRequestPreVote(List<Integer> voterNodeIds, long nowMs) {
        if (isFirstElection) {
            isFirstElection = false;
            long rank =
                    voterNodeIds.stream().filter(nodeId -> nodeId < localNodeId).count();
            if (rank != Math.floorMod(groupId, voterNodeIds.size())) {
                pauseCampaign(FIRST_ELECTION_DELAY_MS, nowMs);
            }
        }
        if (nowMs < pausedUntilMs) {
            return false;
        }
        contendingUntilMs = nowMs + CONTENTION_WINDOW_MS;
        return true;
    }

    /**
     * Returns whether this replica is the preferred successor. The followers notice the end of a process at different
     * times, and the first would win every group.
     */
    boolean onLeaderEnded(List<Integer> otherVoterNodeIds, long nowMs) {
        long rank = otherVoterNodeIds.stream()
                .filter(nodeId -> nodeId < localNodeId)
                .count();
        boolean isPreferred = rank == selectRank(otherVoterNodeIds.size());
        if (!isPreferred) {
            pauseCampaign(SUCCESSION_DELAY_MS, nowMs);
        }
        return isPreferred;
    }

    void onPreVoteGranted(long nowMs) {
        pauseCampaign(CONTENTION_WINDOW_MS, nowMs);
    }

    /** The winner's first heartbeat arrives no sooner than {@code roundTripMs} after the vote. */
    void onVoteGranted(long roundTripMs, long nowMs) {
        pauseCampaign(VOTE_PAUSE_MS, nowMs);
        pausedUntilMs = Math.max(pausedUntilMs, nowMs + roundTripMs + VOTE_PAUSE_MS);
        votePauseEndMs = pausedUntilMs;
    }

    /** Records that the group has a leader. */
    void onAppend() {
        isFirstElection = false;
    }

    boolean shouldDrop(int senderNodeId, RaftEnvelope envelope, GroupState local, long nowMs) {
        if (envelope.getVoteResult().getPreVote() && envelope.getVoteResult().getGranted()) {
            // This grant answers a request from before this replica's vote. MicroRaft would count it for the term after
            // the winner's.
            return nowMs < votePauseEndMs;
        }
        if (!envelope.getVoteRequest().getPreVote() || nowMs >= contendingUntilMs) {
            return false;
        }
        // The direction of the comparison varies between groups, which spreads their leaders.
        boolean localWins = (localNodeId < senderNodeId) == (selectRank(2) == 0);
        return localWins && envelope.getVoteRequest().getLast().equals(local.getLastPosition());
    }

    /**
     * Returns a rank below {@code rankCount}. The groups of one node have ids at a regular stride, so a remainder could
     * give them all to one follower. Multiples of the golden ratio are evenly spread at any stride.
     */
    private int selectRank(int rankCount) {
        return (int) ((Integer.toUnsignedLong(groupId * GOLDEN_RATIO_FRACTION) * rankCount) >>> Integer.SIZE);
    }

    private void pauseCampaign(long durationMs, long nowMs) {
        pausedUntilMs = Math.max(pausedUntilMs, nowMs + durationScaler.applyAsLong(durationMs));
    }
}

package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.proto.RaftEnvelope;

/**
 * Prevents most split votes. Followers time out together when their leader dies, and each would grant the other's
 * pre-vote. Here, of two simultaneous requests with equal logs only one is answered, and a replica that grants a
 * pre-vote pauses its own campaign. It only drops messages, so it cannot affect safety.
 */
final class PreVoteArbiter {
    /** Shorter than the interval between pre-votes, so that a replica that cannot win blocks no other for long. */
    private static final long CONTENTION_WINDOW_MS = 60;

    private final int groupId;
    private final int localNodeId;
    private long contendingUntilMs;
    private long pausedUntilMs;

    PreVoteArbiter(int groupId, int localNodeId) {
        this.groupId = groupId;
        this.localNodeId = localNodeId;
    }

    boolean tryRequestPreVote(long nowMs) {
        if (nowMs < pausedUntilMs) {
            return false;
        }
        contendingUntilMs = nowMs + CONTENTION_WINDOW_MS;
        return true;
    }

    void onPreVoteGranted(long nowMs) {
        pausedUntilMs = nowMs + CONTENTION_WINDOW_MS;
    }

    boolean shouldDrop(int senderNodeId, RaftEnvelope envelope, GroupState local, long nowMs) {
        if (!envelope.getVoteRequest().getPreVote() || nowMs >= contendingUntilMs) {
            return false;
        }
        // The direction of the comparison alternates between groups, which spreads their leaders.
        boolean localWins = (localNodeId < senderNodeId) == (groupId % 2 == 0);
        return localWins && envelope.getVoteRequest().getLast().equals(local.getLastPosition());
    }
}

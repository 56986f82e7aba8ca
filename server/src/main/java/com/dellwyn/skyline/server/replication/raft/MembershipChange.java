package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.proto.RaftMembers;
import com.dellwyn.skyline.server.replication.KnownVoters;
import com.dellwyn.skyline.server.replication.RejoinGate;
import io.microraft.impl.state.RaftState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Moves a group to a new set of voters, one log entry at a time: a new node joins as a learner, catches up, is
 * promoted, and only then an old one is removed. Each step follows from the current membership, so a change that was
 * interrupted continues when it is requested again.
 *
 * <p>Three rules serve the {@link RejoinGate}. A third voter is promoted only while no entry is uncommitted. The last
 * other voter is demoted before it is removed. And the final membership is appended twice, which proves to a restarted
 * replica that it is committed.
 *
 * <p>A leader that must go transfers its leadership, which ends the change. It forwards no request to its successor,
 * because that could arrive after a newer change, and undo it.
 */
final class MembershipChange {
    private static final int MAX_PROMOTION_LAG_ENTRIES = 64;
    private static final long RETRY_DELAY_MS = 50;
    /** How long a promotion waits for a moment without uncommitted entries before it pauses writes. */
    private static final long WRITE_PAUSE_DELAY_MS = 500;

    private final RaftGroup group;
    private final HostContext host;
    private final List<Integer> targetNodeIds;
    private final Set<Integer> addedLearnerIds;
    private final CompletableFuture<Void> result;
    private final int term;

    private boolean waiting;
    private boolean confirmed;
    private long retryTimeMs;
    private long writePauseTimeMs = Long.MAX_VALUE;

    /** {@code addedLearnerIds} is updated, and outlives the change. */
    MembershipChange(
            RaftGroup group,
            HostContext host,
            List<Integer> targetNodeIds,
            Set<Integer> addedLearnerIds,
            CompletableFuture<Void> result) {
        this.addedLearnerIds = addedLearnerIds;
        this.group = group;
        this.host = host;
        this.targetNodeIds = targetNodeIds;
        this.result = result;
        term = group.getState().term();
    }

    /** 4, 6 or more voters tolerate no more failures than one fewer, so a group only passes through such sizes. */
    static boolean isValidTarget(List<Integer> nodeIds) {
        int count = nodeIds.size();
        return (count == 2 || count % 2 == 1) && Set.copyOf(nodeIds).size() == count;
    }

    /** Ends this change in favor of a newer request. One for the same voters shares its outcome. */
    void yieldTo(MembershipChange newer) {
        if (Set.copyOf(targetNodeIds).equals(Set.copyOf(newer.targetNodeIds))) {
            var unused = newer.result.thenRun(() -> result.complete(null));
        } else {
            result.completeExceptionally(
                    RaftFailures.createUnknownOutcome("replaced by a change to nodes " + newer.targetNodeIds));
        }
    }

    boolean isDone() {
        return result.isDone();
    }

    boolean isPausingWrites() {
        return !result.isDone() && host.loop().getTimeMs() >= writePauseTimeMs;
    }

    /** Takes the next step, if the previous one has finished. */
    void advance() {
        if (waiting || result.isDone() || host.loop().getTimeMs() < retryTimeMs) {
            return;
        }
        RaftState state = group.getState();
        if (!group.isLeading() || state.term() != term) {
            result.completeExceptionally(
                    RaftFailures.createUnknownOutcome("leadership ended during the membership change"));
        } else if (state.committedGroupMembers().getLogIndex()
                        == state.effectiveGroupMembers().getLogIndex()
                && state.leadershipTransferState() == null) {
            // MicroRaft would accept the removal of a transfer's target, and then fail.
            takeStep(RaftModels.toMembers(state.members(), state.votingMembers()));
        }
    }

    private void takeStep(RaftMembers members) {
        List<Integer> voters = new ArrayList<>(members.getVoterNodeIdsList());
        List<Integer> learners = new ArrayList<>(members.getLearnerNodeIdsList());
        long pauseTimeMs = writePauseTimeMs;
        writePauseTimeMs = Long.MAX_VALUE;
        if (voters.size() == 1 && learners.stream().anyMatch(this::mayBeUnawareOfDemotion)) {
            return;
        }
        Optional<Integer> successor = targetNodeIds.stream()
                .filter(nodeId -> voters.contains(nodeId) && isCaughtUp(nodeId))
                .findFirst();
        Optional<Integer> joining = targetNodeIds.stream()
                .filter(nodeId -> !voters.contains(nodeId))
                .findFirst();
        Optional<Integer> leaving = voters.stream()
                .filter(nodeId -> !targetNodeIds.contains(nodeId) && nodeId != host.nodeId())
                .min(Comparator.comparing(group::isResponsive));
        boolean leaderStays = targetNodeIds.contains(host.nodeId());
        if (!leaderStays && successor.isPresent()) {
            awaitStep(group.getNode().transferLeadership(new NodeEndpoint(successor.get())));
        } else if (learners.retainAll(targetNodeIds)) {
            proposeMembers(voters, learners);
        } else if (leaving.isPresent()
                && voters.size() > Math.max(targetNodeIds.size(), joining.isPresent() ? KnownVoters.PAIR_SIZE : 1)) {
            voters.remove(leaving.get());
            if (voters.size() == 1) {
                learners.add(leaving.get());
                addedLearnerIds.remove(leaving.get());
            }
            proposeMembers(voters, learners);
        } else if (joining.isEmpty()) {
            if (leaderStays && confirmed) {
                result.complete(null);
            } else if (leaderStays) {
                awaitStep(replicateMembers(voters, learners).thenRun(() -> confirmed = true));
            }
        } else if (!learners.contains(joining.get())) {
            learners.add(joining.get());
            addedLearnerIds.add(joining.get());
            proposeMembers(voters, learners);
        } else if (isCaughtUp(joining.get())) {
            RaftState state = group.getState();
            if (voters.size() == KnownVoters.PAIR_SIZE
                    && state.commitIndex() < state.log().lastLogOrSnapshotIndex()) {
                // Such an entry could commit on the leader and on a log whose replica does not know that it votes.
                writePauseTimeMs = Math.min(pauseTimeMs, host.loop().getTimeMs() + WRITE_PAUSE_DELAY_MS);
                return;
            }
            learners.remove(joining.get());
            addedLearnerIds.remove(joining.get());
            voters.add(joining.get());
            proposeMembers(voters, learners);
        }
    }

    /**
     * Returns whether {@code learnerId} may not have stored its demotion. Together with an old disk of the sole voter,
     * it would restore their earlier membership.
     */
    private boolean mayBeUnawareOfDemotion(int learnerId) {
        return !addedLearnerIds.contains(learnerId)
                && group.getMatchIndex(learnerId)
                        < group.getState().committedGroupMembers().getLogIndex();
    }

    private boolean isCaughtUp(int nodeId) {
        RaftState state = group.getState();
        long requiredIndex =
                Math.max(state.committedGroupMembers().getLogIndex(), state.commitIndex() - MAX_PROMOTION_LAG_ENTRIES);
        return group.getMatchIndex(nodeId) >= Math.max(1, requiredIndex) && group.isResponsive(nodeId);
    }

    private void proposeMembers(List<Integer> voters, List<Integer> learners) {
        awaitStep(replicateMembers(voters, learners));
    }

    private CompletableFuture<?> replicateMembers(List<Integer> voters, List<Integer> learners) {
        RaftMembers members = RaftMembers.newBuilder()
                .addAllVoterNodeIds(voters)
                .addAllLearnerNodeIds(learners)
                .build();
        return group.getNode().replicate(RaftModels.toOperation(members));
    }

    /** A failed step is repeated until the request times out. */
    private void awaitStep(CompletableFuture<?> step) {
        waiting = true;
        var unused = step.whenComplete((value, error) -> {
            waiting = false;
            if (error != null) {
                retryTimeMs = host.loop().getTimeMs() + RETRY_DELAY_MS;
            }
        });
    }
}

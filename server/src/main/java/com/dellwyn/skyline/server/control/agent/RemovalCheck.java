package com.dellwyn.skyline.server.control.agent;

import com.dellwyn.skyline.server.proto.Membership;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** One round of asking a group whether it has removed the local replica. One thread only. */
final class RemovalCheck {
    private final int nodeId;
    private final Replica<?> replica;
    private final long deadlineMs;
    private final Map<Integer, Future<Membership>> calls = new TreeMap<>();

    /** Asks the voters of {@code replica}, which must have started, and the {@code hostIds} of the view. */
    RemovalCheck(
            int nodeId,
            Replica<?> replica,
            List<Integer> hostIds,
            IntFunction<Future<Membership>> fetcher,
            long nowMs) {
        this.nodeId = nodeId;
        this.replica = replica;
        deadlineMs = nowMs + MembershipExchange.CALL_TIMEOUT.toMillis();
        Stream.concat(replica.getMemberNodeIds().stream(), hostIds.stream())
                .filter(peerId -> peerId != nodeId)
                .forEach(peerId -> {
                    var unused = calls.computeIfAbsent(peerId, fetcher::apply);
                });
    }

    /** Answers expire, because the group can add the replica again. */
    boolean hasExpired(long nowMs) {
        return nowMs >= deadlineMs;
    }

    /**
     * Returns whether the answers so far prove the removal. For the control group, the confirmed membership need not
     * follow the local one, because the views can replace the state of an earlier control group.
     */
    boolean isRemovalProven(int groupId) {
        // A copy, because calls complete on other threads meanwhile.
        Map<Integer, Membership> answers = new TreeMap<>();
        calls.forEach((peerId, call) -> {
            if (call.state() == Future.State.SUCCESS) {
                answers.put(peerId, call.resultNow());
            }
        });
        return provesRemoval(
                nodeId,
                groupId == ReplicaHost.CONTROL_GROUP_ID
                        ? Membership.getDefaultInstance()
                        : MembershipExchange.describeMembership(replica, false),
                answers);
    }

    /**
     * Returns whether a leader has confirmed a membership without {@code nodeId} that follows the {@code local} one. Empty
     * nodes that have founded the group again also have a leader. So the two memberships must share a voter, unless every
     * other local voter has deleted its replica.
     */
    static boolean provesRemoval(int nodeId, Membership local, Map<Integer, Membership> answers) {
        List<Integer> voterIds = local.getVoterNodeIdsList();
        boolean haveOtherVotersLeft = voterIds.stream()
                .allMatch(id -> id == nodeId || Membership.getDefaultInstance().equals(answers.get(id)));
        return answers.values().stream()
                .filter(answer ->
                        answer.getConfirmed() && !answer.getVoterNodeIdsList().contains(nodeId))
                .anyMatch(answer -> !voterIds.contains(nodeId)
                        || (answer.getLogIndex() > local.getLogIndex()
                                && (haveOtherVotersLeft
                                        || !Collections.disjoint(voterIds, answer.getVoterNodeIdsList()))));
    }
}

package com.dellwyn.skyline.server.control.agent;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.replication.Replica;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.google.common.collect.Sets;
import io.grpc.Status;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes the memberships of the groups that this node leads, and transfers their leaderships. One thread only. */
final class LocalLeaderships {
    private static final Logger LOG = LoggerFactory.getLogger(LocalLeaderships.class);

    private final int nodeId;
    private final Map<Integer, Replica<?>> replicas;

    /** The membership change or leadership transfer in progress, by group. */
    private final Map<Integer, CompletableFuture<?>> operations = new HashMap<>();

    /** {@code replicas} is a live view of the node's replicas, by group. */
    LocalLeaderships(int nodeId, Map<Integer, Replica<?>> replicas) {
        this.nodeId = nodeId;
        this.replicas = replicas;
    }

    void onReplicaDeleted(int groupId) {
        operations.remove(groupId);
    }

    /** The control leader must have just confirmed {@code view}: an older one could undo a completed move. */
    void changeMemberships(StateView view) {
        replicas.forEach((groupId, replica) -> {
            GroupPlacement group = view.getPlacement(groupId);
            List<Integer> targetIds = StateView.getVoterNodeIds(group);
            if (isIdleLeader(groupId, replica)
                    && belongsToPlacement(view, groupId, replica)
                    && !Set.copyOf(replica.getMemberNodeIds()).equals(Set.copyOf(targetIds))
                    && !wouldLoseLiveVoter(group, replica.getMemberNodeIds(), replica.getSilentNodeIds())) {
                trackOperation(groupId, "membership change to nodes " + targetIds, replica.changeMembers(targetIds));
            }
        });
    }

    void transferLeadership(int groupId, int targetId) {
        Replica<?> replica = replicas.get(groupId);
        if (replica != null && isIdleLeader(groupId, replica)) {
            trackOperation(groupId, "leadership transfer to node " + targetId, replica.transferLeadership(targetId));
        }
    }

    /** Starts a transfer of each leadership, and returns whether any is left that another node could take. */
    boolean transferAllLeaderships(StateView view, int attempt) {
        int startedCount = 0;
        for (int groupId : replicas.keySet()) {
            startedCount += transferToSuccessor(view, groupId, startedCount + attempt) ? 1 : 0;
        }
        return startedCount > 0;
    }

    /** Returns whether this node leads the group and has a successor. Consecutive {@code index} values rotate through those. */
    boolean transferToSuccessor(StateView view, int groupId, int index) {
        String role = groupId == ReplicaHost.CONTROL_GROUP_ID ? Roles.CONTROL : Roles.PARTITION;
        List<Integer> successorIds = view.getPlacement(groupId).getTargetNodeIdsList().stream()
                .filter(id -> id != nodeId
                        && view.findMember(id)
                                .filter(member -> Observation.isAssignable(member, role))
                                .isPresent())
                .sorted()
                .toList();
        Replica<?> replica = replicas.get(groupId);
        if (replica == null || !isLeader(replica) || successorIds.isEmpty()) {
            return false;
        }
        transferLeadership(groupId, successorIds.get(index % successorIds.size()));
        return true;
    }

    /**
     * Returns whether {@code group} suspends other voters than {@code silentIds}, which this leader does not hear. A
     * node can be silent to control alone, and a view can predate another failure. The two remaining voters tolerate no
     * failure, so the leader must then keep the membership.
     */
    static boolean wouldLoseLiveVoter(GroupPlacement group, List<Integer> voterIds, List<Integer> silentIds) {
        Set<Integer> removedIds = Sets.difference(Set.copyOf(voterIds), Set.copyOf(StateView.getVoterNodeIds(group)));
        return group.getSuspendedNodeIdsCount() > 0
                && !removedIds.isEmpty()
                && !removedIds.equals(Set.copyOf(silentIds));
    }

    /** A replica whose voters are all outside the placement may have another log, which must not reach the hosts. */
    static boolean belongsToPlacement(StateView view, int groupId, Replica<?> replica) {
        return !Collections.disjoint(StateView.getHostNodeIds(view.getPlacement(groupId)), replica.getMemberNodeIds());
    }

    boolean isLeader(Replica<?> replica) {
        return replica.getLeaderNodeId().equals(OptionalInt.of(nodeId));
    }

    boolean isIdleLeader(int groupId, Replica<?> replica) {
        CompletableFuture<?> operation = operations.get(groupId);
        return isLeader(replica) && (operation == null || operation.isDone());
    }

    private void trackOperation(int groupId, String description, CompletableFuture<Void> operation) {
        operations.put(groupId, operation.whenComplete((_, error) -> {
            if (error == null) {
                LOG.info("Group {}: the {} is complete", groupId, description);
            } else {
                LOG.info(
                        "Group {}: the {} is incomplete: {}",
                        groupId,
                        description,
                        Status.fromThrowable(error).getDescription());
            }
        }));
    }
}

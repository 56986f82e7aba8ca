package com.dellwyn.skyline.server.control.status;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.FailedReplicas;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.control.view.ControlOptions;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.proto.ReplicaReport;
import com.dellwyn.skyline.server.proto.StorageFailures;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import com.google.common.base.Joiner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Explains to an operator which nodes keep groups from working, and what to do. Groups with one cause share a line. */
public final class GroupProblems {
    public static final String RECOVERY_ADVICE =
            "run 'skyline recover' with the surviving nodes, which can lose acknowledged updates.";

    private final Observation observation;
    private final int firstNewPartition;

    /** While this holds, a missing report does not show that a node is down, or that a group has no leader. */
    private final boolean awaitsFirstReports;

    private final Map<String, SortedSet<Integer>> groupIdsByProblem = new LinkedHashMap<>();

    private GroupProblems(ClusterState state, Observation observation) {
        firstNewPartition = state.hasGrowth() ? StateView.getRegionCount(state) : Integer.MAX_VALUE;
        awaitsFirstReports = observation.awaitsFirstReports(state);
        this.observation = observation;
    }

    static List<String> describeProblems(ClusterState state, Observation observation) {
        GroupProblems problems = new GroupProblems(state, observation);
        for (Member member : state.getMembersList()) {
            // A stalled disk also stops the node's reports, and a sole control replica cannot commit its own failure.
            problems.inspectStorage(observation
                    .findReport(member.getNodeId())
                    .map(NodeReport::getMember)
                    .orElse(member));
        }
        for (NodeReport report : observation.getLiveReports()) {
            report.getReplicasList().forEach(replica -> problems.inspectReplica(report.getMember(), replica));
        }
        problems.inspectRecovery(state.getPartitionsCount());
        problems.inspectGroup(state.getControlGroup());
        state.getPartitionsList().forEach(problems::inspectGroup);
        return problems.groupIdsByProblem.entrySet().stream()
                .map(entry -> entry.getValue().isEmpty()
                        ? entry.getKey()
                        : "%s (%s)".formatted(entry.getKey(), formatGroups(entry.getValue())))
                .toList();
    }

    public static String describeAwaitedRecovery(int nodeId) {
        return "Replicas of node %d wait for 'skyline recover', because its data_dir has the file %s."
                .formatted(nodeId, ControlOptions.RECOVERY_SIGNAL_FILE_NAME);
    }

    private void inspectRecovery(int partitionCount) {
        observation.getLiveReports().stream()
                .filter(NodeReport::getAwaitsRecovery)
                .forEachOrdered(report -> groupIdsByProblem.put(
                        describeAwaitedRecovery(report.getMember().getNodeId()), new TreeSet<>()));
        List<PartitionLoad> loads = IntStream.range(0, partitionCount)
                .mapToObj(observation::findPartitionLoad)
                .flatMap(Optional::stream)
                .toList();
        long repairingCount = loads.stream().filter(PartitionLoad::getRepairing).count();
        if (repairingCount > 0) {
            groupIdsByProblem.put(
                    "A recovery is in progress: %d of %d partitions serve, and %d compare their trucks with the others."
                            .formatted(loads.size() - repairingCount, partitionCount, repairingCount),
                    new TreeSet<>());
        }
    }

    private boolean isNodeDown(int nodeId) {
        return observation.findReport(nodeId).isEmpty();
    }

    private void inspectStorage(Member member) {
        StorageFailures failures = member.getStorageFailures();
        if (failures.hasNodeCause()) {
            groupIdsByProblem.put(describeStorageFailure(member, failures.getNodeCause()), new TreeSet<>());
        }
        failures.getCausesByGroupMap()
                .forEach((groupId, cause) -> addProblem(groupId, describeStorageFailure(member, cause)));
    }

    private static String describeStorageFailure(Member member, String cause) {
        return "Replicas of node %d are down, because %s. Free or repair its disk, and restart it if that is not enough."
                .formatted(member.getNodeId(), cause);
    }

    private void inspectReplica(Member member, ReplicaReport replica) {
        int nodeId = member.getNodeId();
        // A replica with failed storage receives no message, so the nodes that it awaits are not the cause.
        List<Integer> awaitedIds = FailedReplicas.isReplicaDown(member, replica.getGroupId())
                ? List.of()
                : new TreeSet<>(replica.getAwaitedNodeIdsList()).stream().toList();
        if (replica.getGroupId() >= firstNewPartition && awaitedIds.stream().noneMatch(this::isNodeDown)) {
            // The founders of a new partition wait for each other briefly.
            awaitedIds = List.of();
        }
        if (replica.getAbandoned()) {
            addProblem(
                    replica.getGroupId(),
                    "Node %d joined after the copies from which the other nodes were restored, and stays out. Restore their later data directories, or give node %d another data_dir and keep the old one, which may hold the only copy of later updates."
                            .formatted(nodeId, nodeId));
        } else if (replica.getDamagedNodeIdsCount() > 0) {
            addProblem(
                    replica.getGroupId(),
                    "The disk is corrupt or empty on %s. Restore the data directory, or %s"
                            .formatted(formatNodes(new TreeSet<>(replica.getDamagedNodeIdsList())), RECOVERY_ADVICE));
        } else if (!awaitedIds.isEmpty() && !mayNeedRecovery(replica)) {
            addProblem(
                    replica.getGroupId(),
                    "A replica of node %d must hear from %s. Start or reconnect it."
                            .formatted(nodeId, formatNodes(awaitedIds)));
        } else if (!awaitedIds.isEmpty()) {
            addProblem(
                    replica.getGroupId(),
                    "Node %d has restarted and must hear from %s. Start or reconnect it. If it is gone for good, %s"
                            .formatted(nodeId, formatNodes(awaitedIds), RECOVERY_ADVICE));
        } else if (replica.getStalled()
                && !FailedReplicas.isReplicaDown(member, replica.getGroupId())
                && observation.findLeader(replica.getGroupId()).isPresent()) {
            addProblem(
                    replica.getGroupId(),
                    "A replica of node %d has not become a voter within %d minutes. Check its link to the leader, and the logs of both nodes."
                            .formatted(nodeId, ControlOptions.CATCH_UP_TIMEOUT.toMinutes()));
        }
        if (!replica.getSnapshotFailure().isEmpty() && !FailedReplicas.isReplicaDown(member, replica.getGroupId())) {
            addProblem(
                    replica.getGroupId(),
                    "The log of node %d grows, because it cannot store a snapshot: %s. Free or repair its disk."
                            .formatted(nodeId, replica.getSnapshotFailure()));
        }
    }

    /** A group with a leader removes a lost voter itself, and a node that still reports is not lost. */
    private boolean mayNeedRecovery(ReplicaReport replica) {
        return lacksLeader(replica.getGroupId())
                && replica.getAwaitedNodeIdsList().stream().allMatch(this::isNodeDown);
    }

    private boolean lacksLeader(int groupId) {
        return !awaitsFirstReports && observation.findLeader(groupId).isEmpty();
    }

    private void inspectGroup(GroupPlacement group) {
        List<Integer> voterIds = StateView.getVoterNodeIds(group);
        List<Integer> downIds = voterIds.stream()
                .filter(nodeId -> observation.findReport(nodeId).isEmpty())
                .sorted()
                .toList();
        if (lacksLeader(group.getGroupId()) && 2 * downIds.size() >= voterIds.size()) {
            addProblem(
                    group.getGroupId(),
                    "There is no majority without %s. Start or reconnect it. If it is gone for good, %s"
                            .formatted(formatNodes(downIds), RECOVERY_ADVICE));
        } else if (group.getSuspendedNodeIdsCount() > 0) {
            addProblem(
                    group.getGroupId(),
                    "Writes need both remaining replicas, because %s is silent. Start it, or add a node to replace it."
                            .formatted(formatNodes(group.getSuspendedNodeIdsList())));
        }
    }

    private void addProblem(int groupId, String problem) {
        groupIdsByProblem.computeIfAbsent(problem, _ -> new TreeSet<>()).add(groupId);
    }

    private static String formatNodes(Collection<Integer> nodeIds) {
        return "node " + Joiner.on(" and node ").join(nodeIds);
    }

    private static String formatGroups(SortedSet<Integer> groupIds) {
        List<String> parts = new ArrayList<>();
        if (groupIds.contains(ReplicaHost.CONTROL_GROUP_ID)) {
            parts.add("control");
        }
        SortedSet<Integer> partitions = groupIds.tailSet(0);
        if (!partitions.isEmpty()) {
            parts.add(partitions.size() == 1 ? "partition " + partitions.first() : partitions.size() + " partitions");
        }
        return String.join(" and ", parts);
    }
}

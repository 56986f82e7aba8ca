package com.dellwyn.skyline.server.control.status;

import com.dellwyn.skyline.api.NodeStatus;
import com.dellwyn.skyline.api.PartitionStatus;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.RowLimits;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.MemoryAdmission;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.control.plan.ReplicaCapacity;
import com.dellwyn.skyline.server.proto.ClusterHealth;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.PartitionLoad;
import com.dellwyn.skyline.server.runtime.VersionRange;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Combines a state and the nodes' reports into the API's status. */
public final class StatusBuilder {
    /** Up to this size, a status costs under 2 ms, and each request gets one of its own. */
    private static final int MAX_UNSHARED_NODE_COUNT = 12;

    private static final long MAX_AGE_MS_PER_NODE = 8;

    private StatusBuilder() {}

    /** Returns for how long the control leader, and then each gateway, may repeat a status. */
    public static long computeMaxAgeMs(int nodeCount) {
        return nodeCount <= MAX_UNSHARED_NODE_COUNT
                ? 0
                : Math.min(MAX_AGE_MS_PER_NODE * nodeCount, Observation.computeReportIntervalMs(nodeCount));
    }

    /** Gateways add an unfinished restore to the problems of a status, so it counts here too. */
    public static ClusterHealth summarizeHealth(StatusResponse status, Observation observation) {
        Set<Integer> liveIds = status.getNodesList().stream()
                .filter(NodeStatus::getAlive)
                .map(NodeStatus::getId)
                .collect(Collectors.toSet());
        boolean isRestoring = status.getPartitionsList().stream()
                .flatMap(partition -> observation.findPartitionLoad(partition.getPartition()).stream())
                .anyMatch(PartitionLoad::getRestoring);
        return ClusterHealth.newBuilder()
                .setUnreachableNodeCount(status.getNodesCount() - liveIds.size())
                .setDegradedPartitionCount((int) status.getPartitionsList().stream()
                        .filter(partition -> !liveIds.containsAll(partition.getReplicasList()))
                        .count())
                .setLeaderlessPartitionCount((int) status.getPartitionsList().stream()
                        .filter(partition -> !partition.hasLeader())
                        .count())
                .setDegradedZoneCount(status.getDegradedZoneCount())
                .setProblemCount(status.getProblemsCount() + (isRestoring ? 1 : 0))
                .build();
    }

    public static void addMetrics(StatusResponse.Builder status, Observation observation) {
        status.getNodesBuilderList()
                .forEach(node -> observation
                        .findReport(node.getId())
                        .ifPresent(report -> node.putAllMetrics(new TreeMap<>(report.getMetricsMap()))));
    }

    /** It lacks the nodes' metrics, which are most of its size. */
    public static StatusResponse.Builder buildStatus(ClusterState state, Observation observation) {
        StatusResponse.Builder status = StatusResponse.newBuilder();
        if (state.getVersion() == 0) {
            return status;
        }
        state.getMembersList().forEach(member -> status.addNodes(describeNode(member, observation)));
        StateView view = new StateView(state);
        state.getPartitionsList().stream()
                .limit(view.getPartitionCount())
                .forEach(group -> status.addPartitions(describePartition(group, observation)));
        if (view.isGrowing()) {
            status.setTargetPartitionCount(state.getPartitionsCount());
            if (observation
                    .findPartitionLoad(0)
                    .filter(PartitionLoad::getRestoring)
                    .isPresent()) {
                status.addProblems("New partitions wait for an unfinished restore. Let it finish, or repeat it.");
            }
        }
        status.addAllControlReplicas(StateView.getHostNodeIds(state.getControlGroup()).stream()
                .sorted()
                .toList());
        status.addAllProblems(GroupProblems.describeProblems(state, observation));
        observation.getLiveReports().stream()
                .filter(NodeReport::getReplicasFull)
                .forEachOrdered(report -> status.addProblems(
                        "New trucks%s are refused, because node %d has no memory for them. Raise its heap_mb, add nodes, or free removed and incomplete trucks with policy.tombstone_retention_seconds."
                                .formatted(
                                        RowLimits.refusesGrowth(report.getMemory())
                                                ? " and updates that enlarge a truck"
                                                : "",
                                        report.getMember().getNodeId())));
        MemoryAdmission.listFullSilentNodeIds(state, observation)
                .forEach(nodeId -> status.addProblems(
                        "New trucks are refused, because the silent node %d would have no memory for them. Start it with a higher heap_mb, or add a node and drain it."
                                .formatted(nodeId)));
        observation.getLiveReports().stream()
                .filter(report -> report.getZoneLoadsList().stream()
                        .anyMatch(load -> load.getLacksMemory()
                                && !state.getWarmingZonesList()
                                        .contains(StateView.createAssignment(
                                                load.getZone(),
                                                report.getMember().getNodeId()))))
                .forEachOrdered(report -> status.addProblems(
                        "Some queries wait or are refused, because node %d has no memory for their zones. Raise its heap_mb or add nodes."
                                .formatted(report.getMember().getNodeId())));
        observation.getLiveReports().stream()
                .filter(report -> report.getStuckZonesCount() > 0)
                .forEachOrdered(report -> status.addProblems(
                        "A tick of the zones %s on node %d does not end, so their answers are stale until they are rebuilt. Its log has the stack. Restart the node if this lasts."
                                .formatted(
                                        report.getStuckZonesList(),
                                        report.getMember().getNodeId())));
        observation.getLiveReports().stream()
                .map(report -> report.getClock().getProblem())
                .filter(problem -> !problem.isEmpty())
                .forEachOrdered(status::addProblems);
        List<Integer> blockedPartitions = ReplicaCapacity.findBlockedPartitions(state, observation);
        if (!blockedPartitions.isEmpty()) {
            status.addProblems(
                    "No node has memory to replace a silent or draining replica of partitions %s. Add a node or raise heap_mb."
                            .formatted(blockedPartitions));
        }
        state.getMembersList().stream()
                .filter(member -> member.getSlow() && !member.getDown())
                .forEachOrdered(member -> status.addProblems(
                        "Node %d was much slower than its peers, so they take its leaders and zones for now. Check its CPU and links. Drain it if this recurs."
                                .formatted(member.getNodeId())));
        if (state.getMembersList().stream()
                .noneMatch(member -> member.getRolesList().contains(Roles.COORDINATOR)
                        && (!member.getDown()
                                || observation.findReport(member.getNodeId()).isPresent()))) {
            status.addProblems(
                    "Queries get no answers, because no running node has the coordinator role. Start one, or add the role to a node's roles and restart it.");
        }
        status.setActiveVersion(VersionRange.BUILD.selectActiveVersion(state.getActiveVersion()));
        ZoneStatuses.addZones(status, view, observation);
        return status;
    }

    private static NodeStatus.Builder describeNode(Member member, Observation observation) {
        NodeStatus.Builder node = NodeStatus.newBuilder()
                .setId(member.getNodeId())
                .setUrl(member.getUrl())
                .addAllRoles(member.getRolesList())
                .addAllIdleRoles(member.getIdleRolesList())
                .setSite(member.getSite())
                .setRelease(member.getRelease())
                .setMaxVersion(member.getMaxVersion())
                .setAlive(!member.getDown())
                .setDraining(member.getDraining());
        observation.findReport(member.getNodeId()).ifPresent(_ -> node.setAlive(true));
        observation.findReportAgeMs(member.getNodeId()).ifPresent(node::setReportAgeMs);
        return node;
    }

    private static PartitionStatus.Builder describePartition(GroupPlacement group, Observation observation) {
        PartitionStatus.Builder partition = PartitionStatus.newBuilder()
                .setPartition(group.getGroupId())
                .addAllReplicas(
                        StateView.getHostNodeIds(group).stream().sorted().toList());
        observation.findLeader(group.getGroupId()).ifPresent(leader -> partition.setLeader(leader.nodeId()));
        observation
                .findPartitionLoad(group.getGroupId())
                .ifPresent(load -> partition.setSequence(load.getSequence()).setTruckCount(load.getTruckCount()));
        return partition;
    }
}

package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.RowLimits;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** The row bytes that each node will hold once its assigned replicas have arrived, and the heap that it has for them. */
public final class ReplicaCapacity {
    /** The limit for a move that only improves the placement. Such a move must not make a node refuse new trucks. */
    static final double REBALANCE_HEAP_SHARE = 0.98 * RowLimits.NEW_TRUCK_HEAP_SHARE;

    /**
     * The limit for a move that restores or preserves a copy. Such a move must not make a node refuse updates of known
     * trucks.
     */
    static final double REPAIR_HEAP_SHARE = 0.95 * RowLimits.GROWTH_HEAP_SHARE;

    /** The partition pool grows while its rows take more than this share of its heaps. */
    private static final double POOL_HEAP_SHARE = 0.7 * RowLimits.NEW_TRUCK_HEAP_SHARE;

    private final Map<Integer, Long> heapBytesByNode = new HashMap<>();
    private final Map<Integer, Long> rowBytesByNode = new HashMap<>();
    private final Map<Integer, Long> rowBytesByGroup = new HashMap<>();
    private long totalRowBytes;
    private long largestGroupBytes;

    ReplicaCapacity(List<GroupPlacement> groups, List<NodeReport> reports) {
        for (NodeReport report : reports) {
            heapBytesByNode.put(
                    report.getMember().getNodeId(), report.getMemory().getHeapBytes());
            report.getMemory()
                    .getRowBytesMap()
                    .forEach((groupId, bytes) -> rowBytesByGroup.merge(groupId, bytes, Math::max));
        }
        for (GroupPlacement group : groups) {
            StateView.getHostNodeIds(group)
                    .forEach(nodeId -> rowBytesByNode.merge(nodeId, getRowBytes(group), Long::sum));
            totalRowBytes += ReplicaPlanner.REPLICA_COUNT * getRowBytes(group);
            largestGroupBytes = Math.max(largestGroupBytes, getRowBytes(group));
        }
    }

    /** Returns the partitions with a replica on a silent or draining node, for which only memory is lacking elsewhere. */
    public static List<Integer> findBlockedPartitions(ClusterState state, Observation observation) {
        ReplicaCapacity capacity = new ReplicaCapacity(state.getPartitionsList(), observation.getLiveReports());
        ReplicaSelector selector = new ReplicaSelector(state.getMembersList(), Roles.PARTITION);
        return state.getPartitionsList().stream()
                .filter(group -> group.getTargetNodeIdsList().stream()
                        .map(selector::getMember)
                        .anyMatch(member ->
                                FailedReplicas.isReplicaDown(member, group.getGroupId()) || member.getDraining()))
                .filter(group -> selector.selectNodeWithMemory(group.getTargetNodeIdsList(), _ -> true)
                        .isPresent())
                .filter(group -> selector.selectNodeWithMemory(
                                group.getTargetNodeIdsList(), id -> capacity.canHost(id, group, REPAIR_HEAP_SHARE))
                        .isEmpty())
                .map(GroupPlacement::getGroupId)
                .toList();
    }

    /** Returns whether the rows of {@code nodeId} stay within {@code heapShare} with a replica of {@code group}. */
    boolean canHost(int nodeId, GroupPlacement group, double heapShare) {
        long addedBytes = getAddedBytes(nodeId, group);
        return addedBytes == 0 || fitsInHeap(nodeId, addedBytes, heapShare);
    }

    void addReplica(int nodeId, GroupPlacement group) {
        rowBytesByNode.merge(nodeId, getAddedBytes(nodeId, group), Long::sum);
    }

    /** Returns whether {@code nodeId} refuses new trucks, in part because of {@code group}. */
    boolean isOverfilledBy(int nodeId, GroupPlacement group) {
        return getRowBytes(group) > 0 && refusesNewTrucks(nodeId);
    }

    private boolean refusesNewTrucks(int nodeId) {
        return !fitsInHeap(nodeId, 0, RowLimits.NEW_TRUCK_HEAP_SHARE);
    }

    /** Returns a filter of the nodes that would add memory which a partition pool of {@code poolIds} lacks. */
    IntPredicate findNeededNodes(List<Integer> poolIds) {
        // A node that is briefly down counts with the mean heap.
        double poolHeapBytes = poolIds.size()
                * poolIds.stream()
                        .mapToLong(this::getHeapBytes)
                        .filter(bytes -> bytes > 0)
                        .average()
                        .orElse(0);
        if (totalRowBytes > POOL_HEAP_SHARE * poolHeapBytes) {
            return _ -> true;
        }
        boolean lacksDestination = poolIds.stream().anyMatch(id -> getHeapBytes(id) > 0 && refusesNewTrucks(id))
                && poolIds.stream().filter(this::canHostAnyGroup).count() < ReplicaPlanner.REPLICA_COUNT;
        return nodeId -> lacksDestination && canHostAnyGroup(nodeId);
    }

    private boolean canHostAnyGroup(int nodeId) {
        return fitsInHeap(nodeId, largestGroupBytes, REBALANCE_HEAP_SHARE);
    }

    private boolean fitsInHeap(int nodeId, long addedBytes, double heapShare) {
        return rowBytesByNode.getOrDefault(nodeId, 0L) + addedBytes <= heapShare * getHeapBytes(nodeId);
    }

    private long getAddedBytes(int nodeId, GroupPlacement group) {
        return group.getTargetNodeIdsList().contains(nodeId)
                        || group.getLeavingNodeIdsList().contains(nodeId)
                ? 0
                : getRowBytes(group);
    }

    long getRowBytes(GroupPlacement group) {
        return rowBytesByGroup.getOrDefault(group.getGroupId(), 0L);
    }

    private long getHeapBytes(int nodeId) {
        return heapBytesByNode.getOrDefault(nodeId, 0L);
    }
}

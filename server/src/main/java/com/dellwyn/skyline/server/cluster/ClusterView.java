package com.dellwyn.skyline.server.cluster;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.List;

/**
 * An immutable copy of the placement that the control group decided. It may be out of date: correctness never depends
 * on it. Roles read the latest copy from a {@code Supplier<ClusterView>}, which is cheap and never blocks.
 */
public interface ClusterView {
    /**
     * A zone and its nodes.
     *
     * @param evaluatorIds the nodes that must evaluate the zone, the preferred one first
     * @param nodeIds {@code evaluatorIds}, then fallbacks in an order common to all nodes, which load at the first query
     */
    record ZoneRoute(ZoneKey zone, List<Integer> evaluatorIds, List<Integer> nodeIds) {
        /** Creates a route whose only evaluator is the first of {@code nodeIds}. */
        public ZoneRoute(ZoneKey zone, List<Integer> nodeIds) {
            this(zone, nodeIds.stream().limit(1).toList(), nodeIds);
        }
    }

    /** Rises with each change. */
    long getVersion();

    int getNodeCount();

    /** Returns the cluster id, or empty before the first state. */
    default String getClusterId() {
        return "";
    }

    /** Returns whether control has marked {@code nodeId} as down. */
    default boolean isNodeDown(int nodeId) {
        return false;
    }

    /** Returns whether control has marked {@code nodeId} as slow. */
    default boolean isNodeSlow(int nodeId) {
        return false;
    }

    /** Returns the nodes that host a partition or own a zone, and are not down. */
    default List<Integer> listEngineNodeIds() {
        return List.of();
    }

    /** Fixed when the cluster is created. */
    int getPartitionCount();

    /** Returns the nodes that host {@code partition} or are joining or leaving it, the preferred leader first. */
    List<Integer> getReplicaNodeIds(int partition);

    /** Returns the number of evaluators that the policy asks for each zone. */
    default int getZoneReplicaCount() {
        return 1;
    }

    /** Returns the cluster version of the state, for {@code VersionRange.selectActiveVersion}. */
    default int getActiveVersion() {
        return 0;
    }

    /** Returns the lane of {@code nodeId}, from 0 to 2. */
    default int getLane(int nodeId) {
        return 0;
    }

    /**
     * Returns the replicas of {@code partition} in the order in which the evaluator of {@code zone} on {@code evaluatorId}
     * should ask them for candidates. Where the placement allows, the first one shares no lane with the other evaluator.
     */
    default List<Integer> findStreamSourceIds(int partition, ZoneKey zone, int evaluatorId) {
        return getReplicaNodeIds(partition);
    }

    /** Returns whether {@code nodeId} evaluates a zone that has another evaluator, so that control can shed it. */
    default boolean hasRedundantEvaluators(int nodeId) {
        return false;
    }

    /** Returns the partition whose region contains {@code position}. */
    int findRegion(FacePoint position);

    /** Returns the route of a query. {@code queryHash} selects among the shards of a hot zone. */
    ZoneRoute findZone(FacePoint pickup, String selector, int queryHash);

    /** Returns whether {@code nodeId} keeps {@code zone} warm after its last query. */
    boolean isZoneAssigned(ZoneKey zone, int nodeId);

    /**
     * Returns the nodes to which {@code ownerId} sends its log of {@code zone}: its successors, and its first fallback outside
     * {@code unreachableIds}.
     */
    List<Integer> findStandbyNodeIds(ZoneKey zone, int ownerId, List<Integer> unreachableIds);

    /** Returns the zones that {@code nodeId} must load now, because queries move to them once they are ready. */
    List<ZoneKey> getWarmingZones(int nodeId);
}

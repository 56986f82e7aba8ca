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
    record ZoneRoute(ZoneKey zone, List<Integer> evaluatorIds, List<Integer> nodeIds) {}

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

    /** Returns those of {@link #listEngineNodeIds} whose failure adds work to {@code nodeId}. */
    default List<Integer> listEngineNeighborIds(int nodeId) {
        return listEngineNodeIds();
    }

    /** Returns the length of a cut. It grows when partitions are added. */
    int getPartitionCount();

    /**
     * Returns the number of partitions whose sequences a gateway confirms. While partitions are added, it grows before any
     * cut does.
     */
    default int getProbedPartitionCount() {
        return getPartitionCount();
    }

    /** Returns the number of partitions that may get trucks. While partitions are added, it grows last. */
    default int getRegionCount() {
        return getPartitionCount();
    }

    /** Returns every partition count that the cluster has had, in ascending order. */
    default List<Integer> listCutLengths() {
        return List.of(getPartitionCount());
    }

    /** Throws UNAVAILABLE if this view lacks {@code partition}, and a later one may have it. A client then asks another node. */
    default void checkPartitionKnown(int partition) {}

    /** Returns whether partitions are being added. */
    default boolean isGrowing() {
        return false;
    }

    /** Returns whether the leader of the new {@code partition} must now make partition 0 depend on it. */
    default boolean isLinkDue(int partition) {
        return false;
    }

    /** Returns the number of partitions that hold directory entries, which is fixed when the cluster is created. */
    default int getDirectoryCount() {
        return getPartitionCount();
    }

    /** Returns the nodes that host {@code partition} or are joining or leaving it, the preferred leader first. The list is empty for a partition that this view does not know yet. */
    List<Integer> getReplicaNodeIds(int partition);

    /** Returns the number of evaluators that the policy asks for each zone. */
    default int getZoneReplicaCount() {
        return 1;
    }

    /** Returns the cluster version of the state, for {@code VersionRange.selectActiveVersion}. */
    default int getActiveVersion() {
        return 0;
    }

    /** Returns whether {@code skyline recover} has ever run on this cluster. */
    default boolean isRecovered() {
        return false;
    }

    /** Returns the lane of {@code nodeId}, from 0 to 2. */
    default int getLane(int nodeId) {
        return 0;
    }

    /**
     * Returns the replicas of {@code partition} in the order in which the evaluator of {@code zone} on {@code evaluatorId}
     * should ask them for candidates. Where the placement allows, the first one shares no lane with the other evaluator. With one evaluator per zone, all nodes get the same order, so that one replica runs an engine.
     */
    default List<Integer> findStreamSourceIds(int partition, ZoneKey zone, int evaluatorId) {
        return getReplicaNodeIds(partition);
    }

    /** Returns whether the replica of {@code partition} on {@code nodeId} is about to be removed from its group. */
    default boolean isReplicaLeaving(int partition, int nodeId) {
        return false;
    }

    /** Returns the partition whose region contains {@code position}. */
    int findRegion(FacePoint position);

    /** Returns the route of a query. {@code queryHash} selects among the shards of a hot zone. */
    ZoneRoute findZone(FacePoint pickup, String selector, int queryHash);

    /** Returns whether {@code nodeId} keeps {@code zone} warm after its last query. */
    boolean isZoneAssigned(ZoneKey zone, int nodeId);

    /** Returns the zones that {@code nodeId} must load now, because queries move to them once they are ready. */
    List<ZoneKey> getWarmingZones(int nodeId);
}

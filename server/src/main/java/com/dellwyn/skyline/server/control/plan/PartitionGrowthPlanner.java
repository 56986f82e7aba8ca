package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.model.Quantity;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.PartitionGrowth;
import com.dellwyn.skyline.server.proto.PartitionGrowth.Stage;
import io.grpc.Status;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Adds partitions to a running cluster, in stages. Each begins once every live node has applied the previous one.
 *
 * <ol>
 *   <li>Creating: the new groups elect leaders.
 *   <li>Probing: gateways confirm their sequences too.
 *   <li>Streaming: cuts include them.
 *   <li>Linking: partition 0 commits an entry that depends on the last of them.
 * </ol>
 *
 * <p>Only then does the region map name them, and handoffs fill them. Invariant: a cut that lacks the new partitions precedes
 * the link, and so every update that they have acknowledged. A node that has missed a stage is therefore stale, but never
 * wrong. See docs/dev/adding-partitions.md.
 */
public final class PartitionGrowthPlanner {
    private record StageKey(long stageVersion) {}

    public static final int MAX_PARTITION_COUNT = 4096;

    /** An idle replica takes about 0.1% of a core, and several times that during a growth. See journal/idle-replicas.md. */
    private static final int MAX_REPLICAS_PER_CORE = 192;

    /** One thread runs all groups of a node, so further cores do not raise its limit. */
    private static final int MAX_COUNTED_CORES = 4;

    /** An empty replica takes about a tenth of this. */
    private static final long HEAP_BYTES_PER_REPLICA = 2 << 20;

    /** A gateway's probes from before a stage stay valid for 2 s, and a zone subscribes to a new partition within that time. */
    private static final long STAGE_DURATION_MS = 2500;

    private PartitionGrowthPlanner() {}

    /** Returns the next version, or {@code state} if it already has {@code partitionCount}. Throws if it cannot grow to that. */
    public static ClusterState startGrowth(ClusterState state, int partitionCount) {
        int currentCount = state.getPartitionsCount();
        if (partitionCount == currentCount) {
            return state;
        }
        if (state.hasGrowth() || state.getInitializing() || state.getVersion() == 0) {
            throw Status.FAILED_PRECONDITION
                    .withDescription(
                            "partition_count is %d, but the cluster is still creating its %d partitions; retry afterwards"
                                    .formatted(partitionCount, currentCount))
                    .asRuntimeException();
        }
        Quantity.requireInRange("partition_count", partitionCount, currentCount, MAX_PARTITION_COUNT);
        int replicaCount = state.getPartitionsList().stream()
                .mapToInt(GroupPlacement::getTargetNodeIdsCount)
                .min()
                .orElseThrow();
        long machineCount = state.getMembersList().stream()
                .filter(member -> Observation.isAssignable(member, Roles.PARTITION))
                .map(Member::getMachine)
                .distinct()
                .count();
        if (machineCount < replicaCount) {
            throw Status.FAILED_PRECONDITION
                    .withDescription(
                            "New partitions need %d live machines with the partition role, but the cluster has %d"
                                    .formatted(replicaCount, machineCount))
                    .asRuntimeException();
        }
        List<GroupPlacement> addedGroups =
                InitialPlacement.placePartitions(state.getMembersList(), state.getPartitionsList(), partitionCount);
        state.getMembersList().forEach(member -> requireCapacity(member, state.getPartitionsList(), addedGroups));
        long version = state.getVersion() + 1;
        return state.toBuilder()
                .setVersion(version)
                .addEarlierPartitionCounts(currentCount)
                .setGrowth(PartitionGrowth.newBuilder().setStageVersion(version))
                .addAllPartitions(addedGroups)
                .build();
    }

    /** Partitions cannot be removed, so a cluster that they saturate would stay down. */
    private static void requireCapacity(Member member, List<GroupPlacement> groups, List<GroupPlacement> addedGroups) {
        long addedCount = countReplicas(member, addedGroups);
        long replicaCount = countReplicas(member, groups) + addedCount;
        int coreCount = Math.max(1, member.getCoreCount());
        long maxReplicaCount = Math.min(
                (long) MAX_REPLICAS_PER_CORE * Math.min(coreCount, MAX_COUNTED_CORES),
                member.getHeapBytes() == 0
                        ? Long.MAX_VALUE
                        : Math.ceilDiv(member.getHeapBytes(), HEAP_BYTES_PER_REPLICA));
        if (addedCount > 0 && replicaCount > maxReplicaCount) {
            throw Status.FAILED_PRECONDITION
                    .withDescription(
                            "partition_count is %d, which would put %d replicas on node %d, but its limit is %d (cores: %d, heap: %d MB). Add fewer partitions, or add nodes first"
                                    .formatted(
                                            groups.size() + addedGroups.size(),
                                            replicaCount,
                                            member.getNodeId(),
                                            maxReplicaCount,
                                            coreCount,
                                            member.getHeapBytes() >> 20))
                    .asRuntimeException();
        }
    }

    private static long countReplicas(Member member, List<GroupPlacement> groups) {
        return groups.stream()
                .filter(group -> group.getTargetNodeIdsList().contains(member.getNodeId()))
                .count();
    }

    /** Returns {@code state} with at least {@code partitionCount} partitions, of which the added ones have no hosts. */
    public static ClusterState addLostPartitions(ClusterState state, int partitionCount) {
        if (partitionCount <= state.getPartitionsCount()) {
            return state;
        }
        return state.toBuilder()
                .addEarlierPartitionCounts(state.getPartitionsCount())
                .setGrowth(PartitionGrowth.newBuilder().setStageVersion(state.getVersion()))
                .addAllPartitions(IntStream.range(state.getPartitionsCount(), partitionCount)
                        .mapToObj(partition -> StateView.getPlacement(state, partition))
                        .toList())
                .build();
    }

    /** For a recovery, whose repairs make the partitions depend on each other, so that none may stay out of the cuts. */
    public static ClusterState revealPartitions(ClusterState state) {
        return state.hasGrowth() && state.getGrowth().getStage() != Stage.STAGE_LINKING
                ? state.toBuilder()
                        .setGrowth(state.getGrowth().toBuilder().setStage(Stage.STAGE_STREAMING))
                        .build()
                : state;
    }

    /** {@code state} has the version of the current state. */
    static ClusterState advanceGrowth(
            ClusterState state, Observation observation, Optional<Samples> trucks, PlanHistory history) {
        if (!state.hasGrowth()) {
            return state;
        }
        PartitionGrowth growth = state.getGrowth();
        if (growth.getStage() == Stage.STAGE_LINKING) {
            boolean isLinked = observation
                    .findPartitionLoad(0)
                    .filter(load -> load.getHighestDependency() == state.getPartitionsCount() - 1)
                    .isPresent();
            return isLinked && trucks.isPresent()
                    ? RegionPlanner.spreadRegions(
                            state.toBuilder().clearGrowth().build(), trucks.get(), history)
                    : state;
        }
        boolean isApplied = observation.getLiveReports().stream()
                .allMatch(report -> report.getStateVersion() >= growth.getStageVersion());
        long durationMs = growth.getStage() == Stage.STAGE_CREATING ? 0 : STAGE_DURATION_MS;
        if (!history.hasPersisted(
                new StageKey(growth.getStageVersion()), isApplied && canGrow(state, observation), durationMs)) {
            return state;
        }
        return state.toBuilder()
                .setGrowth(growth.toBuilder()
                        .setStageValue(growth.getStageValue() + 1)
                        .setStageVersion(state.getVersion() + 1))
                .build();
    }

    /**
     * Returns whether every partition serves, and none is in a restore or a repair, which both need a fixed set of
     * partitions.
     */
    private static boolean canGrow(ClusterState state, Observation observation) {
        return state.getPartitionsList().stream()
                .allMatch(group -> group.getGeneration() > 0
                        && observation
                                .findPartitionLoad(group.getGroupId())
                                .filter(load -> load.getSequence() > 0 && !load.getRestoring() && !load.getRepairing())
                                .isPresent());
    }
}

package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Places the partitions and zones of a new cluster. Each node shares partitions with about four <em>peers</em>. With two, its loss
 * would raise their load by half. With many, almost any two failures would take some partition's majority. See
 * journal/inventories.md.
 */
final class InitialPlacement {
    private static final int PEER_COUNT = 4;

    private static final int MIN_DEFAULT_PARTITION_COUNT = 40;

    /** Larger partitions have more witnesses, and each further one lengthens every cut. */
    private static final int MAX_DEFAULT_PARTITION_COUNT = 128;

    /** The cores that all roles together need for one partition of 50,000 trucks that report every 5 s. */
    private static final double CORES_PER_PARTITION = 3.5;

    /** By node, its peers, each once per shared partition. */
    private final Map<Integer, Multiset<Integer>> peersByNode = new HashMap<>();

    private InitialPlacement() {}

    /** The first core of each node does not count, because a cluster of many small nodes is limited by its messages. */
    static int selectPartitionCount(List<Member> members) {
        int coreCount = members.stream()
                .mapToInt(member -> Math.max(0, member.getCoreCount() - 1))
                .sum();
        return Math.clamp(
                (int) (coreCount / CORES_PER_PARTITION), MIN_DEFAULT_PARTITION_COUNT, MAX_DEFAULT_PARTITION_COUNT);
    }

    /** Returns the partitions that follow {@code existingGroups}. The preferred leaders are spread evenly too. */
    static List<GroupPlacement> placePartitions(
            List<Member> members, List<GroupPlacement> existingGroups, int partitionCount) {
        InitialPlacement placement = new InitialPlacement();
        ReplicaSelector selector = new ReplicaSelector(members, Roles.PARTITION);
        Map<Integer, Integer> leaderCounts = new HashMap<>();
        List<GroupPlacement> partitions = new ArrayList<>();
        for (GroupPlacement group : existingGroups) {
            placement.recordGroup(group.getTargetNodeIdsList(), selector);
            leaderCounts.merge(group.getTargetNodeIds(0), 1, Integer::sum);
        }
        for (int partition = existingGroups.size(); partition < partitionCount; partition++) {
            selector.setGroupCount(partition + 1);
            List<Integer> nodeIds = new ArrayList<>();
            for (int index = 0; index < ReplicaPlanner.REPLICA_COUNT; index++) {
                selector.selectNode(nodeIds, id -> placement.computeCost(id, nodeIds, partitionCount))
                        .ifPresent(nodeIds::add);
            }
            placement.recordGroup(nodeIds, selector);
            nodeIds.sort(Comparator.comparingInt(nodeId -> leaderCounts.getOrDefault(nodeId, 0)));
            leaderCounts.merge(nodeIds.getFirst(), 1, Integer::sum);
            partitions.add(ReplicaPlanner.createPlacement(partition, nodeIds));
        }
        return partitions;
    }

    /** Returns a grid of the widest tiles, in which adjacent zones are on different nodes. */
    static KdTree placeZones(List<Integer> coordinatorIds) {
        ZoneDividers dividers = new ZoneDividers(List.of(), 0);
        return KdTree.create(face -> dividers.limitAngle(face, new Samples(List.of())))
                .replaceLeaves(leaf -> {
                    Tile tile = leaf.tile();
                    int index = (int) ((tile.minU() + 2 * tile.minV()) / ZoneDividers.MAX_TILE_SIDE) + tile.face();
                    return new Leaf(tile, List.of(coordinatorIds.get(Math.floorMod(index, coordinatorIds.size()))));
                });
    }

    private void recordGroup(List<Integer> nodeIds, ReplicaSelector selector) {
        for (int nodeId : nodeIds) {
            selector.adjustReplicaCount(nodeId, 1);
            nodeIds.stream().filter(id -> id != nodeId).forEach(getPeers(nodeId)::add);
        }
    }

    /**
     * Returns the number of partitions that {@code nodeId} shares with {@code keptIds}. Each new pair that would exceed
     * {@link #PEER_COUNT} adds {@code partitionCount}, which outweighs any sharing.
     */
    private int computeCost(int nodeId, List<Integer> keptIds, int partitionCount) {
        int cost = 0;
        for (int keptId : keptIds) {
            int sharedCount = getPeers(nodeId).count(keptId);
            boolean isFull = getPeers(nodeId).elementSet().size() >= PEER_COUNT
                    || getPeers(keptId).elementSet().size() >= PEER_COUNT;
            cost += sharedCount == 0 && isFull ? partitionCount : sharedCount;
        }
        return cost;
    }

    private Multiset<Integer> getPeers(int nodeId) {
        return peersByNode.computeIfAbsent(nodeId, _ -> HashMultiset.create());
    }
}

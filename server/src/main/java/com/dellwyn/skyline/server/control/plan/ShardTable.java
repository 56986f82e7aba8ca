package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.FixedZones;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.FixedZonePlacement;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/** A zone map and fixed zones whose evaluators can be edited, and the load that they put on each node. */
final class ShardTable {
    /**
     * @param evaluatorIds mutable, with the preferred evaluator first
     * @param weight the cost of one evaluator, about 1 for a zone at the truck limit without a measurement
     * @param cores the measured part of that cost
     * @param isWarm whether the shard or one of its predecessors is loaded
     */
    record Shard(ZoneKey zone, List<Integer> evaluatorIds, double weight, double cores, boolean isWarm) {
        Tile getTile() {
            return ZoneKeys.getTile(zone);
        }

        /** Only a gateway can start a fixed zone, by a query or a shadow, so its changes cannot wait for a successor. */
        boolean isFixed() {
            return FixedZones.isFixed(zone.getSelector());
        }

        List<Integer> listOtherIds(int nodeId) {
            return evaluatorIds.stream().filter(id -> id != nodeId).toList();
        }
    }

    /** The weight of the candidates that every zone gets from far away. Lighter shards are empty, and never loaded. */
    static final double BASE_WEIGHT = 0.25;

    /**
     * A loaded zone moves only to a node whose load is below this share of its own node's, because measured loads vary.
     */
    static final double MAX_UNEVEN_LOAD_SHARE = 0.7;

    private static final double EMPTY_WEIGHT = 0.001;

    /** A cold zone has its whole base weight from this share of the fleet on. */
    private static final double OCCUPIED_FLEET_SHARE = 0.02;

    private static final double CORES_PER_WEIGHT = 0.25;

    private final KdTree zones;
    private final Coordinators coordinators;
    private final List<Shard> shards = new ArrayList<>();
    private final Map<Integer, Double> weightsByNode = new HashMap<>();
    private final Map<Integer, Double> coresByNode = new HashMap<>();

    /** {@code warmTiles} are those of the current map. */
    ShardTable(KdTree zones, Coordinators coordinators, List<Tile> warmTiles, Samples trucks, int zoneTruckLimit) {
        this.zones = zones;
        this.coordinators = coordinators;
        Map<Tile, Double> truckCounts = trucks.sumWeightsByLeaf(zones);
        double occupiedCount = Math.max(1, OCCUPIED_FLEET_SHARE * trucks.sumWeights());
        for (Leaf leaf : zones.getLeaves()) {
            boolean isWarm = warmTiles.stream().anyMatch(tile -> ZoneKeys.overlaps(tile, leaf.tile()));
            double truckCount = truckCounts.getOrDefault(leaf.tile(), 0.0);
            double baseWeight = isWarm
                    ? BASE_WEIGHT
                    : Math.clamp(BASE_WEIGHT * truckCount / occupiedCount, EMPTY_WEIGHT, BASE_WEIGHT);
            for (int index = 0; index < leaf.values().size(); index++) {
                ZoneKey zone = ZoneKeys.create(leaf.tile(), "", index);
                double cores = isWarm ? coordinators.getShardCores(zone) : 0;
                Shard shard = new Shard(
                        zone,
                        new ArrayList<>(),
                        baseWeight + truckCount / zoneTruckLimit + cores / CORES_PER_WEIGHT,
                        cores,
                        isWarm);
                shards.add(shard);
                leaf.getEvaluatorIds(index).forEach(nodeId -> addEvaluator(shard, nodeId));
            }
        }
    }

    /**
     * Adds a shard for each of {@code placements}. A fixed zone without queries counts as cold, because a new evaluator
     * would not load it.
     */
    void addFixedZones(List<FixedZonePlacement> placements, ZoneActivity activity) {
        for (FixedZonePlacement placement : placements) {
            boolean isWarm = activity.hasQueries(placement.getZone());
            double cores = isWarm ? coordinators.getShardCores(placement.getZone()) : 0;
            Shard shard = new Shard(
                    placement.getZone(), new ArrayList<>(), EMPTY_WEIGHT + cores / CORES_PER_WEIGHT, cores, isWarm);
            shards.add(shard);
            placement.getNodeIdsList().forEach(nodeId -> addEvaluator(shard, nodeId));
        }
    }

    /** Returns the shards, the heaviest first. */
    List<Shard> listShards() {
        return shards.stream()
                .sorted(Comparator.comparingDouble(Shard::weight).reversed())
                .toList();
    }

    /** Orders the shards that need at least {@code cores} first, and then the others, each with the nearest first. */
    static Comparator<Shard> orderByFit(double cores) {
        return Comparator.comparing((Shard shard) -> shard.cores() < cores)
                .thenComparingDouble(shard -> Math.abs(shard.cores() - cores));
    }

    /** Returns the weight per core of {@code nodeId}, if it had {@code addedWeight} more. */
    double computeLoad(int nodeId, double addedWeight) {
        return (weightsByNode.getOrDefault(nodeId, 0.0) + addedWeight) / coordinators.getSize(nodeId);
    }

    /** Returns the CPU time that the evaluators on {@code nodeId} need. */
    double getCores(int nodeId) {
        return coresByNode.getOrDefault(nodeId, 0.0);
    }

    /**
     * Returns the best {@code isEligible} node for an evaluator of {@code shard} beside those on {@code keptIds}: on another
     * machine, if possible in another lane, and then the least loaded.
     */
    Optional<Integer> selectNode(Shard shard, List<Integer> keptIds, IntPredicate isEligible) {
        return coordinators.getAssignableIds().stream()
                .filter(nodeId -> !shard.evaluatorIds().contains(nodeId)
                        && keptIds.stream().noneMatch(keptId -> coordinators.sharesMachine(nodeId, keptId)))
                .sorted(Comparator.comparing((Integer nodeId) -> sharesLane(nodeId, keptIds))
                        .thenComparingDouble(nodeId -> computeLoad(nodeId, shard.weight())))
                .filter(isEligible::test)
                .findFirst();
    }

    /** Returns whether {@code shard} has an evaluator on {@code nodeId}, and another one that serves it at least as well. */
    boolean isRedundant(Shard shard, int nodeId, ZoneActivity activity) {
        return shard.evaluatorIds().contains(nodeId)
                && shard.listOtherIds(nodeId).stream()
                        .anyMatch(otherId -> coordinators.isAssignable(otherId)
                                && (activity.canServe(shard.zone(), otherId)
                                        || !activity.canServe(shard.zone(), nodeId)));
    }

    boolean sharesLane(int nodeId, List<Integer> otherIds) {
        return otherIds.stream().anyMatch(otherId -> coordinators.sharesLane(nodeId, otherId));
    }

    void addEvaluator(Shard shard, int nodeId) {
        shard.evaluatorIds().add(nodeId);
        adjustLoad(nodeId, shard, 1);
    }

    /** Adds an evaluator that does not run yet. */
    void startEvaluator(Shard shard, int nodeId) {
        addEvaluator(shard, nodeId);
        recordLoading(shard, nodeId);
    }

    void removeEvaluator(Shard shard, int nodeId) {
        shard.evaluatorIds().remove((Integer) nodeId);
        adjustLoad(nodeId, shard, -1);
    }

    void moveEvaluator(Shard shard, int sourceId, int targetId) {
        shard.evaluatorIds().replaceAll(nodeId -> nodeId == sourceId ? targetId : nodeId);
        adjustLoad(sourceId, shard, -1);
        adjustLoad(targetId, shard, 1);
        recordLoading(shard, targetId);
    }

    private void recordLoading(Shard shard, int nodeId) {
        if (shard.isWarm()) {
            coordinators.recordLoading(nodeId, shard.cores());
        }
    }

    private void adjustLoad(int nodeId, Shard shard, int sign) {
        weightsByNode.merge(nodeId, sign * shard.weight(), Double::sum);
        coresByNode.merge(nodeId, sign * shard.cores(), Double::sum);
    }

    List<FixedZonePlacement> listFixedZones() {
        return shards.stream()
                .filter(Shard::isFixed)
                .map(shard -> FixedZonePlacement.newBuilder()
                        .setZone(shard.zone())
                        .addAllNodeIds(shard.evaluatorIds())
                        .build())
                .toList();
    }

    KdTree buildMap() {
        Iterator<Shard> iterator = shards.iterator();
        return zones.replaceLeaves(leaf -> Leaf.createZone(
                leaf.tile(),
                leaf.values().stream().map(_ -> iterator.next().evaluatorIds()).toList()));
    }
}

package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;

/** One round of spreading the shards of a zone map over the coordinators, with as few moves as possible. */
final class ZoneBalancer {
    private record Shard(Tile tile, int index, double weight, boolean isWarm) {}

    /** The weight of a zone without trucks, in units of the zone truck limit. */
    private static final double US_BASE_WEIGHT = 0.25;

    private static final double OUTER_BASE_WEIGHT = 0.001;

    /** A move needs a difference in load of this many times the shard's weight. Above 1, no move undoes another. */
    private static final double COLD_MOVE_FACTOR = 1.4;

    private static final double WARM_MOVE_FACTOR = 1.9;

    private final KdTree zones;
    private final ZoneActivity activity;
    private final List<Shard> shards = new ArrayList<>();
    private final Map<Tile, List<Integer>> ownerIdsByTile = new HashMap<>();

    /** Has an entry for each assignable coordinator. */
    private final Map<Integer, Double> loads = new TreeMap<>();

    ZoneBalancer(KdTree zones, List<Integer> assignableIds, Samples trucks, int zoneTruckLimit, ZoneActivity activity) {
        this.zones = zones;
        this.activity = activity;
        assignableIds.forEach(nodeId -> loads.put(nodeId, 0.0));
        Map<Tile, Double> truckCounts = new HashMap<>();
        trucks.samples()
                .forEach(sample ->
                        truckCounts.merge(zones.findLeaf(sample.point()).tile(), sample.weight(), Double::sum));
        for (Leaf leaf : zones.getLeaves()) {
            Tile tile = leaf.tile();
            double weight = (ZoneKeys.isInUs(tile) ? US_BASE_WEIGHT : OUTER_BASE_WEIGHT)
                    + truckCounts.getOrDefault(tile, 0.0) / zoneTruckLimit;
            ownerIdsByTile.put(tile, new ArrayList<>(leaf.values()));
            for (int index = 0; index < leaf.values().size(); index++) {
                int shardIndex = index;
                boolean isWarm = activity.getLoads(tile).stream()
                        .anyMatch(load -> load.getZone().getShard() == shardIndex);
                shards.add(new Shard(tile, index, weight, isWarm));
                adjustLoad(leaf.values().get(index), weight);
            }
        }
    }

    /** Moves every shard whose coordinator is not assignable, if possible to a node that {@code hasMemory}. */
    void evacuateShards(IntPredicate hasMemory) {
        for (Shard shard : shards) {
            if (!loads.containsKey(getOwnerId(shard))) {
                moveShard(
                        shard,
                        findLeastLoadedId(hasMemory)
                                .or(() -> findLeastLoadedId(_ -> true))
                                .orElseThrow());
            }
        }
    }

    /**
     * Only a node that {@code hasMemory} gets shards. It gets one warm shard at most, and only if it {@code acceptsWarmShard}.
     * Shards that do not fit on a node that {@code lacksMemory} move first, whatever the loads. A new part of a warm zone counts
     * as cold but must load too, so a node also gets a shard only if it {@code acceptsTile}.
     */
    void balanceShards(
            IntPredicate hasMemory,
            IntPredicate acceptsWarmShard,
            BiPredicate<Integer, Tile> acceptsTile,
            IntPredicate lacksMemory) {
        if (findLeastLoadedId(hasMemory).isEmpty()) {
            return;
        }
        Set<Integer> warmTargetIds = moveShardsWithoutMemory(lacksMemory, hasMemory.and(acceptsWarmShard));
        while (true) {
            int targetId = findLeastLoadedId(hasMemory).orElseThrow();
            boolean allowsWarm = acceptsWarmShard.test(targetId) && !warmTargetIds.contains(targetId);
            Optional<Shard> next = shards.stream()
                    .filter(shard -> (allowsWarm || !shard.isWarm()) && isWorthMoving(shard, targetId))
                    .filter(shard -> acceptsTile.test(targetId, shard.tile()))
                    .max(Comparator.comparing((Shard shard) -> !shard.isWarm())
                            .thenComparingDouble(shard -> getLoad(getOwnerId(shard)))
                            .thenComparingDouble(Shard::weight));
            if (next.isEmpty()
                    || (next.get().isWarm()
                            && !activity.tryReserveChange(next.get().tile()))) {
                return;
            }
            if (next.get().isWarm()) {
                warmTargetIds.add(targetId);
            }
            moveShard(next.get(), targetId);
        }
    }

    KdTree buildMap() {
        return zones.replaceLeaves(leaf -> new Leaf(leaf.tile(), List.copyOf(getOwnerIds(leaf.tile()))));
    }

    /** Returns the nodes that have got a shard. The lightest shards move first, because they are the likeliest to fit. */
    private Set<Integer> moveShardsWithoutMemory(IntPredicate isSource, IntPredicate isTarget) {
        List<Shard> refusedShards = shards.stream()
                .filter(shard -> isSource.test(getOwnerId(shard))
                        && activity.getLoads(shard.tile()).stream()
                                .anyMatch(load ->
                                        load.getLacksMemory() && load.getZone().getShard() == shard.index()))
                .sorted(Comparator.comparingDouble(Shard::weight))
                .toList();
        Set<Integer> targetIds = new HashSet<>();
        for (Shard shard : refusedShards) {
            Optional<Integer> targetId =
                    findLeastLoadedId(nodeId -> isTarget.test(nodeId) && !targetIds.contains(nodeId));
            if (targetId.isEmpty() || !activity.tryReserveChange(shard.tile())) {
                break;
            }
            targetIds.add(targetId.get());
            moveShard(shard, targetId.get());
        }
        return targetIds;
    }

    /** Light shards stay, because sampling noise in the loads exceeds their weight. */
    private boolean isWorthMoving(Shard shard, int targetId) {
        double factor = shard.isWarm() ? WARM_MOVE_FACTOR : COLD_MOVE_FACTOR;
        return shard.weight() >= US_BASE_WEIGHT
                && getLoad(getOwnerId(shard)) - getLoad(targetId) >= factor * shard.weight();
    }

    private void moveShard(Shard shard, int targetId) {
        adjustLoad(getOwnerId(shard), -shard.weight());
        adjustLoad(targetId, shard.weight());
        getOwnerIds(shard.tile()).set(shard.index(), targetId);
    }

    private Optional<Integer> findLeastLoadedId(IntPredicate isEligible) {
        return loads.entrySet().stream()
                .filter(entry -> isEligible.test(entry.getKey()))
                .min(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    private List<Integer> getOwnerIds(Tile tile) {
        return ownerIdsByTile.getOrDefault(tile, List.of());
    }

    private int getOwnerId(Shard shard) {
        return getOwnerIds(shard.tile()).get(shard.index());
    }

    private double getLoad(int nodeId) {
        return loads.getOrDefault(nodeId, 0.0);
    }

    private void adjustLoad(int nodeId, double difference) {
        loads.computeIfPresent(nodeId, (_, load) -> load + difference);
    }
}

package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.KdTree.Node;
import com.dellwyn.skyline.server.cluster.KdTree.Split;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Draws the region map from the first trucks of a fleet, so that the others arrive in the right partition, and redraws it when
 * one region holds far more than its share. It counts trucks by position, not by owner, so a redraw ends the condition at
 * once, long before handoff has moved them. See journal/regions-from-the-data.md.
 */
final class RegionPlanner {
    /** A region with fewer trucks is never a bottleneck, and a smaller fleet needs no map. */
    static final double MIN_OVERLOADED_TRUCK_COUNT = 10_000;

    /** A fleet that has grown by this factor since the last draw is being loaded, so each second's delay misplaces more trucks. */
    private static final double LOADING_GROWTH_FACTOR = 2;

    private static final long OVERLOAD_DURATION_MS = 5000;
    private static final long REDRAW_INTERVAL_MS = 60_000;
    private static final double MAX_SUBTREE_SKEW = 1.25;
    private static final double MIN_IMPROVEMENT = 0.8;
    private static final String HISTORY_KEY = "regions";

    private RegionPlanner() {}

    static ClusterState planRegions(ClusterState state, Samples trucks, double skewLimit, PlanHistory history) {
        double truckCount = trucks.sumWeights();
        int partitionCount = StateView.getRegionCount(state);
        if (state.getRegionsCount() == 0) {
            return truckCount < MIN_OVERLOADED_TRUCK_COUNT
                    ? state
                    : setMap(state, createMap(trucks, partitionCount), truckCount);
        }
        KdTree regions = KdTree.decode(state.getRegionsList());
        double maxTruckCount = findMaxTruckCount(regions, partitionCount, trucks);
        double limit = Math.max(skewLimit * truckCount / partitionCount, MIN_OVERLOADED_TRUCK_COUNT);
        boolean isLoading = truckCount >= LOADING_GROWTH_FACTOR * state.getRegionTruckCount();
        if (!history.hasPersisted(HISTORY_KEY, maxTruckCount > limit, isLoading ? 0 : OVERLOAD_DURATION_MS)
                || (!isLoading && history.hasActedWithin(HISTORY_KEY, REDRAW_INTERVAL_MS))) {
            return state;
        }
        history.recordAction(HISTORY_KEY);
        return setMap(state, redrawMap(regions, partitionCount, trucks, limit, maxTruckCount), truckCount);
    }

    /** Gives the partitions that were added their share of the fleet. A small fleet needs no map for that. */
    static ClusterState spreadRegions(ClusterState state, Samples trucks, PlanHistory history) {
        if (state.getRegionsCount() == 0 || trucks.sumWeights() < MIN_OVERLOADED_TRUCK_COUNT) {
            return state.toBuilder().clearRegions().build();
        }
        history.recordAction(HISTORY_KEY);
        return setMap(
                state,
                createSimilarMap(KdTree.decode(state.getRegionsList()), trucks, state.getPartitionsCount()),
                trucks.sumWeights());
    }

    /** Draws a new map, and numbers its regions so that many trucks keep the partition that they have in {@code previous}. */
    private static KdTree createSimilarMap(KdTree previous, Samples trucks, int partitionCount) {
        record Overlap(int region, int previousRegion) {}
        KdTree regions = createMap(trucks, partitionCount);
        Map<Overlap, Double> weights = new LinkedHashMap<>();
        trucks.samples()
                .forEach(sample -> weights.merge(
                        new Overlap(
                                regions.findLeaf(sample.point()).values().getFirst(),
                                previous.findLeaf(sample.point()).values().getFirst()),
                        sample.weight(),
                        Double::sum));
        SequencedSet<Integer> freePartitions =
                IntStream.range(0, partitionCount).boxed().collect(Collectors.toCollection(TreeSet::new));
        Map<Integer, Integer> partitionsByRegion = new HashMap<>();
        weights.entrySet().stream()
                .sorted(Map.Entry.<Overlap, Double>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .forEachOrdered(overlap -> {
                    if (!partitionsByRegion.containsKey(overlap.region())
                            && freePartitions.remove(overlap.previousRegion())) {
                        partitionsByRegion.put(overlap.region(), overlap.previousRegion());
                    }
                });
        return regions.replaceLeaves(leaf -> new Leaf(
                leaf.tile(),
                List.of(partitionsByRegion.computeIfAbsent(
                        leaf.values().getFirst(), _ -> freePartitions.removeFirst()))));
    }

    private static ClusterState setMap(ClusterState state, KdTree regions, double truckCount) {
        return state.toBuilder()
                .clearRegions()
                .addAllRegions(regions.encode())
                .setRegionTruckCount((long) truckCount)
                .build();
    }

    private static double findMaxTruckCount(KdTree regions, int partitionCount, Samples trucks) {
        return Arrays.stream(countTrucks(regions, partitionCount, trucks)).max().orElseThrow();
    }

    /** Returns {@code regions} if no other map is much better. */
    private static KdTree redrawMap(
            KdTree regions, int partitionCount, Samples trucks, double limit, double maxTruckCount) {
        double share = trucks.sumWeights() / partitionCount;
        KdTree localRedraw = KdTree.create(
                tile -> redrawSubtree(regions.faces().get(tile.face()), trucks.selectFace(tile.face()), limit, share));
        for (KdTree candidate : List.of(localRedraw, createSimilarMap(regions, trucks, partitionCount))) {
            if (findMaxTruckCount(candidate, partitionCount, trucks) <= MIN_IMPROVEMENT * maxTruckCount) {
                return candidate;
            }
        }
        return regions;
    }

    /** Divides the partitions among the faces by weight. A face that gets none shares the region of another face. */
    static KdTree createMap(Samples trucks, int partitionCount) {
        double[] faceWeights = IntStream.range(0, FacePoint.FACE_COUNT)
                .mapToDouble(face -> trucks.selectFace(face).sumWeights())
                .toArray();
        int[] regionCounts = new int[FacePoint.FACE_COUNT];
        for (int partition = 0; partition < partitionCount; partition++) {
            int mostLoadedFace = IntStream.range(0, FacePoint.FACE_COUNT)
                    .boxed()
                    .max(Comparator.comparingDouble(face -> faceWeights[face] / (regionCounts[face] + 0.5)))
                    .orElseThrow();
            regionCounts[mostLoadedFace]++;
        }
        return KdTree.create(tile -> {
            int firstPartition = Arrays.stream(regionCounts, 0, tile.face()).sum();
            List<Integer> partitions = IntStream.range(firstPartition, firstPartition + regionCounts[tile.face()])
                    .boxed()
                    .toList();
            return partitions.isEmpty()
                    ? new Leaf(tile, List.of(tile.face() % partitionCount))
                    : EvenDivision.divideTile(tile, trucks.selectFace(tile.face()), partitions);
        });
    }

    static double[] countTrucks(KdTree regions, int partitionCount, Samples trucks) {
        double[] truckCounts = new double[partitionCount];
        for (Samples.Sample sample : trucks.samples()) {
            truckCounts[regions.findLeaf(sample.point()).values().getFirst()] += sample.weight();
        }
        return truckCounts;
    }

    /** Redraws the smallest subtrees that can absorb their overloaded regions, so that few trucks change partition. */
    private static Node redrawSubtree(Node node, Samples trucks, double limit, double share) {
        if (!(node instanceof Split split)) {
            return node;
        }
        Samples lowTrucks = trucks.selectLow(split.divider());
        Samples highTrucks = trucks.selectHigh(split.divider());
        if (exceedsCapacity(split.low(), lowTrucks, limit, share)
                || exceedsCapacity(split.high(), highTrucks, limit, share)) {
            List<Integer> partitions = split.getLeaves().stream()
                    .map(leaf -> leaf.values().getFirst())
                    .toList();
            return EvenDivision.divideTile(split.tile(), trucks, partitions);
        }
        return new Split(
                split.tile(),
                split.divider(),
                redrawSubtree(split.low(), lowTrucks, limit, share),
                redrawSubtree(split.high(), highTrucks, limit, share));
    }

    private static boolean exceedsCapacity(Node node, Samples trucks, double limit, double share) {
        return trucks.sumWeights() > MAX_SUBTREE_SKEW * share * node.getLeaves().size()
                && hasOverloadedLeaf(node, trucks, limit);
    }

    private static boolean hasOverloadedLeaf(Node node, Samples trucks, double limit) {
        return trucks.sumWeights() > limit
                && (!(node instanceof Split split)
                        || hasOverloadedLeaf(split.low(), trucks.selectLow(split.divider()), limit)
                        || hasOverloadedLeaf(split.high(), trucks.selectHigh(split.divider()), limit));
    }
}

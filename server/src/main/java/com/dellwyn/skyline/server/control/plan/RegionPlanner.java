package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.KdTree.Node;
import com.dellwyn.skyline.server.cluster.KdTree.Split;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Redraws the region map when one region holds far more than its share of the trucks. It counts trucks by position, not
 * by owner, so a redraw ends the condition at once, long before handoff has moved them.
 */
final class RegionPlanner {
    /** A region with fewer trucks is never a bottleneck. */
    private static final double MIN_OVERLOADED_TRUCK_COUNT = 10_000;

    private static final long OVERLOAD_DURATION_MS = 5000;
    private static final long REDRAW_INTERVAL_MS = 60_000;
    private static final double MAX_SUBTREE_SKEW = 1.25;
    private static final double MIN_IMPROVEMENT = 0.8;
    private static final String HISTORY_KEY = "regions";

    private RegionPlanner() {}

    static KdTree planRegions(KdTree regions, int partitionCount, Samples trucks, double skewLimit, History history) {
        double share = trucks.sumWeights() / partitionCount;
        double[] truckCounts = countTrucks(regions, partitionCount, trucks);
        double maxTruckCount = Arrays.stream(truckCounts).max().orElseThrow();
        double limit = Math.max(skewLimit * share, MIN_OVERLOADED_TRUCK_COUNT);
        if (!history.hasPersisted(HISTORY_KEY, maxTruckCount > limit, OVERLOAD_DURATION_MS)
                || history.hasActedWithin(HISTORY_KEY, REDRAW_INTERVAL_MS)) {
            return regions;
        }
        history.recordAction(HISTORY_KEY);
        KdTree localRedraw = KdTree.create(
                tile -> redrawSubtree(regions.faces().get(tile.face()), trucks.selectFace(tile.face()), limit, share));
        for (KdTree candidate : List.of(localRedraw, createMap(trucks, partitionCount))) {
            double candidateMax = Arrays.stream(countTrucks(candidate, partitionCount, trucks))
                    .max()
                    .orElseThrow();
            if (candidateMax <= MIN_IMPROVEMENT * maxTruckCount) {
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
            int neediestFace = IntStream.range(0, FacePoint.FACE_COUNT)
                    .boxed()
                    .max(Comparator.comparingDouble(face -> faceWeights[face] / (regionCounts[face] + 0.5)))
                    .orElseThrow();
            regionCounts[neediestFace]++;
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

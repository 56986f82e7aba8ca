package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Divider;
import com.dellwyn.skyline.server.proto.KdEntry.Axis;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Weighted positions that estimate where trucks or pickups are. */
record Samples(List<Sample> samples) {
    /** @param extentMeters the size of a truck's cloud */
    record Sample(FacePoint point, double weight, int extentMeters) {
        Sample(FacePoint point, double weight) {
            this(point, weight, 0);
        }
    }

    /** About 1 km. Narrower tiles would each hold nearly the same candidates. */
    static final double MIN_TILE_SIDE = 1 / 6371.0;

    static final double MIN_SIDE_SHARE = 0.2;
    private static final double SPREAD_QUANTILE = 0.05;

    /** Returns the positions, with equal weights that add up to {@code totalWeight}. */
    static List<Sample> project(List<Integer> latsE7, List<Integer> lonsE7, double totalWeight) {
        return IntStream.range(0, latsE7.size())
                .mapToObj(index ->
                        new Sample(FacePoint.fromE7(latsE7.get(index), lonsE7.get(index)), totalWeight / latsE7.size()))
                .toList();
    }

    double sumWeights() {
        return samples.stream().mapToDouble(Sample::weight).sum();
    }

    /** Leaves without a sample are absent. */
    Map<Tile, Double> sumWeightsByLeaf(KdTree tree) {
        Map<Tile, Double> weights = new HashMap<>();
        samples.forEach(sample -> weights.merge(tree.findLeaf(sample.point()).tile(), sample.weight(), Double::sum));
        return weights;
    }

    Samples filter(Predicate<FacePoint> predicate) {
        return new Samples(samples.stream()
                .filter(sample -> predicate.test(sample.point()))
                .toList());
    }

    Samples selectFace(int face) {
        return filter(point -> point.face() == face);
    }

    Samples selectLow(Divider divider) {
        return filter(divider::isLow);
    }

    Samples selectHigh(Divider divider) {
        return filter(point -> !divider.isLow(point));
    }

    /** Returns a line inside {@code tile}, across the samples' wider axis, with about {@code lowShare} below it. */
    Divider findDivider(Tile tile, double lowShare) {
        if (samples.isEmpty()) {
            Axis axis = getSide(tile, Axis.AXIS_U) >= getSide(tile, Axis.AXIS_V) ? Axis.AXIS_U : Axis.AXIS_V;
            return new Divider(axis, getMin(tile, axis) + lowShare * getSide(tile, axis));
        }
        Samples byU = sortAlong(Axis.AXIS_U);
        Samples byV = sortAlong(Axis.AXIS_V);
        Axis axis = byU.measureSpread(Axis.AXIS_U, SPREAD_QUANTILE) >= byV.measureSpread(Axis.AXIS_V, SPREAD_QUANTILE)
                ? Axis.AXIS_U
                : Axis.AXIS_V;
        return (axis == Axis.AXIS_U ? byU : byV).createDivider(tile, axis, lowShare);
    }

    /** The samples must be sorted along {@code axis}. */
    private Divider createDivider(Tile tile, Axis axis, double lowShare) {
        double quantile = findQuantile(axis, lowShare);
        double min = getMin(tile, axis);
        double margin = Math.min(MIN_TILE_SIDE, getSide(tile, axis) / 4);
        return new Divider(axis, Math.clamp(quantile, min + margin, min + getSide(tile, axis) - margin));
    }

    /**
     * Returns a line that separates the samples' work, if there is one. It divides the longer side of {@code tile} if
     * possible, because a zone's candidates grow with its diameter.
     */
    Optional<Divider> findUsefulDivider(Tile tile, double targetLowShare) {
        boolean isWide = getSide(tile, Axis.AXIS_U) >= getSide(tile, Axis.AXIS_V);
        return samples.isEmpty()
                ? Optional.empty()
                : findUsefulDivider(tile, isWide ? Axis.AXIS_U : Axis.AXIS_V, targetLowShare)
                        .or(() -> findUsefulDivider(tile, isWide ? Axis.AXIS_V : Axis.AXIS_U, targetLowShare));
    }

    private Optional<Divider> findUsefulDivider(Tile tile, Axis axis, double targetLowShare) {
        Samples sorted = sortAlong(axis);
        Divider divider = sorted.createDivider(tile, axis, targetLowShare);
        boolean isUseful = isBalancedBy(divider, MIN_SIDE_SHARE)
                && sorted.measureSpread(axis, SPREAD_QUANTILE) >= 2 * MIN_TILE_SIDE;
        return isUseful ? Optional.of(divider) : Optional.empty();
    }

    /** Returns whether each side of {@code divider} has at least {@code minSideShare} of the weight. */
    boolean isBalancedBy(Divider divider, double minSideShare) {
        return Math.abs(measureLowShare(divider) - 0.5) <= 0.5 - minSideShare;
    }

    double measureLowShare(Divider divider) {
        return selectLow(divider).sumWeights() / sumWeights();
    }

    /** Returns whether {@code divider} leaves a part of {@code tile} on each side that is not too narrow. */
    static boolean isInside(Divider divider, Tile tile) {
        double offset = divider.boundary() - getMin(tile, divider.axis());
        return Math.min(offset, getSide(tile, divider.axis()) - offset) >= MIN_TILE_SIDE;
    }

    static boolean isBelowCentre(Divider divider, Tile tile) {
        return divider.boundary() < getMin(tile, divider.axis()) + getSide(tile, divider.axis()) / 2;
    }

    Samples sortAlong(Axis axis) {
        return new Samples(samples.stream()
                .sorted(Comparator.comparingDouble(sample -> Divider.getCoordinate(axis, sample.point())))
                .toList());
    }

    /** Returns the range of the samples without {@code tailShare} of the weight at each end. */
    double measureSpread(Axis sortedAxis, double tailShare) {
        return findQuantile(sortedAxis, 1 - tailShare) - findQuantile(sortedAxis, tailShare);
    }

    double findQuantile(Axis sortedAxis, double share) {
        double remainingWeight = share * sumWeights();
        for (Sample sample : samples) {
            remainingWeight -= sample.weight();
            if (remainingWeight < 0) {
                return Divider.getCoordinate(sortedAxis, sample.point());
            }
        }
        return Divider.getCoordinate(sortedAxis, samples.getLast().point());
    }

    static double getMin(Tile tile, Axis axis) {
        return axis == Axis.AXIS_U ? tile.minU() : tile.minV();
    }

    static double getSide(Tile tile, Axis axis) {
        return (axis == Axis.AXIS_U ? tile.maxU() : tile.maxV()) - getMin(tile, axis);
    }
}

package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree.Divider;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.KdTree.Node;
import com.dellwyn.skyline.server.cluster.KdTree.Split;
import com.dellwyn.skyline.server.proto.KdEntry.Axis;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Draws the dividers of the zone map around the {@link TruckSite}s. New zones have no evaluators yet. */
final class ZoneDividers {
    // The shares of a site's margin that a new divider and an existing one must leave free. They differ so that
    // sampling noise moves no divider.
    private static final double NEW_MARGIN_SHARE = 0.9;
    private static final double KEPT_MARGIN_SHARE = 0.7;

    /** At most 3,200 km. The bounds of a wider tile prune little, and every far truck becomes its candidate. */
    static final double MAX_TILE_SIDE = 0.5;

    /** An existing zone may be this much wider, as after a shift of its divider. */
    private static final double KEPT_SIDE_FACTOR = 1.2;

    /** A tile is trimmed to its trucks and this margin, about 400 km, in which most of their pickups lie too. */
    private static final double TRIM_MARGIN = 0.06;

    /** A side of a site, and the weight beyond it. */
    private record Separation(Divider divider, double weight) {}

    private final List<TruckSite> sites;

    private final double minSeparatedWeight;

    /** A zone with a site gives up each side beyond it that has trucks of {@code minSeparatedWeight}. */
    ZoneDividers(List<TruckSite> sites, double minSeparatedWeight) {
        this.minSeparatedWeight = minSeparatedWeight;
        this.sites = sites;
    }

    /** Divides {@code tile} into {@code zoneCount} leaves of about equal weight, as far as the sites allow. */
    Node divideTile(Tile tile, Samples trucks, int zoneCount) {
        Divider divider = zoneCount < 2
                ? null
                : findMargin(tile, trucks, Axis.AXIS_U)
                        .or(() -> findMargin(tile, trucks, Axis.AXIS_V))
                        .or(() -> findDivider(tile, trucks, Math.floor(zoneCount / 2.0) / zoneCount))
                        .orElse(null);
        if (divider == null) {
            return isolateSites(tile, trucks);
        }
        double lowShare = trucks.measureLowShare(divider);
        int minCount = lowShare == 0 || lowShare == 1 ? 0 : 1;
        int lowCount = Math.clamp(Math.round(zoneCount * lowShare), minCount, zoneCount - minCount);
        return divider.splitTile(
                tile,
                low -> divideTile(low, trucks.selectLow(divider), lowCount),
                high -> divideTile(high, trucks.selectHigh(divider), zoneCount - lowCount));
    }

    /** Separates the sites in {@code tile} from their surroundings, whose queries cost several times more among dense trucks. */
    Node isolateSites(Tile tile, Samples trucks) {
        return sites.stream()
                .filter(site -> site.isDistinct() && tile.contains(site.centre()))
                .flatMap(site -> Stream.of(Axis.AXIS_U, Axis.AXIS_V)
                        .flatMap(axis -> site.listSides(axis).stream())
                        .filter(side -> canDivide(side, tile))
                        .map(side -> new Separation(
                                side,
                                side.isLow(site.centre())
                                        ? trucks.selectHigh(side).sumWeights()
                                        : trucks.selectLow(side).sumWeights())))
                .filter(separation -> separation.weight() >= minSeparatedWeight)
                .max(Comparator.comparingDouble(Separation::weight))
                .map(Separation::divider)
                .<Node>map(divider -> divider.splitTile(
                        tile,
                        low -> isolateSites(low, trucks.selectLow(divider)),
                        high -> isolateSites(high, trucks.selectHigh(divider))))
                .orElseGet(() -> limitAngle(tile, trucks));
    }

    static Leaf createZone(Tile tile, int shardCount) {
        return new Leaf(tile, Collections.nCopies(shardCount, Leaf.NO_NODE));
    }

    static boolean isTooWide(Tile tile) {
        return measureLongerSide(tile) > KEPT_SIDE_FACTOR * MAX_TILE_SIDE;
    }

    /** Divides {@code tile} until no part is too wide, so that few parts have trucks: the empty ones are never loaded. */
    Node limitAngle(Tile tile, Samples trucks) {
        if (!isTooWide(tile)) {
            return createZone(tile, 1);
        }
        Axis axis = Samples.getSide(tile, Axis.AXIS_U) == measureLongerSide(tile) ? Axis.AXIS_U : Axis.AXIS_V;
        Divider divider = findMargin(tile, trucks, axis)
                .orElse(new Divider(axis, Samples.getMin(tile, axis) + Samples.getSide(tile, axis) / 2));
        return divider.splitTile(
                tile,
                low -> limitAngle(low, trucks.selectLow(divider)),
                high -> limitAngle(high, trucks.selectHigh(divider)));
    }

    /** Returns a line across {@code axis} that cuts off the wider empty end of {@code tile}, if the tile is too wide along it. */
    private static Optional<Divider> findMargin(Tile tile, Samples trucks, Axis axis) {
        double side = Samples.getSide(tile, axis);
        if (trucks.samples().isEmpty() || side <= KEPT_SIDE_FACTOR * MAX_TILE_SIDE) {
            return Optional.empty();
        }
        DoubleSummaryStatistics extent = trucks.samples().stream()
                .mapToDouble(sample -> Divider.getCoordinate(axis, sample.point()))
                .summaryStatistics();
        double lowGap = extent.getMin() - Samples.getMin(tile, axis);
        double highGap = Samples.getMin(tile, axis) + side - extent.getMax();
        return Math.max(lowGap, highGap) <= 2 * TRIM_MARGIN
                ? Optional.empty()
                : Optional.of(new Divider(
                        axis, lowGap > highGap ? extent.getMin() - TRIM_MARGIN : extent.getMax() + TRIM_MARGIN));
    }

    private static double measureLongerSide(Tile tile) {
        return Math.max(Samples.getSide(tile, Axis.AXIS_U), Samples.getSide(tile, Axis.AXIS_V));
    }

    /** Returns a line that separates the work of {@code samples} and crosses no site, if there is one. */
    Optional<Divider> findDivider(Tile tile, Samples samples, double lowShare) {
        return samples.findUsefulDivider(tile, lowShare)
                .flatMap(divider -> !crossesSite(divider, tile)
                        ? Optional.of(divider)
                        : Stream.of(Axis.AXIS_U, Axis.AXIS_V)
                                .flatMap(axis -> streamDetours(divider, tile, axis))
                                .filter(side -> samples.isBalancedBy(side, Samples.MIN_SIDE_SHARE))
                                .min(Comparator.comparingDouble(
                                        side -> Math.abs(samples.measureLowShare(side) - lowShare))));
    }

    /** If the divider of {@code split} crosses a site, returns the same zones with that divider beside the site. */
    Optional<Node> shiftDivider(Split split) {
        Divider current = split.divider();
        return sites.stream()
                        .noneMatch(
                                site -> site.isDistinct() && site.isCrossedBy(current, split.tile(), KEPT_MARGIN_SHARE))
                ? Optional.empty()
                : streamDetours(current, split.tile(), current.axis())
                        .min(Comparator.comparingDouble(side -> Math.abs(side.boundary() - current.boundary())))
                        .map(side -> fitNode(new Split(split.tile(), side, split.low(), split.high()), split.tile()));
    }

    /** Returns {@code node} with its outer sides moved to those of {@code tile}. Leaves that lie outside it vanish. */
    private static Node fitNode(Node node, Tile tile) {
        return switch (node) {
            case Leaf leaf ->
                tile.equals(leaf.tile()) ? leaf : createZone(tile, leaf.values().size());
            case Split(Tile _, Divider divider, Node low, Node high)
            when Samples.isInside(divider, tile) ->
                divider.splitTile(tile, part -> fitNode(low, part), part -> fitNode(high, part));
            case Split split ->
                fitNode(Samples.isBelowCentre(split.divider(), tile) ? split.high() : split.low(), tile);
        };
    }

    /** Returns the sides, across {@code axis}, of the sites that {@code divider} crosses, if they can divide {@code tile}. */
    private Stream<Divider> streamDetours(Divider divider, Tile tile, Axis axis) {
        return sites.stream()
                .filter(site -> site.isCrossedBy(divider, tile, NEW_MARGIN_SHARE))
                .flatMap(site -> site.listSides(axis).stream())
                .filter(side -> canDivide(side, tile));
    }

    private boolean canDivide(Divider divider, Tile tile) {
        return Samples.isInside(divider, tile) && !crossesSite(divider, tile);
    }

    private boolean crossesSite(Divider divider, Tile tile) {
        return sites.stream().anyMatch(site -> site.isCrossedBy(divider, tile, NEW_MARGIN_SHARE));
    }
}

package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree.Divider;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.KdTree.Node;
import com.dellwyn.skyline.server.cluster.KdTree.Split;
import com.dellwyn.skyline.server.proto.KdEntry.Axis;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Draws the dividers of the zone map around the {@link TruckSite}s. */
final class ZoneDividers {
    // Of a site's margin: a new divider keeps the first, and an existing one the second, so sampling noise moves none.
    private static final double NEW_MARGIN_SHARE = 0.9;
    private static final double KEPT_MARGIN_SHARE = 0.7;

    /** A side of a site, and the weight beyond it. */
    private record Separation(Divider divider, double weight) {}

    private final List<TruckSite> sites;

    private final double minSeparatedWeight;

    /** A zone with a site gives up each side beyond it that has trucks of {@code minSeparatedWeight}. */
    ZoneDividers(List<TruckSite> sites, double minSeparatedWeight) {
        this.minSeparatedWeight = minSeparatedWeight;
        this.sites = sites;
    }

    /** Divides {@code tile} into {@code zoneCount} leaves of about equal weight, as far as the sites allow, all with {@code ownerId}. */
    Node divideTile(Tile tile, Samples trucks, int zoneCount, int ownerId) {
        Divider divider = zoneCount < 2
                ? null
                : findDivider(tile, trucks, Math.floor(zoneCount / 2.0) / zoneCount)
                        .orElse(null);
        if (divider == null) {
            return isolateSites(tile, trucks, ownerId);
        }
        int lowCount = Math.clamp(Math.round(zoneCount * trucks.measureLowShare(divider)), 1, zoneCount - 1);
        return divider.splitTile(
                tile,
                low -> divideTile(low, trucks.selectLow(divider), lowCount, ownerId),
                high -> divideTile(high, trucks.selectHigh(divider), zoneCount - lowCount, ownerId));
    }

    /** Separates the sites in {@code tile} from their surroundings, whose queries cost several times more among dense trucks. */
    Node isolateSites(Tile tile, Samples trucks, int ownerId) {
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
                        low -> isolateSites(low, trucks.selectLow(divider), ownerId),
                        high -> isolateSites(high, trucks.selectHigh(divider), ownerId)))
                .orElseGet(() -> new Leaf(tile, List.of(ownerId)));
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
            case Leaf leaf -> new Leaf(tile, leaf.values());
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

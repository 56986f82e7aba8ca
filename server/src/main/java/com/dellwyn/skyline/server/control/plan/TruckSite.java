package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree.Divider;
import com.dellwyn.skyline.server.proto.KdEntry.Axis;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A square around a port: many trucks with wide clouds, far denser than in their surroundings. Each zone with
 * pickups in it repeats the work for all those trucks, so no divider should cross it. See journal/dense-overlap.md.
 *
 * @param margin half of the square's side
 * @param isDistinct whether it exceeds the limits for a site by so much that it is found in every sample
 */
record TruckSite(FacePoint centre, double margin, boolean isDistinct) {
    private static final double CELL_SIDE = 2 * Samples.MIN_TILE_SIDE;
    // The radii, in cells, of the square that holds a site's trucks and of the square of its surroundings.
    private static final int INNER_RADIUS = 1;
    private static final int OUTER_RADIUS = 4;
    private static final int INNER_CELL_COUNT = (2 * INNER_RADIUS + 1) * (2 * INNER_RADIUS + 1);
    /**
     * The least ratio of a site's density to that of the median surrounding cell, which other sites do not raise. A
     * normal distribution with σ = 5 km has 2.4.
     */
    private static final double MIN_DENSITY_RATIO = 3;

    private static final double DISTINCT_FACTOR = 1.4;

    private static final int MIN_EXTENT_METERS = 400;

    // A site's margin is the sum of the following terms. It reaches beyond the clouds, to where most of the trucks have
    // witnesses.
    private static final double MARGIN_IN_INTERQUARTILE_RANGES = 1.5;
    private static final double MARGIN_IN_EXTENTS = 2;

    private static final double MAX_MARGIN = 12 * Samples.MIN_TILE_SIDE;

    private record Cell(int face, int u, int v) {
        static Cell locatePoint(FacePoint point) {
            return new Cell(
                    point.face(), (int) Math.floor(point.u() / CELL_SIDE), (int) Math.floor(point.v() / CELL_SIDE));
        }

        Stream<Cell> streamSquare(int radius) {
            int side = 2 * radius + 1;
            return IntStream.range(0, side * side)
                    .mapToObj(index -> new Cell(face, u - radius + index / side, v - radius + index % side));
        }

        boolean isWithin(int radius, Cell other) {
            return face == other.face && Math.abs(u - other.u) <= radius && Math.abs(v - other.v) <= radius;
        }
    }

    /** Returns the sites whose trucks have a weight in [{@code minWeight}, {@code maxWeight}]. */
    static List<TruckSite> findSites(Samples allTrucks, double minWeight, double maxWeight) {
        Samples trucks = new Samples(allTrucks.samples().stream()
                .filter(sample -> sample.extentMeters() >= MIN_EXTENT_METERS)
                .toList());
        Map<Cell, Double> weights = new LinkedHashMap<>();
        trucks.samples()
                .forEach(sample -> weights.merge(Cell.locatePoint(sample.point()), sample.weight(), Double::sum));
        List<Cell> heavyCells = weights.entrySet().stream()
                .filter(entry -> entry.getValue() * INNER_CELL_COUNT >= minWeight)
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparingDouble(cell -> -sumInnerWeights(weights, cell)))
                .toList();
        List<Cell> peaks = new ArrayList<>();
        List<TruckSite> sites = new ArrayList<>();
        for (Cell cell : heavyCells) {
            double weight = sumInnerWeights(weights, cell);
            if (weight < minWeight || peaks.stream().anyMatch(peak -> peak.isWithin(2 * INNER_RADIUS, cell))) {
                continue;
            }
            peaks.add(cell);
            double requiredWeight =
                    Math.max(minWeight, MIN_DENSITY_RATIO * INNER_CELL_COUNT * findMedianAround(weights, cell));
            if (weight >= requiredWeight && weight <= maxWeight) {
                sites.add(encloseTrucks(
                        trucks.filter(point -> Cell.locatePoint(point).isWithin(INNER_RADIUS, cell)),
                        weight >= DISTINCT_FACTOR * requiredWeight));
            }
        }
        return sites;
    }

    /** Returns whether {@code divider}, within {@code tile}, passes the centre nearer than {@code marginShare} of the margin. */
    boolean isCrossedBy(Divider divider, Tile tile, double marginShare) {
        double distance = marginShare * margin;
        return Math.abs(Divider.getCoordinate(divider.axis(), centre) - divider.boundary()) < distance
                && new Tile(
                                tile.face(),
                                tile.minU() - distance,
                                tile.maxU() + distance,
                                tile.minV() - distance,
                                tile.maxV() + distance)
                        .contains(centre);
    }

    /** Returns the lines along the two sides that are perpendicular to {@code axis}. */
    List<Divider> listSides(Axis axis) {
        double coordinate = Divider.getCoordinate(axis, centre);
        return List.of(new Divider(axis, coordinate - margin), new Divider(axis, coordinate + margin));
    }

    private static TruckSite encloseTrucks(Samples trucks, boolean isDistinct) {
        Samples byU = trucks.sortAlong(Axis.AXIS_U);
        Samples byV = trucks.sortAlong(Axis.AXIS_V);
        double range = Math.max(byU.measureSpread(Axis.AXIS_U, 0.25), byV.measureSpread(Axis.AXIS_V, 0.25));
        int[] extentsMeters = trucks.samples().stream()
                .mapToInt(Samples.Sample::extentMeters)
                .sorted()
                .toArray();
        double extent = extentsMeters[extentsMeters.length / 2] * 100.0 / Point.EARTH_RADIUS_CM;
        return new TruckSite(
                new FacePoint(
                        trucks.samples().getFirst().point().face(),
                        byU.findQuantile(Axis.AXIS_U, 0.5),
                        byV.findQuantile(Axis.AXIS_V, 0.5)),
                Math.min(MARGIN_IN_INTERQUARTILE_RANGES * range + MARGIN_IN_EXTENTS * extent, MAX_MARGIN),
                isDistinct);
    }

    private static double sumInnerWeights(Map<Cell, Double> weights, Cell centre) {
        return centre.streamSquare(INNER_RADIUS)
                .mapToDouble(cell -> weights.getOrDefault(cell, 0.0))
                .sum();
    }

    private static double findMedianAround(Map<Cell, Double> weights, Cell centre) {
        double[] sorted = centre.streamSquare(OUTER_RADIUS)
                .filter(cell -> !cell.isWithin(INNER_RADIUS, centre))
                .mapToDouble(cell -> weights.getOrDefault(cell, 0.0))
                .sorted()
                .toArray();
        return sorted[sorted.length / 2];
    }
}

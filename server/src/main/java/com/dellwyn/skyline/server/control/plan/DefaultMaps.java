package com.dellwyn.skyline.server.control.plan;

import static com.dellwyn.skyline.server.cluster.ZoneKeys.CONTINENTAL_US;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.KdTree.Divider;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.KdTree.Node;
import com.dellwyn.skyline.server.control.plan.Samples.Sample;
import com.dellwyn.skyline.server.proto.KdEntry.Axis;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The region map and the zone map of a new cluster, balanced for the population of the continental US. */
final class DefaultMaps {
    static final int MIN_US_ZONE_COUNT = 4;
    private static final double METRO_SHARE = 0.7;
    private static final double METRO_SIGMA_DEGREES = 0.2;
    private static final int SAMPLES_PER_METRO = 100;
    private static final int RURAL_SAMPLE_COUNT = 4000;

    /** Approximate latitude, longitude and population in millions of the largest metropolitan areas. */
    private static final double[][] METROS = {
        {40.7, -74.0, 20.1}, {34.1, -118.2, 13.2}, {41.9, -87.6, 9.6}, {32.8, -96.8, 7.6}, {29.8, -95.4, 7.1},
        {38.9, -77.0, 6.4}, {40.0, -75.2, 6.2}, {25.8, -80.2, 6.1}, {33.7, -84.4, 6.1}, {42.4, -71.1, 4.9},
        {33.4, -112.1, 4.8}, {37.8, -122.4, 4.7}, {34.0, -117.4, 4.6}, {42.3, -83.0, 4.4}, {47.6, -122.3, 4.0},
        {45.0, -93.3, 3.7}, {32.7, -117.2, 3.3}, {28.0, -82.5, 3.2}, {39.7, -105.0, 3.0}, {39.3, -76.6, 2.8},
        {38.6, -90.2, 2.8}, {28.5, -81.4, 2.7}, {35.2, -80.8, 2.7}, {29.4, -98.5, 2.6}, {45.5, -122.7, 2.5},
        {38.6, -121.5, 2.4}, {40.4, -80.0, 2.4}, {30.3, -97.7, 2.3}, {36.2, -115.1, 2.3}, {39.1, -84.5, 2.3},
        {39.1, -94.6, 2.2}, {40.0, -83.0, 2.1}, {39.8, -86.2, 2.1}, {41.5, -81.7, 2.1}, {37.3, -121.9, 2.0},
        {36.2, -86.8, 2.0}, {36.9, -76.2, 1.8}, {41.8, -71.4, 1.7}, {30.3, -81.7, 1.6}, {43.0, -87.9, 1.6},
        {35.5, -97.5, 1.4}, {35.8, -78.6, 1.4}, {35.1, -90.0, 1.3}, {37.5, -77.4, 1.3}, {38.3, -85.8, 1.3},
        {30.0, -90.1, 1.3}, {40.8, -111.9, 1.3}, {41.8, -72.7, 1.2}, {42.9, -78.9, 1.2}, {33.5, -86.8, 1.1}
    };

    private DefaultMaps() {}

    static KdTree createRegionMap(int partitionCount) {
        return RegionPlanner.createMap(createPopulation(), partitionCount);
    }

    /** Returns the other five faces, four margins of face 0 and the US zones, assigned in rotation. */
    static KdTree createZoneMap(List<Integer> coordinatorIds) {
        List<Integer> usOwnerIds = IntStream.range(0, MIN_US_ZONE_COUNT)
                .mapToObj(index -> coordinatorIds.get(index % coordinatorIds.size()))
                .toList();
        List<Integer> rotation = new ArrayList<>(coordinatorIds);
        Function<Tile, Node> createOuterZone = tile -> {
            Collections.rotate(rotation, 1);
            return new Leaf(tile, List.of(rotation.getFirst()));
        };
        Function<Tile, Node> createFace = surroundWithMargins(
                new Divider(Axis.AXIS_U, CONTINENTAL_US.minU()),
                CONTINENTAL_US.maxU(),
                createOuterZone,
                surroundWithMargins(
                        new Divider(Axis.AXIS_V, CONTINENTAL_US.minV()),
                        CONTINENTAL_US.maxV(),
                        createOuterZone,
                        tile -> EvenDivision.divideTile(tile, createPopulation(), usOwnerIds)));
        return KdTree.create(tile -> (tile.face() == 0 ? createFace : createOuterZone).apply(tile));
    }

    /** Returns the same samples on every call. */
    static Samples createPopulation() {
        SplittableRandom random = new SplittableRandom(0);
        double totalPopulation =
                Arrays.stream(METROS).mapToDouble(metro -> metro[2]).sum();
        List<Sample> samples = new ArrayList<>();
        for (double[] metro : METROS) {
            for (int index = 0; index < SAMPLES_PER_METRO; index++) {
                samples.add(createSample(
                        random.nextGaussian(metro[0], METRO_SIGMA_DEGREES),
                        random.nextGaussian(metro[1], METRO_SIGMA_DEGREES),
                        METRO_SHARE * metro[2] / totalPopulation / SAMPLES_PER_METRO));
            }
        }
        for (int index = 0; index < RURAL_SAMPLE_COUNT; index++) {
            samples.add(createSample(
                    random.nextDouble(29, 48), random.nextDouble(-122, -75), (1 - METRO_SHARE) / RURAL_SAMPLE_COUNT));
        }
        return new Samples(samples);
    }

    private static Function<Tile, Node> surroundWithMargins(
            Divider lowEdge,
            double highBoundary,
            Function<Tile, Node> createMargin,
            Function<Tile, Node> createCentre) {
        Divider highEdge = new Divider(lowEdge.axis(), highBoundary);
        return tile ->
                lowEdge.splitTile(tile, createMargin, rest -> highEdge.splitTile(rest, createCentre, createMargin));
    }

    private static Sample createSample(double lat, double lon, double weight) {
        return new Sample(FacePoint.fromE7((int) (lat * 1e7), (int) (lon * 1e7)), weight);
    }
}

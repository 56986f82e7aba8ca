package com.dellwyn.skyline.bench.workload;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Curved roads between neighbouring metro areas, a beltway around the larger ones, and truck stops beside them. The
 * position of a truck on a road is a function of its index and the time, so a pickup can follow it without shared state.
 */
final class RoadNetwork {
    private static final double SEGMENT_METERS = 5_000;
    private static final double BEND_SIGMA_METERS = 300;
    private static final int BELTWAY_SEGMENT_COUNT = 24;
    private static final int METROS_PER_BELTWAY = 4;
    private static final Range METERS_PER_SECOND = new Range(22, 31);
    private static final Range LANE_OFFSET_METERS = new Range(8, 20);
    private static final double STOP_OFFSET_METERS = 250;
    private static final double STOP_RADIUS_METERS = 150;

    /** A polyline whose segments count as equally long. */
    private record Road(List<Position> vertices, double lengthMeters) {
        /** Returns the point {@code sideMeters} to the right, after {@code meters} of round trips from the start. */
        Position getPosition(double meters, double sideMeters) {
            double phase = meters / (2 * lengthMeters) - Math.floor(meters / (2 * lengthMeters));
            double vertexIndex = (vertices.size() - 1) * 2 * Math.min(phase, 1 - phase);
            int segment = Math.min((int) vertexIndex, vertices.size() - 2);
            Position from = vertices.get(segment);
            Position to = vertices.get(segment + 1);
            return from.interpolateTo(to, vertexIndex - segment)
                    .moveBy(phase < 0.5 ? sideMeters : -sideMeters, from.getHeadingTo(to) + Math.PI / 2);
        }
    }

    /** The movement of one truck. It drives to the end of its road and back, or is parked at a truck stop. */
    static final class Route {
        private final Road road;
        private final double startMeters;
        private final double sideMeters;
        private final double metersPerSecond;

        private Route(Road road, double startMeters, double sideMeters, double metersPerSecond) {
            this.road = road;
            this.startMeters = startMeters;
            this.sideMeters = sideMeters;
            this.metersPerSecond = metersPerSecond;
        }

        boolean isParked() {
            return metersPerSecond == 0;
        }

        /** Returns the point of the route that is {@code behindMeters} behind the truck at {@code seconds}. */
        Position getPosition(double seconds, double behindMeters) {
            return road.getPosition(startMeters + metersPerSecond * seconds - behindMeters, sideMeters);
        }
    }

    private final List<Road> roads = new ArrayList<>();
    private final WeightedIndexes roadIndexes;
    private final Profile.Roads profile;
    private final long routeSeed;

    /** The trucks per kilometre of a road grow with the square root of the size of its larger metro area. */
    RoadNetwork(List<Geography.Metro> metros, List<List<Position>> neighbours, Profile.Roads profile, long seed) {
        this.profile = profile;
        SplittableRandom random = new SplittableRandom(~seed);
        routeSeed = random.nextLong();
        List<Double> densities = new ArrayList<>();
        Set<Set<Position>> connectedPairs = new HashSet<>();
        for (int rank = 0; rank < metros.size(); rank++) {
            Geography.Metro metro = metros.get(rank);
            if (rank * METROS_PER_BELTWAY < metros.size()) {
                roads.add(createBeltway(metro));
            }
            for (Position end : neighbours.get(rank)) {
                if (connectedPairs.add(Set.of(metro.center(), end))) {
                    roads.add(drawRoad(metro.center(), end, random));
                }
            }
            while (densities.size() < roads.size()) {
                densities.add(Math.sqrt(metro.weight()));
            }
        }
        roadIndexes = new WeightedIndexes(IntStream.range(0, roads.size())
                .mapToDouble(index -> densities.get(index) * roads.get(index).lengthMeters())
                .toArray());
    }

    /** Equal arguments give equal routes. */
    Route getRoute(long globalTruckIndex) {
        SplittableRandom random = new SplittableRandom(routeSeed + globalTruckIndex);
        Road road = roads.get(roadIndexes.drawIndex(random));
        if (random.nextDouble() >= profile.stopShare()) {
            return new Route(
                    road,
                    random.nextDouble(2 * road.lengthMeters()),
                    LANE_OFFSET_METERS.drawUniform(random),
                    METERS_PER_SECOND.drawUniform(random));
        }
        int stopCount = (int) Math.ceil(road.lengthMeters() / profile.stopSpacingMeters());
        double stopMeters = (random.nextInt(stopCount) + 0.5) * road.lengthMeters() / stopCount;
        return new Route(
                road,
                stopMeters + random.nextDouble(-STOP_RADIUS_METERS, STOP_RADIUS_METERS),
                STOP_OFFSET_METERS + random.nextDouble(-STOP_RADIUS_METERS, STOP_RADIUS_METERS),
                0);
    }

    /** Returns a point of a road, in proportion to its traffic. */
    Position drawPosition(SplittableRandom random) {
        Road road = roads.get(roadIndexes.drawIndex(random));
        return road.getPosition(random.nextDouble(road.lengthMeters()), 0);
    }

    private static Road createBeltway(Geography.Metro metro) {
        return new Road(
                IntStream.rangeClosed(0, BELTWAY_SEGMENT_COUNT)
                        .mapToObj(index ->
                                metro.center().moveBy(metro.sigmaMeters(), 2 * Math.PI * index / BELTWAY_SEGMENT_COUNT))
                        .toList(),
                2 * Math.PI * metro.sigmaMeters());
    }

    /** The distance from the straight line is a random walk that is 0 at both ends. */
    private static Road drawRoad(Position from, Position to, SplittableRandom random) {
        double lengthMeters = from.getMetersTo(to);
        int segmentCount = (int) Math.ceil(lengthMeters / SEGMENT_METERS);
        double[] sideMeters = new double[segmentCount + 1];
        for (int index = 1; index <= segmentCount; index++) {
            sideMeters[index] = random.nextGaussian(sideMeters[index - 1], BEND_SIGMA_METERS);
        }
        double sideHeading = from.getHeadingTo(to) + Math.PI / 2;
        List<Position> vertices = new ArrayList<>();
        for (int index = 0; index <= segmentCount; index++) {
            double fraction = (double) index / segmentCount;
            vertices.add(from.interpolateTo(to, fraction)
                    .moveBy(sideMeters[index] - fraction * sideMeters[segmentCount], sideHeading));
        }
        return new Road(vertices, lengthMeters);
    }
}

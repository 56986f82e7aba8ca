package com.dellwyn.skyline.bench.workload;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Metro areas of Zipf-distributed size in the continental US, the highways between them, and the sites in them, all at
 * locations drawn from the seed.
 */
final class Geography {
    /** A point of a highway, and the direction of travel there. */
    record HighwayPoint(Position position, double heading) {}

    private static final int HIGHWAYS_PER_METRO = 3;
    private static final double HIGHWAY_RADIUS_METERS = 20;
    /** A coarse outline of the continental US, as latitude and longitude. */
    private static final double[][] OUTLINE = {
        {48.5, -124.5}, {49, -95}, {46.5, -85}, {42, -83}, {43.3, -79}, {45, -74.5}, {47.3, -68.5}, {44.7, -67},
        {41.5, -70.5}, {40.5, -74}, {35.3, -75.7}, {31, -81.4}, {26.8, -80}, {25.3, -80.7}, {30, -84}, {29.5, -94},
        {26, -97.3}, {29.5, -101.5}, {31.6, -106.5}, {31.4, -111}, {32.6, -117.1}, {34.6, -120.6}, {40.3, -124.3}
    };

    private final Position[] metroCenters;
    private final double[] metroSigmaMeters;
    private final double[] cumulativeWeights;
    /** By rank, the centres of the nearest other metro areas. A highway leads to each. */
    private final List<List<Position>> highwayEnds;

    private final Position port;
    private final Position yard;
    private final Position identicalSite;
    private final List<Position> depotYards;
    private final List<Position> docks;

    Geography(long seed, Profile profile) {
        SplittableRandom random = new SplittableRandom(seed);
        int metroCount = profile.terrain().metroCount();
        metroCenters = new Position[metroCount];
        metroSigmaMeters = new double[metroCount];
        cumulativeWeights = new double[metroCount];
        double exponent = profile.terrain().zipfExponent().drawUniform(random);
        double totalWeight = 0;
        for (int rank = 0; rank < metroCount; rank++) {
            double weight = Math.pow(rank + 1, -exponent);
            totalWeight += weight;
            cumulativeWeights[rank] = totalWeight;
            metroCenters[rank] = drawUniformPosition(random);
            metroSigmaMeters[rank] = (5_000 + 25_000 * Math.sqrt(weight))
                    * random.nextDouble(0.8, 1.2)
                    * profile.terrain().sizeFactor();
        }
        highwayEnds = Arrays.stream(metroCenters).map(this::findNearestMetros).toList();
        port = drawSite(1, random);
        yard = drawSite(2, random);
        identicalSite = drawSite(3, random);
        depotYards = drawMetroPositions(profile.depots().yardCount(), random);
        docks = drawMetroPositions(profile.pickups().dockCount(), random);
    }

    /** Returns the centre of a metro area. Rank 0 is the largest, and ranks wrap around. */
    Position getMetroCenter(int rank) {
        return metroCenters[rank % metroCenters.length];
    }

    Position getPort() {
        return port;
    }

    Position getYard() {
        return yard;
    }

    Position getIdenticalSite() {
        return identicalSite;
    }

    /** Yards differ in size: the one with index i is drawn in proportion to about 1 / sqrt(i + 1). */
    Position drawDepotYard(SplittableRandom random) {
        double draw = random.nextDouble();
        return depotYards.get((int) (draw * draw * depotYards.size()));
    }

    Position drawDock(SplittableRandom random) {
        return docks.get(random.nextInt(docks.size()));
    }

    Position drawMetroPosition(SplittableRandom random) {
        int rank = drawRank(random);
        double sigma = metroSigmaMeters[rank];
        return metroCenters[rank].moveByOffset(random.nextGaussian(0, sigma), random.nextGaussian(0, sigma));
    }

    /** A highway's traffic grows with the size of the metro areas at its ends. There must be at least two. */
    HighwayPoint drawHighwayPoint(SplittableRandom random) {
        int rank = drawRank(random);
        Position from = metroCenters[rank];
        Position to =
                highwayEnds.get(rank).get(random.nextInt(highwayEnds.get(rank).size()));
        double fraction = random.nextDouble();
        Position position = new Position(
                from.lat() + fraction * (to.lat() - from.lat()), from.lon() + fraction * (to.lon() - from.lon()));
        return new HighwayPoint(
                position.drawWithin(HIGHWAY_RADIUS_METERS, random),
                position.getHeadingTo(random.nextBoolean() ? from : to));
    }

    static Position drawUniformPosition(SplittableRandom random) {
        Position position;
        do {
            position = new Position(random.nextDouble(25, 49), random.nextDouble(-125, -67));
        } while (!isInsideOutline(position));
        return position;
    }

    private int drawRank(SplittableRandom random) {
        double totalWeight = cumulativeWeights[cumulativeWeights.length - 1];
        int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(totalWeight));
        return index < 0 ? -index - 1 : index;
    }

    private Position drawSite(int rank, SplittableRandom random) {
        return getMetroCenter(rank).drawWithin(metroSigmaMeters[rank % metroCenters.length], random);
    }

    private List<Position> drawMetroPositions(int count, SplittableRandom random) {
        return Stream.generate(() -> drawMetroPosition(random)).limit(count).toList();
    }

    private List<Position> findNearestMetros(Position center) {
        return Arrays.stream(metroCenters)
                .sorted(Comparator.comparingDouble(center::getMetersTo))
                .skip(1)
                .limit(HIGHWAYS_PER_METRO)
                .toList();
    }

    /** Counts the outline's crossings of the ray that runs east from {@code position}. */
    private static boolean isInsideOutline(Position position) {
        boolean isInside = false;
        for (int i = 0; i < OUTLINE.length; i++) {
            double[] from = OUTLINE[i];
            double[] to = OUTLINE[(i + 1) % OUTLINE.length];
            if ((from[0] > position.lat()) != (to[0] > position.lat())) {
                double fraction = (position.lat() - from[0]) / (to[0] - from[0]);
                isInside ^= position.lon() < from[1] + fraction * (to[1] - from[1]);
            }
        }
        return isInside;
    }
}

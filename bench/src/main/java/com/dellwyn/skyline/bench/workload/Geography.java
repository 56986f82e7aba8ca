package com.dellwyn.skyline.bench.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** 200 metro areas of Zipf-distributed size in the continental US, at locations drawn from the seed. */
final class Geography {
    static final double PORT_RADIUS_METERS = 2_000;

    private static final int METRO_COUNT = 200;
    /** A coarse outline of the continental US, as latitude and longitude. */
    private static final double[][] OUTLINE = {
        {48.5, -124.5}, {49, -95}, {46.5, -85}, {42, -83}, {43.3, -79}, {45, -74.5}, {47.3, -68.5}, {44.7, -67},
        {41.5, -70.5}, {40.5, -74}, {35.3, -75.7}, {31, -81.4}, {26.8, -80}, {25.3, -80.7}, {30, -84}, {29.5, -94},
        {26, -97.3}, {29.5, -101.5}, {31.6, -106.5}, {31.4, -111}, {32.6, -117.1}, {34.6, -120.6}, {40.3, -124.3}
    };

    private final Position[] metroCenters = new Position[METRO_COUNT];
    private final double[] metroSigmaMeters = new double[METRO_COUNT];
    private final double[] cumulativeWeights = new double[METRO_COUNT];
    private final Position port;
    private final Position yard;

    Geography(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        double exponent = random.nextDouble(0.9, 1.1);
        double totalWeight = 0;
        for (int rank = 0; rank < METRO_COUNT; rank++) {
            double weight = Math.pow(rank + 1, -exponent);
            totalWeight += weight;
            cumulativeWeights[rank] = totalWeight;
            metroCenters[rank] = drawUniformPosition(random);
            metroSigmaMeters[rank] = (5_000 + 25_000 * Math.sqrt(weight)) * random.nextDouble(0.8, 1.2);
        }
        port = metroCenters[1].drawWithin(metroSigmaMeters[1], random);
        yard = metroCenters[2].drawWithin(metroSigmaMeters[2], random);
    }

    /** Returns the centre of a metro area. Rank 0 is the largest. */
    Position getMetroCenter(int rank) {
        return metroCenters[rank];
    }

    Position getPort() {
        return port;
    }

    Position getYard() {
        return yard;
    }

    Position drawMetroPosition(SplittableRandom random) {
        int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(cumulativeWeights[METRO_COUNT - 1]));
        int rank = index < 0 ? -index - 1 : index;
        double sigma = metroSigmaMeters[rank];
        return metroCenters[rank].moveByOffset(random.nextGaussian(0, sigma), random.nextGaussian(0, sigma));
    }

    static Position drawUniformPosition(SplittableRandom random) {
        Position position;
        do {
            position = new Position(random.nextDouble(25, 49), random.nextDouble(-125, -67));
        } while (!isInsideOutline(position));
        return position;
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

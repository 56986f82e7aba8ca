package com.dellwyn.skyline.bench.workload;

import java.util.BitSet;
import java.util.SplittableRandom;

/**
 * The position of each truck. A truck drives with a slowly changing heading, and turns toward its home when a step
 * would leave its range, so the spatial distribution does not diffuse during a long run. On a highway it drives
 * straight, and reverses at the end of its range.
 */
final class MotionColumns {
    private static final double HEADING_SIGMA = 0.4;

    private final double[] lats;
    private final double[] lons;
    private final double[] homeLats;
    private final double[] homeLons;
    private final float[] headings;
    private final float[] rangeMeters;
    private final BitSet highwayTrucks = new BitSet();
    private final double maxStepMeters;

    MotionColumns(int truckCount, double maxStepMeters) {
        lats = new double[truckCount];
        lons = new double[truckCount];
        homeLats = new double[truckCount];
        homeLons = new double[truckCount];
        headings = new float[truckCount];
        rangeMeters = new float[truckCount];
        this.maxStepMeters = maxStepMeters;
    }

    /** Starts {@code truck} anywhere within {@code range} meters of {@code home}. With range 0 it never moves. */
    void initializeTruck(int truck, Position home, double range, SplittableRandom random) {
        Position position = home.drawWithin(range, random);
        setHome(truck, home, range);
        setPosition(truck, position, random.nextDouble(2 * Math.PI));
        highwayTrucks.clear(truck);
    }

    void initializeHighwayTruck(int truck, Geography.HighwayPoint home, double range) {
        setHome(truck, home.position(), range);
        setPosition(truck, home.position(), home.heading());
        highwayTrucks.set(truck);
    }

    Position getPosition(int truck) {
        return new Position(lats[truck], lons[truck]);
    }

    boolean isParked(int truck) {
        return rangeMeters[truck] == 0;
    }

    /** Moves {@code truck} by up to {@code maxStepMeters}, and by at most a fifth of its range. */
    void driveTruck(int truck, SplittableRandom random) {
        Position position = getPosition(truck);
        Position home = new Position(homeLats[truck], homeLons[truck]);
        boolean isOnHighway = highwayTrucks.get(truck);
        double meters = random.nextDouble() * Math.min(maxStepMeters, rangeMeters[truck] / 5);
        double heading = isOnHighway ? headings[truck] : random.nextGaussian(headings[truck], HEADING_SIGMA);
        Position next = position.moveBy(meters, heading);
        if (home.getMetersTo(next) > rangeMeters[truck]) {
            heading = position.getHeadingTo(home) + (isOnHighway ? 0 : random.nextDouble(-1, 1));
            next = position.moveBy(meters, heading);
        }
        setPosition(truck, next, heading);
    }

    private void setHome(int truck, Position home, double range) {
        homeLats[truck] = home.lat();
        homeLons[truck] = home.lon();
        rangeMeters[truck] = (float) range;
    }

    private void setPosition(int truck, Position position, double heading) {
        lats[truck] = position.lat();
        lons[truck] = position.lon();
        headings[truck] = (float) heading;
    }
}

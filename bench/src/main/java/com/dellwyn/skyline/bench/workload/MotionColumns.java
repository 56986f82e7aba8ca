package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import java.util.SplittableRandom;

/**
 * The position of each truck. A truck drives with a slowly changing heading, and turns toward its home when a step
 * would leave its range, so the spatial distribution does not diffuse during a long run.
 */
final class MotionColumns {
    private static final double MAX_STEP_METERS = 1_000;
    private static final double HEADING_SIGMA = 0.4;

    private final double[] lats;
    private final double[] lons;
    private final double[] homeLats;
    private final double[] homeLons;
    private final float[] headings;
    private final float[] rangeMeters;
    private final boolean hasWideClouds;

    MotionColumns(Workload workload, int truckCount) {
        lats = new double[truckCount];
        lons = new double[truckCount];
        homeLats = new double[truckCount];
        homeLons = new double[truckCount];
        headings = new float[truckCount];
        rangeMeters = new float[truckCount];
        hasWideClouds = workload.hasVariant(Variant.WIDE_CLOUDS);
    }

    /** Starts {@code truck} anywhere within {@code range} meters of {@code home}. With range 0 it never moves. */
    void initializeTruck(int truck, Position home, double range, SplittableRandom random) {
        Position position = home.drawWithin(range, random);
        lats[truck] = position.lat();
        lons[truck] = position.lon();
        homeLats[truck] = home.lat();
        homeLons[truck] = home.lon();
        headings[truck] = (float) random.nextDouble(2 * Math.PI);
        rangeMeters[truck] = (float) range;
    }

    /** Moves {@code truck} by up to 1 km, and by at most a fifth of its range. */
    void driveTruck(int truck, SplittableRandom random) {
        Position position = new Position(lats[truck], lons[truck]);
        Position home = new Position(homeLats[truck], homeLons[truck]);
        double meters = random.nextDouble() * Math.min(MAX_STEP_METERS, rangeMeters[truck] / 5);
        double heading = random.nextGaussian(headings[truck], HEADING_SIGMA);
        Position next = position.moveBy(meters, heading);
        if (home.getMetersTo(next) > rangeMeters[truck]) {
            heading = position.getHeadingTo(home) + random.nextDouble(-1, 1);
            next = position.moveBy(meters, heading);
        }
        lats[truck] = next.lat();
        lons[truck] = next.lon();
        headings[truck] = (float) heading;
    }

    /** Adds a new cloud around the truck's position. Trucks with range 0 and one home get identical clouds. */
    Update.Builder writeFixes(int truck, SplittableRandom random, Update.Builder update) {
        SplittableRandom source = rangeMeters[truck] == 0 ? new SplittableRandom(0) : random;
        Position center = new Position(lats[truck], lons[truck]);
        int fixCount = hasWideClouds ? 32 : source.nextInt(3, 9);
        double diameter = hasWideClouds ? source.nextDouble(1_000, 5_000) : source.nextDouble(20, 300);
        for (int i = 0; i < fixCount; i++) {
            Position fix = center.drawWithin(diameter / 2, source);
            update.addFixes(Fix.newBuilder()
                    .setLat(Position.roundDegrees(fix.lat()))
                    .setLon(Position.roundDegrees(fix.lon()))
                    .setWeight(source.nextInt(10, 101) / 100.0));
        }
        return update;
    }
}

package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.workload.Profile.Clouds;
import java.util.SplittableRandom;

/** Adds the fixes of one cloud to an update. */
final class CloudWriter {
    private static final double MAX_DIAMETER_METERS = 10_000;
    private static final double GPS_ERROR_METERS = 10;
    private static final double YARD_RADIUS_METERS = 150;
    private static final int YARD_FIX_COUNT = 8;
    private static final int MAX_PARKED_FIX_COUNT = 4;

    private CloudWriter() {}

    static void writeCloud(Position center, Clouds clouds, SplittableRandom random, Update.Builder update) {
        int fixCount = drawFixCount(clouds, random);
        double diameter = clouds.diameterMeters().drawUniform(random);
        if (clouds.tailSigma() > 0) {
            diameter = Math.min(MAX_DIAMETER_METERS, diameter * Math.exp(random.nextGaussian(0, clouds.tailSigma())));
        }
        for (int i = 0; i < fixCount; i++) {
            writeFix(center.drawWithin(diameter / 2, random), random, update);
        }
        drawStray(center, clouds, random, update);
    }

    /** Adds the last positions of a truck on a road: evenly spaced over {@code lengthMeters}, each with a GPS error. */
    static void writeTrail(
            RoadNetwork.Route route,
            double seconds,
            double lengthMeters,
            Clouds clouds,
            SplittableRandom random,
            Update.Builder update) {
        int fixCount = drawFixCount(clouds, random);
        for (int i = 0; i < fixCount; i++) {
            Position position = route.getPosition(seconds, lengthMeters * i / Math.max(1, fixCount - 1));
            writeFix(position.drawWithin(GPS_ERROR_METERS, random), random, update);
        }
        drawStray(route.getPosition(seconds, 0), clouds, random, update);
    }

    private static int drawFixCount(Clouds clouds, SplittableRandom random) {
        return clouds.minFixCount() == clouds.maxFixCount()
                ? clouds.minFixCount()
                : random.nextInt(clouds.minFixCount(), clouds.maxFixCount() + 1);
    }

    /** Adds a subset of the shared fixes of {@code yard}. Equal arguments give equal fixes and weights. */
    static void writeYardCloud(Position yard, int cloudIndex, Update.Builder update) {
        long yardSeed = Double.doubleToLongBits(yard.lat());
        SplittableRandom random = new SplittableRandom(yardSeed + YARD_FIX_COUNT + cloudIndex);
        int firstFix = random.nextInt(YARD_FIX_COUNT);
        int fixCount = random.nextInt(1, MAX_PARKED_FIX_COUNT + 1);
        for (int i = 0; i < fixCount; i++) {
            SplittableRandom fixRandom = new SplittableRandom(yardSeed + (firstFix + i) % YARD_FIX_COUNT);
            writeFix(yard.drawWithin(YARD_RADIUS_METERS, fixRandom), random, update);
        }
    }

    /** With the probability {@code clouds.strayShare()}, puts a distant fix last. The first fix always stays. */
    static void drawStray(Position center, Clouds clouds, SplittableRandom random, Update.Builder update) {
        if (clouds.strayShare() > 0 && random.nextDouble() < clouds.strayShare()) {
            if (update.getFixesCount() > 1) {
                update.removeFixes(update.getFixesCount() - 1);
            }
            double meters = clouds.strayMeters().drawUniform(random);
            writeFix(center.moveAlongGreatCircle(meters, random.nextDouble(2 * Math.PI)), random, update);
        }
    }

    static void writeFix(Position fix, SplittableRandom random, Update.Builder update) {
        update.addFixes(Fix.newBuilder()
                .setLat(fix.getRoundedLat())
                .setLon(fix.getRoundedLon())
                .setWeight(random.nextInt(10, 101) / 100.0));
    }
}

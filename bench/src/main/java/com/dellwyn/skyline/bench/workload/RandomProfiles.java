package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.bench.workload.Profile.Clouds;
import com.dellwyn.skyline.bench.workload.Profile.Correlation;
import com.dellwyn.skyline.bench.workload.Profile.Criteria;
import com.dellwyn.skyline.bench.workload.Profile.Depots;
import com.dellwyn.skyline.bench.workload.Profile.Dominants;
import com.dellwyn.skyline.bench.workload.Profile.Focus;
import com.dellwyn.skyline.bench.workload.Profile.Pickups;
import com.dellwyn.skyline.bench.workload.Profile.Port;
import com.dellwyn.skyline.bench.workload.Profile.Terrain;
import com.dellwyn.skyline.bench.workload.Profile.Updates;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.SplittableRandom;

/** Draws the profile of {@link WorkloadKind#RANDOM} from wide ranges. Values have two digits, to be easy to read. */
final class RandomProfiles {
    private static final MathContext PRECISION = new MathContext(2);
    private static final int MAX_FIX_COUNT = 32;

    private final SplittableRandom random;

    private RandomProfiles(long seed) {
        random = new SplittableRandom(seed).split();
    }

    /** All shards of {@code workload} get the same profile. */
    static Profile drawProfile(Workload workload) {
        RandomProfiles source = new RandomProfiles(workload.seed());
        return new Profile(
                source.drawTerrain(),
                source.drawClouds(),
                source.drawCriteria(),
                source.drawPort(workload),
                source.drawDepots(),
                source.drawDominants(),
                source.drawUpdates(),
                source.drawPickups());
    }

    private Terrain drawTerrain() {
        double exponent = drawUniform(0, 1.5);
        double metroShare = drawUniform(0.3, 1);
        return new Terrain(
                drawCount(2, 300),
                new Range(exponent, exponent),
                drawLogUniform(0.02, 1.5),
                metroShare,
                drawBoolean(0.5) ? drawUniform(0, 1) * (1 - metroShare) : 0);
    }

    private Clouds drawClouds() {
        int maxFixCount = drawCount(1, MAX_FIX_COUNT);
        double diameter = drawLogUniform(2, 3_000);
        double strayMeters = drawLogUniform(5_000, 9_000_000);
        return new Clouds(
                random.nextInt(1, maxFixCount + 1),
                maxFixCount,
                new Range(diameter / 2, 2 * diameter),
                drawBoolean(0.5) ? drawUniform(0.2, 2) : 0,
                drawBoolean(0.35) ? drawLogUniform(0.001, 0.2) : 0,
                new Range(strayMeters / 2, 2 * strayMeters));
    }

    private Criteria drawCriteria() {
        Correlation correlation =
                drawBoolean(0.5) ? Correlation.NEGATIVE : drawBoolean(0.6) ? Correlation.NONE : Correlation.POSITIVE;
        boolean isCoarse = drawBoolean(0.4);
        return new Criteria(
                correlation,
                drawLogUniform(0.04, 0.6),
                drawBoolean(0.5) ? drawLogUniform(0.02, 0.7) : 0,
                isCoarse ? drawCount(1, 100) : 1_000,
                isCoarse ? drawCount(1, 10) : 100);
    }

    private Port drawPort(Workload workload) {
        boolean hasPort = drawBoolean(0.35);
        return new Port(
                hasPort ? workload.scaleCount(drawCount(20_000, 500_000)) : 0,
                drawLogUniform(50, 5_000),
                drawClouds(),
                hasPort && drawBoolean(0.8) ? drawCount(2, 100) : 0);
    }

    private Depots drawDepots() {
        return drawBoolean(0.35)
                ? new Depots(
                        drawUniform(0.05, 0.6),
                        drawCount(1, 100),
                        drawCount(1, 1_000),
                        drawBoolean(0.8) ? drawCount(1, 10) : 0,
                        drawBoolean(0.8) ? drawCount(2, 100) : 0)
                : NamedProfiles.NO_DEPOTS;
    }

    private Dominants drawDominants() {
        return drawBoolean(0.2)
                ? new Dominants(drawCount(1, 16), (float) drawUniform(0, 0.2), true)
                : NamedProfiles.NO_DOMINANTS;
    }

    private Updates drawUpdates() {
        double rareShare = drawLogUniform(0.005, 0.3);
        double positionShare = drawUniform(0.1, 1) * (1 - rareShare);
        return new Updates(
                positionShare,
                1 - rareShare - positionShare,
                drawLogUniform(5, 5_000),
                drawBoolean(0.3) ? drawLogUniform(0.001, 0.3) : 0,
                drawBoolean(0.4),
                drawBoolean(1.0 / 3) ? Focus.FEW : drawBoolean(0.5) ? Focus.STRONG : Focus.DENSE,
                drawBoolean(0.5) ? drawUniform(0.1, 0.9) : 0,
                false);
    }

    private Pickups drawPickups() {
        double minThreshold = drawBoolean(0.25) ? drawLogUniform(1e-6, 0.005) : drawLogUniform(0.01, 1);
        return new Pickups(
                drawUniform(0.3, 1),
                drawBoolean(0.5) ? drawUniform(0.1, 1) : 0,
                drawCount(1, 1_000),
                drawLogUniform(10, 20_000),
                drawLogUniform(0.005, 1),
                new Range(minThreshold, drawBoolean(0.7) ? drawUniform(minThreshold, 1) : minThreshold));
    }

    private boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    /** Returns a log-uniform integer in [min, max]. */
    private int drawCount(int min, int max) {
        return Math.min(max, (int) new Range(min, max + 1).drawLogUniform(random));
    }

    private double drawUniform(double min, double max) {
        return roundValue(new Range(min, max).drawUniform(random));
    }

    private double drawLogUniform(double min, double max) {
        return roundValue(new Range(min, max).drawLogUniform(random));
    }

    private static double roundValue(double value) {
        return BigDecimal.valueOf(value).round(PRECISION).doubleValue();
    }
}

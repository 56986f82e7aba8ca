package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.bench.workload.Profile.Clouds;
import com.dellwyn.skyline.bench.workload.Profile.Correlation;
import com.dellwyn.skyline.bench.workload.Profile.Country;
import com.dellwyn.skyline.bench.workload.Profile.Criteria;
import com.dellwyn.skyline.bench.workload.Profile.Depots;
import com.dellwyn.skyline.bench.workload.Profile.Dominants;
import com.dellwyn.skyline.bench.workload.Profile.Focus;
import com.dellwyn.skyline.bench.workload.Profile.Pickups;
import com.dellwyn.skyline.bench.workload.Profile.Port;
import com.dellwyn.skyline.bench.workload.Profile.Roads;
import com.dellwyn.skyline.bench.workload.Profile.Surge;
import com.dellwyn.skyline.bench.workload.Profile.Terrain;
import com.dellwyn.skyline.bench.workload.Profile.Updates;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Draws the profile of {@link WorkloadKind#RANDOM} from wide ranges. Sizes are those of scale 1.0, before {@link
 * FullDensity} resizes them. Values have two digits, to be easy to read.
 */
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
                source.drawRoads(),
                source.drawClouds(),
                source.drawCriteria(),
                source.drawPort(workload),
                source.drawDepots(),
                source.drawDominants(),
                source.drawSurge(),
                source.drawUpdates(),
                source.drawPickups());
    }

    private Terrain drawTerrain() {
        double exponent = drawUniform(0, 1.5);
        double metroShare = drawUniform(0.3, 1);
        return new Terrain(
                drawCount(20, 500),
                new Range(exponent, exponent),
                drawLogUniform(0.3, 2),
                metroShare,
                drawBoolean(0.5) ? drawUniform(0, 1) * (1 - metroShare) : 0,
                drawBoolean(0.3) ? drawCountries() : List.of(),
                1);
    }

    /** A country is anywhere up to 60 degrees from the equator, or at the antipode of the one before. */
    private List<Country> drawCountries() {
        List<Country> countries = new ArrayList<>();
        boolean hasEqualPrices = drawBoolean(0.3);
        for (int count = drawCount(1, 8); countries.size() < count; ) {
            boolean isAntipode = countries.size() % 2 == 1 && drawBoolean(0.5);
            countries.add(new Country(
                    isAntipode ? -countries.getLast().lat() : drawUniform(-60, 60),
                    isAntipode ? Math.IEEEremainder(countries.getLast().lon() + 180, 360) : drawUniform(-180, 180),
                    drawLogUniform(300_000, 1_500_000),
                    drawLogUniform(1, 10),
                    hasEqualPrices ? 1 : drawLogUniform(0.3, 1.3)));
        }
        return countries;
    }

    private Roads drawRoads() {
        double trailMeters = drawBoolean(0.8) ? drawLogUniform(50, 1_500) : 0;
        return drawBoolean(0.4)
                ? new Roads(
                        drawBoolean(0.5) ? 1 : drawUniform(0.3, 1),
                        drawUniform(0, 0.5),
                        drawLogUniform(10_000, 200_000),
                        new Range(trailMeters / 2, 2 * trailMeters),
                        drawBoolean(0.7) ? drawUniform(0.05, 0.6) : 0)
                : NamedProfiles.NO_ROADS;
    }

    /** The period is short, so that the surge moves within the few seconds of a draw. */
    private Surge drawSurge() {
        return drawBoolean(0.2)
                ? new Surge(
                        drawLogUniform(3_000, 30_000),
                        drawUniform(2, 4),
                        drawClouds(),
                        drawUniform(0.05, 0.5),
                        drawUniform(0.02, 0.3))
                : NamedProfiles.NO_SURGE;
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
                drawLogUniform(350, 35_000),
                drawClouds(),
                hasPort && drawBoolean(0.8) ? drawCount(2, 100) : 0,
                drawBoolean(0.4) ? drawCount(1, 10) : 0);
    }

    private Depots drawDepots() {
        return drawBoolean(0.35)
                ? new Depots(
                        drawUniform(0.05, 0.6),
                        drawCount(10, 1_000),
                        drawCount(1, 1_000),
                        drawBoolean(0.8) ? drawCount(1, 10) : 0,
                        drawBoolean(0.8) ? drawCount(2, 100) : 0,
                        drawBoolean(0.5) ? drawCount(4, 100) : 0,
                        drawUniform(2, 4))
                : NamedProfiles.NO_DEPOTS;
    }

    private Dominants drawDominants() {
        return drawBoolean(0.2)
                ? new Dominants(
                        drawCount(1, 16),
                        (float) drawUniform(0, 0.2),
                        true,
                        drawBoolean(0.5) ? drawUniform(0.1, 0.6) : 0)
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
                false,
                drawBoolean(0.2) ? drawCount(2, 10) : 0);
    }

    private Pickups drawPickups() {
        double minThreshold = drawBoolean(0.25) ? drawLogUniform(1e-6, 0.005) : drawLogUniform(0.01, 1);
        return new Pickups(
                drawUniform(0.3, 1),
                drawBoolean(0.5) ? drawUniform(0.1, 1) : 0,
                drawCount(10, 10_000),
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

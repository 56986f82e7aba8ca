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
import java.util.List;

/** The profiles of the named workloads, and the effect of variants on any profile. See journal/workloads.md. */
final class NamedProfiles {
    static final Depots NO_DEPOTS = new Depots(0, 0, 0, 0, 0, 0, 0);
    static final Roads NO_ROADS = new Roads(0, 0, 0, new Range(0, 0), 0);
    static final Dominants NO_DOMINANTS = new Dominants(0, 0, false, 0);

    private static final Range HUNDREDS_OF_MILES = new Range(500_000, 1_500_000);
    private static final Range INTERCONTINENTAL = new Range(7_000_000, 15_000_000);
    private static final Range WIDE_DIAMETER = new Range(1_000, 5_000);
    private static final Range THRESHOLDS = new Range(0.05, 0.9);
    private static final double PORT_RADIUS_METERS = 2_000;
    private static final int PORT_PICKUP_INTERVAL = 30;

    private static final Clouds NARROW_CLOUDS = new Clouds(3, 8, new Range(20, 300), 0, 0, HUNDREDS_OF_MILES);
    private static final Clouds WIDE_CLOUDS = new Clouds(32, 32, WIDE_DIAMETER, 0, 0, HUNDREDS_OF_MILES);
    private static final Clouds OVERLAP_CLOUDS = new Clouds(8, 32, WIDE_DIAMETER, 0, 0, HUNDREDS_OF_MILES);
    private static final Clouds HEAVY_TAILED_CLOUDS = new Clouds(3, 8, new Range(40, 160), 1.2, 0, HUNDREDS_OF_MILES);

    private static final Clouds SURGE_CLOUDS = new Clouds(8, 16, new Range(500, 3_000), 0, 0, HUNDREDS_OF_MILES);

    static final Surge NO_SURGE = new Surge(0, 20, SURGE_CLOUDS, 0, 0);
    private static final Surge MOVING_SURGE = new Surge(15_000, 20, SURGE_CLOUDS, 0.25, 0.15);
    private static final Dominants RESURFACING_DOMINANTS = new Dominants(5, 0.1f, false, 0);
    private static final Depots CARRIER_DEPOTS = new Depots(0.15, 12, 250, 0, 5, 6, 10);
    private static final Range ZIPF_EXPONENT = new Range(0.9, 1.1);

    /** Several pairs are antipodes: Iberia and New Zealand, China and Argentina, Indonesia and Colombia. */
    private static final List<Country> COUNTRIES = List.of(
            new Country(38, -93, 1_200_000, 20, 1), // United States
            new Country(21, -101, 450_000, 3, 0.6), // Mexico
            new Country(5, -74, 350_000, 2, 0.5), // Colombia
            new Country(-19, -47, 800_000, 6, 0.5), // Brazil
            new Country(-33, -63, 500_000, 3, 0.55), // Argentina
            new Country(40, -4, 400_000, 3, 0.9), // Iberia
            new Country(50, 12, 800_000, 15, 1.1), // Central Europe
            new Country(39, 34, 400_000, 3, 0.55), // Turkey
            new Country(-28, 26, 500_000, 2, 0.5), // South Africa
            new Country(21, 78, 900_000, 13, 0.3), // India
            new Country(31, 113, 900_000, 21, 0.45), // China
            new Country(-5, 106, 450_000, 3, 0.35), // Indonesia
            new Country(36, 138, 300_000, 3, 1.2), // Japan
            new Country(-32, 146, 600_000, 2, 1.15), // Australia
            new Country(-39, 176, 250_000, 1, 1.15)); // New Zealand

    private NamedProfiles() {}

    static Profile createProfile(Workload workload) {
        Profile base = switch (workload.kind()) {
            case INDEPENDENT, ANTICORRELATED, RESURFACE, HOTSPOT, OVERLAP, HIGHWAY, WORLD, REALTIME, DISPATCH ->
                createNationwideProfile(workload);
            case METRO -> createMetroProfile(HEAVY_TAILED_CLOUDS, NO_DEPOTS);
            case DEPOT ->
                createMetroProfile(
                        HEAVY_TAILED_CLOUDS.withStrays(0.01, HUNDREDS_OF_MILES),
                        new Depots(1.0 / 3, 36, 4, 3, 20, 0, 0));
            case RANDOM -> RandomProfiles.drawProfile(workload);
        };
        Profile profile = applyVariants(workload, base);
        return workload.kind() == WorkloadKind.RANDOM || workload.hasVariant(Variant.FULL_DENSITY)
                ? FullDensity.resizeProfile(profile, workload)
                : profile;
    }

    private static Profile createNationwideProfile(Workload workload) {
        WorkloadKind kind = workload.kind();
        return new Profile(
                switch (kind) {
                    case HIGHWAY -> new Terrain(32, ZIPF_EXPONENT, 1, 1, 0, List.of(), 1);
                    case WORLD -> new Terrain(400, new Range(0.6, 0.8), 1, 0.8, 0, COUNTRIES, 1);
                    default -> new Terrain(200, ZIPF_EXPONENT, 1, 0.7, 0, List.of(), 1);
                },
                kind == WorkloadKind.HIGHWAY ? new Roads(1, 0.2, 60_000, new Range(200, 2_000), 0.25) : NO_ROADS,
                NARROW_CLOUDS,
                new Criteria(
                        kind == WorkloadKind.INDEPENDENT || kind == WorkloadKind.HIGHWAY
                                ? Correlation.NONE
                                : Correlation.NEGATIVE,
                        0.08,
                        0,
                        1_000,
                        100),
                createPort(workload),
                NO_DEPOTS,
                kind == WorkloadKind.RESURFACE ? RESURFACING_DOMINANTS : NO_DOMINANTS,
                NO_SURGE,
                kind == WorkloadKind.REALTIME
                        ? new Updates(1, 0.05, 150, 0, false, Focus.FEW, 0, true, 0)
                        : new Updates(0.8, 0.19, 1_000, 0, false, Focus.FEW, 0, false, 0),
                new Pickups(kind == WorkloadKind.HIGHWAY ? 0.5 : 0.9, 0, 0, 2_000, 0.01, THRESHOLDS));
    }

    private static Port createPort(Workload workload) {
        int size = workload.hotspotSize();
        return switch (workload.kind()) {
            case HOTSPOT ->
                new Port(workload.scaleCount(size), PORT_RADIUS_METERS, NARROW_CLOUDS, PORT_PICKUP_INTERVAL, 0);
            case OVERLAP ->
                new Port(workload.divideAmongShards(size), PORT_RADIUS_METERS, OVERLAP_CLOUDS, PORT_PICKUP_INTERVAL, 0);
            case WORLD -> new Port(workload.scaleCount(10_000), PORT_RADIUS_METERS, NARROW_CLOUDS, 7, 2);
            default -> new Port(0, PORT_RADIUS_METERS, NARROW_CLOUDS, 0, 0);
        };
    }

    /** With 24 metro areas and an exponent of 0.8, the largest has a fifth of the metro share: a sixth of the fleet. */
    private static Profile createMetroProfile(Clouds clouds, Depots depots) {
        return new Profile(
                new Terrain(24, new Range(0.8, 0.8), 0.6, 5.0 / 6, 1.0 / 6, List.of(), 1),
                NO_ROADS,
                clouds,
                new Criteria(Correlation.NEGATIVE, 0.7, 0.15, 1_000, 100),
                new Port(0, PORT_RADIUS_METERS, clouds, 0, 0),
                depots,
                NO_DOMINANTS,
                NO_SURGE,
                new Updates(0.8, 0.19, 1_000, 0, true, Focus.FEW, 0, false, 0),
                new Pickups(0.9, 0.5, 2_000, 2_000, 0.01, THRESHOLDS));
    }

    private static Profile applyVariants(Workload workload, Profile base) {
        Criteria criteria = base.criteria();
        Port port = base.port();
        Roads roads = base.roads();
        return new Profile(
                base.terrain(),
                workload.hasVariant(Variant.WIDE_CLOUDS)
                        ? new Roads(
                                roads.truckShare(),
                                roads.stopShare(),
                                roads.stopSpacingMeters(),
                                new Range(0, 0),
                                roads.followerShare())
                        : roads,
                applyVariants(workload, base.clouds()),
                workload.hasVariant(Variant.COARSE)
                        ? new Criteria(criteria.correlation(), criteria.sigma(), criteria.bestShare(), 20, 2)
                        : criteria,
                new Port(
                        port.truckCount(),
                        port.radiusMeters(),
                        applyVariants(workload, port.clouds()),
                        workload.portPickupCount() > 0 ? 1 : port.pickupInterval(),
                        port.gateCount()),
                workload.hasVariant(Variant.CARRIER_REPRICING) ? CARRIER_DEPOTS : base.depots(),
                applyVariants(workload, base.dominants()),
                workload.hasVariant(Variant.SURGE) ? MOVING_SURGE : base.surge(),
                workload.hasVariant(Variant.REPLAY) ? base.updates().withProvider(4) : base.updates(),
                base.pickups());
    }

    private static Dominants applyVariants(Workload workload, Dominants base) {
        Dominants dominants = workload.hasVariant(Variant.DOMINANT_CHURN) ? new Dominants(8, 0, true, 0) : base;
        if (!workload.hasVariant(Variant.DOMINANT_PICKUPS)) {
            return dominants;
        }
        dominants = dominants.truckCount() > 0 ? dominants : RESURFACING_DOMINANTS;
        return new Dominants(dominants.truckCount(), dominants.cost(), dominants.isChurning(), 0.4);
    }

    private static Clouds applyVariants(Workload workload, Clouds base) {
        Clouds clouds = workload.hasVariant(Variant.WIDE_CLOUDS)
                ? WIDE_CLOUDS.withStrays(base.strayShare(), base.strayMeters())
                : base;
        if (workload.hasVariant(Variant.MANY_FAR_FIXES)) {
            return clouds.withStrays(0.1, INTERCONTINENTAL);
        }
        return workload.hasVariant(Variant.FAR_FIXES) ? clouds.withStrays(0.01, INTERCONTINENTAL) : clouds;
    }
}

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

/** The profiles of the named workloads, and the effect of variants on any profile. See journal/workloads.md. */
final class NamedProfiles {
    static final Depots NO_DEPOTS = new Depots(0, 0, 0, 0, 0);
    static final Dominants NO_DOMINANTS = new Dominants(0, 0, false);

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

    private NamedProfiles() {}

    static Profile createProfile(Workload workload) {
        Profile base = switch (workload.kind()) {
            case INDEPENDENT, ANTICORRELATED, RESURFACE, HOTSPOT, OVERLAP, REALTIME ->
                createNationwideProfile(workload);
            case METRO -> createMetroProfile(HEAVY_TAILED_CLOUDS, NO_DEPOTS);
            case DEPOT ->
                createMetroProfile(
                        HEAVY_TAILED_CLOUDS.withStrays(0.01, HUNDREDS_OF_MILES), new Depots(1.0 / 3, 36, 4, 3, 20));
            case RANDOM -> RandomProfiles.drawProfile(workload);
        };
        return applyVariants(workload, base);
    }

    private static Profile createNationwideProfile(Workload workload) {
        WorkloadKind kind = workload.kind();
        int portTruckCount = switch (kind) {
            case HOTSPOT -> workload.scaleCount(workload.hotspotSize());
            case OVERLAP -> workload.divideAmongShards(workload.hotspotSize());
            default -> 0;
        };
        return new Profile(
                new Terrain(200, new Range(0.9, 1.1), 1, 0.7, 0),
                NARROW_CLOUDS,
                new Criteria(
                        kind == WorkloadKind.INDEPENDENT ? Correlation.NONE : Correlation.NEGATIVE,
                        0.08,
                        0,
                        1_000,
                        100),
                new Port(
                        portTruckCount,
                        PORT_RADIUS_METERS,
                        kind == WorkloadKind.OVERLAP ? OVERLAP_CLOUDS : NARROW_CLOUDS,
                        kind == WorkloadKind.HOTSPOT || kind == WorkloadKind.OVERLAP ? PORT_PICKUP_INTERVAL : 0),
                NO_DEPOTS,
                kind == WorkloadKind.RESURFACE ? new Dominants(5, 0.1f, false) : NO_DOMINANTS,
                kind == WorkloadKind.REALTIME
                        ? new Updates(1, 0.05, 150, 0, false, Focus.FEW, 0, true)
                        : new Updates(0.8, 0.19, 1_000, 0, false, Focus.FEW, 0, false),
                new Pickups(0.9, 0, 0, 2_000, 0.01, THRESHOLDS));
    }

    /** With 24 metro areas and an exponent of 0.8, the largest has a fifth of the metro share: a sixth of the fleet. */
    private static Profile createMetroProfile(Clouds clouds, Depots depots) {
        return new Profile(
                new Terrain(24, new Range(0.8, 0.8), 0.6, 5.0 / 6, 1.0 / 6),
                clouds,
                new Criteria(Correlation.NEGATIVE, 0.7, 0.15, 1_000, 100),
                new Port(0, PORT_RADIUS_METERS, clouds, 0),
                depots,
                NO_DOMINANTS,
                new Updates(0.8, 0.19, 1_000, 0, true, Focus.FEW, 0, false),
                new Pickups(0.9, 0.5, 2_000, 2_000, 0.01, THRESHOLDS));
    }

    private static Profile applyVariants(Workload workload, Profile base) {
        Criteria criteria = base.criteria();
        Port port = base.port();
        return new Profile(
                base.terrain(),
                applyVariants(workload, base.clouds()),
                workload.hasVariant(Variant.COARSE)
                        ? new Criteria(criteria.correlation(), criteria.sigma(), criteria.bestShare(), 20, 2)
                        : criteria,
                new Port(
                        port.truckCount(),
                        port.radiusMeters(),
                        applyVariants(workload, port.clouds()),
                        workload.portPickupCount() > 0 ? 1 : port.pickupInterval()),
                base.depots(),
                workload.hasVariant(Variant.DOMINANT_CHURN) ? new Dominants(8, 0, true) : base.dominants(),
                base.updates(),
                base.pickups());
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

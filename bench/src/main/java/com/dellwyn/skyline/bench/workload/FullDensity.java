package com.dellwyn.skyline.bench.workload;

import com.dellwyn.skyline.bench.workload.Profile.Depots;
import com.dellwyn.skyline.bench.workload.Profile.Pickups;
import com.dellwyn.skyline.bench.workload.Profile.Port;
import com.dellwyn.skyline.bench.workload.Profile.Surge;
import com.dellwyn.skyline.bench.workload.Profile.Terrain;
import java.util.stream.IntStream;

/**
 * Resizes a profile so that any scale has the local density of scale 1.0. The area of the land and the numbers of metro
 * areas, yards and docks follow the scale. So the length of the roads does too, and their spacing stays.
 */
final class FullDensity {
    private static final int MIN_METRO_COUNT = 2;

    private FullDensity() {}

    static Profile resizeProfile(Profile profile, Workload workload) {
        double scale = workload.scale();
        Terrain terrain = profile.terrain();
        int metroCount = Math.max(MIN_METRO_COUNT, scaleCount(terrain.metroCount(), scale));
        // A metro area's width follows the square root of its number of trucks.
        double widthFactor =
                Math.sqrt(scale * sumWeights(terrain, terrain.metroCount()) / sumWeights(terrain, metroCount));
        Port port = profile.port();
        Depots depots = profile.depots();
        Surge surge = profile.surge();
        Pickups pickups = profile.pickups();
        return new Profile(
                new Terrain(
                        metroCount,
                        terrain.zipfExponent(),
                        terrain.sizeFactor() * widthFactor,
                        terrain.metroShare(),
                        terrain.highwayShare(),
                        terrain.countries(),
                        Math.min(1, Math.sqrt(scale))),
                profile.roads(),
                profile.clouds(),
                profile.criteria(),
                new Port(
                        port.truckCount(),
                        port.radiusMeters() * (workload.kind() == WorkloadKind.OVERLAP ? 1 : Math.sqrt(scale)),
                        port.clouds(),
                        port.pickupInterval(),
                        port.gateCount()),
                new Depots(
                        depots.parkedShare(),
                        scaleCount(depots.yardCount(), scale),
                        depots.cloudCount(),
                        depots.tariffCount(),
                        depots.pickupInterval(),
                        depots.carrierCount(),
                        depots.repricingSeconds()),
                profile.dominants(),
                new Surge(
                        surge.radiusMeters() * Math.sqrt(scale),
                        surge.periodSeconds(),
                        surge.clouds(),
                        surge.updateShare(),
                        surge.pickupShare()),
                profile.updates(),
                new Pickups(
                        pickups.metroShare(),
                        pickups.dockShare(),
                        scaleCount(pickups.dockCount(), scale),
                        pickups.shortMoveMeters(),
                        pickups.jumpShare(),
                        pickups.thresholds()));
    }

    private static int scaleCount(int count, double scale) {
        return (int) Math.ceil(count * scale);
    }

    private static double sumWeights(Terrain terrain, int metroCount) {
        double exponent = (terrain.zipfExponent().min() + terrain.zipfExponent().max()) / 2;
        return IntStream.rangeClosed(1, metroCount)
                .mapToDouble(rank -> Math.pow(rank, -exponent))
                .sum();
    }
}

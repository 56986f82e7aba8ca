package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.workload.RandomWindows;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Draws updates and pickups. Half of the positions are in a few cities, where clouds overlap, and the others anywhere,
 * so trucks change partition all the time. Criteria have few values, so ties are common.
 */
final class FleetGenerator {
    private static final int CITY_COUNT = 4;

    final int truckCount;

    /** Set it before the first query is drawn. */
    RandomWindows windows = RandomWindows.NONE;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<Pickup> cities;
    private long lastTimeMs;

    FleetGenerator(SimulatedProcess process, int truckCount) {
        this.truckCount = truckCount;
        simulation = process.getSimulation();
        random = simulation.getRandom();
        cities = Stream.generate(this::drawUniformPosition).limit(CITY_COUNT).toList();
        lastTimeMs = process.getWallTime().toEpochMilli();
    }

    static String formatTruckId(int index) {
        return "truck-" + index;
    }

    Update createFullUpdate(int index) {
        return startUpdate(index)
                .setPricePerMile(drawPrice())
                .setRating(random.nextInt(6))
                .setHoursLeft(random.nextInt(12))
                .addAllFixes(drawCloud())
                .build();
    }

    Update createPriceUpdate(int index) {
        return startUpdate(index).setPricePerMile(drawPrice()).build();
    }

    /** Returns an update of a truck that no other dominates, so it is in every answer while it is available. */
    Update createUndominatedUpdate(int rank, boolean isAvailable) {
        return startUpdate(truckCount - 1 - rank)
                .setPricePerMile(5 + rank)
                .setRating(5)
                .setHoursLeft(20 + rank)
                .setAvailable(isAvailable)
                .build();
    }

    /** Half of the updates go to a few trucks, so they meet handoffs that are in progress. */
    Update drawUpdate() {
        int index = drawTruckIndex();
        if (isRemovable(index) && simulation.drawBoolean(0.4)) {
            return simulation.drawBoolean(0.4)
                    ? startUpdate(index).setRemove(true).build()
                    : createFullUpdate(index);
        }
        return switch (random.nextInt(6)) {
            case 0 -> createFullUpdate(index);
            case 1, 2 -> startUpdate(index).addAllFixes(drawCloud()).build();
            default -> createPriceUpdate(index);
        };
    }

    int drawTruckIndex() {
        return random.nextInt(random.nextBoolean() ? Math.min(16, truckCount) : truckCount);
    }

    Subscribe drawQuery() {
        return windows.drawOpening(Subscribe.newBuilder()
                .setPickup(drawPosition())
                .setThreshold(random.nextDouble(0.05, 0.9))
                .setIncludeDetails(simulation.drawBoolean(0.2))
                .build());
    }

    Pickup drawPosition() {
        return random.nextBoolean() ? drawUniformPosition() : drawNearbyPosition(simulation.drawElement(cities));
    }

    Pickup drawNearbyPosition(Pickup center) {
        return Pickup.newBuilder()
                .setLat(center.getLat() + random.nextDouble(-0.05, 0.05))
                .setLon(center.getLon() + random.nextDouble(-0.05, 0.05))
                .build();
    }

    private Update.Builder startUpdate(int index) {
        return Update.newBuilder().setTruckId(formatTruckId(index)).setObservedAtMs(++lastTimeMs);
    }

    private static boolean isRemovable(int index) {
        return index % 3 == 0;
    }

    private double drawPrice() {
        return random.nextInt(100, 400) / 100.0;
    }

    private List<Fix> drawCloud() {
        Pickup center = drawPosition();
        return Stream.generate(() -> drawNearbyPosition(center))
                .limit(random.nextInt(1, 4))
                .map(position -> Fix.newBuilder()
                        .setLat(position.getLat())
                        .setLon(position.getLon())
                        .setWeight(random.nextInt(1, 4))
                        .build())
                .toList();
    }

    private Pickup drawUniformPosition() {
        return Pickup.newBuilder()
                .setLat(random.nextDouble(26, 48))
                .setLon(random.nextDouble(-123, -70))
                .build();
    }
}

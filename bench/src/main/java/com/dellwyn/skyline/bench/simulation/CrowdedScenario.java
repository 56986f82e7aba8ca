package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.geometry.Tile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Adds to a {@link Scenario} what makes lists of rivals long: yards with shared fixes and few tariffs, equal trucks, clouds
 * of very different widths, and distant fixes. Each seed has its own share of each.
 */
final class CrowdedScenario {
    private final SplittableRandom random;
    private final Scenario base;
    private final double parkedShare;
    private final double wideShare;
    private final double distantShare;
    private final double jitterDegrees;
    private final boolean hasEqualWeights;

    /** The fixes of each are those of a yard. */
    private final List<Truck> yards;

    private final List<Truck> tariffs;

    CrowdedScenario(SplittableRandom random, boolean overlaps) {
        this.random = random;
        base = new Scenario(random, overlaps ? Scenario.Emphasis.OVERLAP : Scenario.Emphasis.NONE);
        parkedShare = pick(overlaps ? List.of(0.0, 0.0, 0.3) : List.of(0.0, 0.3, 0.9));
        wideShare = pick(List.of(0.0, 0.1, 0.5));
        distantShare = pick(List.of(0.0, 0.03, 0.3));
        jitterDegrees = pick(List.of(0.0, 0.0, 2e-7, 1e-4));
        hasEqualWeights = random.nextBoolean();
        yards = Stream.generate(() -> base.drawTruck("yard"))
                .limit(random.nextInt(1, 4))
                .toList();
        tariffs = Stream.generate(() -> base.drawTruck("tariff"))
                .limit(random.nextInt(1, 12))
                .toList();
    }

    Tile drawTile() {
        return base.drawTile();
    }

    Truck drawTruck(String truckId) {
        Truck truck = base.drawTruck(truckId);
        return random.nextDouble() < parkedShare ? parkTruck(truck) : distortCloud(truck);
    }

    Truck drawChange(Truck truck) {
        return switch (random.nextInt(8)) {
            case 0 -> drawTruck(truck.getTruckId());
            case 1 ->
                truck.toBuilder()
                        .setEquipment(
                                truck.hasEquipment() && truck.getEquipment().equals("van") ? "reefer" : "van")
                        .build();
            case 2 -> copyCriteria(pick(tariffs), truck.toBuilder()).build();
            case 3 ->
                truck.toBuilder()
                        .setFixes(0, truck.getFixes(0).toBuilder().setWeight(random.nextDouble(0.01, 3)))
                        .build();
            case 4 -> {
                List<Fix> fixes = new ArrayList<>(truck.getFixesList());
                Collections.shuffle(fixes, random);
                yield truck.toBuilder().clearFixes().addAllFixes(fixes).build();
            }
            default -> {
                Truck changed = base.drawChange(truck);
                yield changed.getFixesList().equals(truck.getFixesList()) ? changed : distortCloud(changed);
            }
        };
    }

    /** Returns a query in {@code tile}, often exactly at a fix of a yard. */
    Subscribe drawQuery(Tile tile, boolean includesDetails) {
        Subscribe query = base.drawQuery(tile, "", includesDetails);
        Fix fix = pick(pick(yards).getFixesList());
        Pickup dock = Scenario.toPickup(fix.getLat(), fix.getLon());
        return random.nextInt(4) == 0 && tile.contains(Scenario.project(dock))
                ? query.toBuilder().setPickup(dock).build()
                : query;
    }

    private Truck parkTruck(Truck truck) {
        List<Fix> yardFixes = pick(yards).getFixesList();
        Truck.Builder parked = truck.toBuilder().clearFixes();
        int first = random.nextInt(Math.min(2, yardFixes.size()));
        for (Fix fix : yardFixes.subList(first, Math.min(yardFixes.size(), first + random.nextInt(1, 4)))) {
            parked.addFixes(shiftFix(fix, jitterDegrees).toBuilder()
                    .setWeight(hasEqualWeights ? 1 : random.nextDouble(0.01, 1)));
        }
        return (random.nextInt(4) == 0 ? parked : copyCriteria(pick(tariffs), parked)).build();
    }

    private Truck distortCloud(Truck truck) {
        Truck.Builder distorted = truck.toBuilder();
        if (random.nextDouble() < wideShare) {
            double degrees = 0.01 * Math.exp(random.nextGaussian(0, 2));
            for (int index = 0; index < truck.getFixesCount(); index++) {
                distorted.setFixes(index, shiftFix(truck.getFixes(index), degrees));
            }
        }
        if (random.nextDouble() < distantShare) {
            int index = random.nextInt(truck.getFixesCount());
            distorted.setFixes(index, shiftFix(truck.getFixes(index), pick(List.of(1.0, 5.0, 180.0))));
        }
        return distorted.build();
    }

    private Fix shiftFix(Fix fix, double degrees) {
        Pickup shifted = Scenario.toPickup(
                fix.getLat() + degrees * random.nextDouble(-1, 1), fix.getLon() + degrees * random.nextDouble(-1, 1));
        return fix.toBuilder().setLat(shifted.getLat()).setLon(shifted.getLon()).build();
    }

    private static Truck.Builder copyCriteria(Truck source, Truck.Builder target) {
        return target.setPricePerMile(source.getPricePerMile())
                .setRating(source.getRating())
                .setHoursLeft(source.getHoursLeft());
    }

    private <T> T pick(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}

package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.model.Quantity;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Draws the trucks, zones and queries of one seed. Seeds differ in place (poles and the antimeridian included), in
 * scale (centimetres to the whole globe), in how coarse the values are, and in how much the clouds overlap.
 */
final class Scenario {
    enum Emphasis {
        NONE,
        /** Small zones lie among distant trucks with small clouds, which filters can hide. */
        FEEDBACK,
        /** Clouds have several fixes, and are about as wide as the area of all trucks. */
        OVERLAP
    }

    private static final List<String> EQUIPMENT = List.of("", "reefer", "reefer", "flatbed");

    private final SplittableRandom random;
    private final double centreLat;
    private final double centreLon;
    private final double extentDegrees;
    private final double latticeDegrees;
    private final double cloudDegrees;
    private final int valueCount;
    private final int maxFixCount;
    private final boolean isAnticorrelated;
    private final boolean favoursFeedback;

    Scenario(SplittableRandom random) {
        this(random, Emphasis.NONE);
    }

    Scenario(SplittableRandom random, Emphasis emphasis) {
        this.random = random;
        favoursFeedback = emphasis == Emphasis.FEEDBACK;
        boolean overlaps = emphasis == Emphasis.OVERLAP;
        centreLat = pick(40, 40, 0, 90, -89.9, random.nextDouble(-90, 90));
        centreLon = pick(-96, -96, 180, random.nextDouble(-180, 180));
        extentDegrees = favoursFeedback ? pick(1, 10, 30) : pick(1e-6, 1e-4, 0.003, 0.05, 0.05, 1, 1, 10, 10, 90);
        latticeDegrees = pick(1e-7, 1e-7, extentDegrees / 3, extentDegrees / 20);
        cloudDegrees = extentDegrees
                * (favoursFeedback ? 0.002 : overlaps ? pick(0.2, 0.6, 1.5) : pick(0, 0.002, 0.02, 0.02, 0.1, 0.5));
        valueCount = (int) pick(1, 2, 4, 10, 100, 400);
        maxFixCount = (int) (overlaps ? pick(4, 12, 32) : pick(1, 3, 3, 8, 32));
        isAnticorrelated = random.nextBoolean();
    }

    /** Returns whether clouds rarely overlap, so that even a large fleet has short lists of rivals. */
    boolean isSparse() {
        return extentDegrees >= 1
                && cloudDegrees <= 0.002 * extentDegrees
                && latticeDegrees == 1e-7
                && valueCount >= 100;
    }

    Truck drawTruck(String truckId) {
        int price = random.nextInt(valueCount);
        int rating = random.nextInt(valueCount);
        int hours = isAnticorrelated
                ? price - rating + valueCount + random.nextInt(1 + valueCount / 4)
                : random.nextInt(valueCount);
        Truck.Builder truck = Truck.newBuilder()
                .setTruckId(truckId)
                .setPricePerMile(price / 1000.0)
                .setRating(rating / 100.0)
                .setHoursLeft(hours / 100.0);
        String equipment = EQUIPMENT.get(random.nextInt(EQUIPMENT.size()));
        if (!equipment.isEmpty()) {
            truck.setEquipment(equipment);
        }
        return drawCloud(truck, drawNear(centreLat, centreLon, extentDegrees));
    }

    /** Returns {@code truck} after a drive, a price change, or a change of everything. */
    Truck drawChange(Truck truck) {
        int choice = random.nextInt(10);
        if (choice < 6) {
            Fix fix = truck.getFixes(0);
            double degrees = extentDegrees * pick(0.001, 0.02, 0.2);
            return drawCloud(truck.toBuilder(), drawNear(fix.getLat(), fix.getLon(), degrees));
        }
        return choice < 9
                ? truck.toBuilder()
                        .setPricePerMile(random.nextInt(valueCount) / 1000.0)
                        .build()
                : drawTruck(truck.getTruckId());
    }

    /** Returns a tile among the trucks, beside them, at their antipode, or anywhere. */
    Tile drawTile() {
        int choice = favoursFeedback ? 0 : random.nextInt(10);
        Pickup pickup = choice < 7
                ? drawNear(centreLat, centreLon, extentDegrees * (choice < 5 ? 1 : 4))
                : drawNear(-centreLat, centreLon + 180, choice < 9 ? extentDegrees : 180);
        FacePoint point = project(pickup);
        double size = Math.max(
                1e-8,
                Math.toRadians(extentDegrees) * (favoursFeedback ? pick(0.02, 0.3) : pick(0.05, 0.3, 0.3, 1, 30)));
        return new Tile(
                point.face(),
                Math.max(-1, point.u() - size * random.nextDouble(0.2, 1)),
                Math.min(1, point.u() + size * random.nextDouble(0.2, 1)),
                Math.max(-1, point.v() - size * random.nextDouble(0.2, 1)),
                Math.min(1, point.v() + size * random.nextDouble(0.2, 1)));
    }

    /** Returns a query in {@code tile}: on the lattice of the trucks where that is possible, or near an edge. */
    Subscribe drawQuery(Tile tile, String equipment, boolean includesDetails) {
        Pickup pickup = drawNear(centreLat, centreLon, extentDegrees);
        while (!tile.contains(project(pickup))) {
            double uShare = pick(1e-6, 1 - 1e-6, 0.5, random.nextDouble(), random.nextDouble(), random.nextDouble());
            Direction direction = new FacePoint(
                            tile.face(),
                            tile.minU() + uShare * (tile.maxU() - tile.minU()),
                            tile.minV() + random.nextDouble() * (tile.maxV() - tile.minV()))
                    .toDirection();
            pickup = toPickup(
                    Math.toDegrees(Math.atan2(direction.z(), Math.hypot(direction.x(), direction.y()))),
                    Math.toDegrees(Math.atan2(direction.y(), direction.x())));
        }
        Subscribe.Builder query = Subscribe.newBuilder()
                .setPickup(pickup)
                .setThreshold(pick(1e-6, 1e-6, 0.25, 0.5, 1, random.nextDouble(0.01, 1)))
                .setEquipment(equipment)
                .setIncludeDetails(includesDetails);
        if (random.nextInt(8) == 0) {
            query.setMaxDistanceMiles(69 * extentDegrees * random.nextDouble(0.1, 2));
        }
        if (random.nextInt(8) == 0) {
            query.setMaxPricePerMile(random.nextInt(valueCount) / 1000.0)
                    .setMinRating(random.nextInt(1 + valueCount / 2) / 100.0);
            varyLimits(query);
        }
        return query.build();
    }

    /** Leaves any subset of the three limits. Its own generator keeps the regression seeds' scenarios unchanged. */
    private void varyLimits(Subscribe.Builder query) {
        var limitRandom =
                new SplittableRandom(Double.doubleToLongBits(query.getPickup().getLat()));
        if (limitRandom.nextBoolean()) {
            query.clearMaxPricePerMile();
        }
        if (limitRandom.nextBoolean()) {
            query.clearMinRating();
        }
        if (limitRandom.nextBoolean()) {
            query.setMinHoursLeft(limitRandom.nextInt(1 + valueCount) / 100.0);
        }
    }

    private Truck drawCloud(Truck.Builder truck, Pickup centre) {
        truck.clearFixes();
        double degrees = random.nextInt(200) == 0 ? 180 : cloudDegrees * random.nextDouble();
        if (favoursFeedback && random.nextInt(8) == 0) {
            degrees = extentDegrees;
        }
        for (int count = 1 + random.nextInt(maxFixCount); count > 0; count--) {
            Pickup pickup = drawNear(centre.getLat(), centre.getLon(), degrees);
            truck.addFixes(Fix.newBuilder()
                    .setLat(pickup.getLat())
                    .setLon(pickup.getLon())
                    .setWeight(pick(1, 1, 1, 0.1, 3, random.nextDouble(0.01, 1), random.nextInt(20) == 0 ? 1e-12 : 2)));
        }
        return truck.build();
    }

    private Pickup drawNear(double lat, double lon, double degrees) {
        return toPickup(
                lat + Math.rint(random.nextDouble(-1, 1) * degrees / latticeDegrees) * latticeDegrees,
                lon + Math.rint(random.nextDouble(-1, 1) * degrees / latticeDegrees) * latticeDegrees);
    }

    static Pickup toPickup(double lat, double lon) {
        return Pickup.newBuilder()
                .setLat(Math.rint(Math.clamp(lat, -90, 90) * 1e7) / 1e7)
                .setLon(Math.rint(Math.IEEEremainder(lon, 360) * 1e7) / 1e7)
                .build();
    }

    static FacePoint project(Pickup pickup) {
        return FacePoint.fromE7(
                Quantity.LATITUDE.toStored("lat", pickup.getLat()),
                Quantity.LONGITUDE.toStored("lon", pickup.getLon()));
    }

    private double pick(double... values) {
        return values[random.nextInt(values.length)];
    }
}

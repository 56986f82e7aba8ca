package com.dellwyn.skyline.bench.oracle;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import java.util.Arrays;
import java.util.List;

/** The immutable state of one truck, in stored units. */
final class OracleTruck {
    final String id;
    final int price;
    final int rating;
    final int hours;
    final String equipment;
    /** The x, y and z of each fix. */
    private final int[] coordinates;
    /** The weight of each fix, normalized by the sum. */
    final double[] weights;

    private OracleTruck(
            String id, int price, int rating, int hours, String equipment, int[] coordinates, double[] weights) {
        this.id = id;
        this.price = price;
        this.rating = rating;
        this.hours = hours;
        this.equipment = equipment;
        this.coordinates = coordinates;
        this.weights = weights;
    }

    static OracleTruck fromMessage(Truck truck) {
        return new OracleTruck(
                truck.getTruckId(),
                Units.round(truck.getPricePerMile(), Units.PRICE_DECIMALS),
                Units.round(truck.getRating(), Units.RATING_DECIMALS),
                Units.round(truck.getHoursLeft(), Units.HOURS_DECIMALS),
                Units.normalizeEquipment(truck.getEquipment()),
                toCoordinates(truck.getFixesList()),
                toWeights(truck.getFixesList()));
    }

    /** Returns a truck without fixes, to which a full update is then applied. */
    static OracleTruck createEmpty(String id) {
        return new OracleTruck(id, 0, 0, 0, "", new int[0], new double[0]);
    }

    /** Returns a copy with the fields that {@code update} sets. */
    OracleTruck withFields(Update update) {
        List<Fix> fixes = update.getFixesList();
        return new OracleTruck(
                id,
                update.hasPricePerMile() ? Units.round(update.getPricePerMile(), Units.PRICE_DECIMALS) : price,
                update.hasRating() ? Units.round(update.getRating(), Units.RATING_DECIMALS) : rating,
                update.hasHoursLeft() ? Units.round(update.getHoursLeft(), Units.HOURS_DECIMALS) : hours,
                update.hasEquipment() ? Units.normalizeEquipment(update.getEquipment()) : equipment,
                fixes.isEmpty() ? coordinates : toCoordinates(fixes),
                fixes.isEmpty() ? weights : toWeights(fixes));
    }

    long getSquaredDistance(int fixIndex, int[] pickup) {
        long x = (long) coordinates[3 * fixIndex] - pickup[0];
        long y = (long) coordinates[3 * fixIndex + 1] - pickup[1];
        long z = (long) coordinates[3 * fixIndex + 2] - pickup[2];
        return x * x + y * y + z * z;
    }

    double getExpectedMiles(int[] pickup) {
        double miles = 0;
        for (int i = 0; i < weights.length; i++) {
            miles += weights[i] * Units.toMiles(getSquaredDistance(i, pickup));
        }
        return miles;
    }

    /** Returns whether all fields are equal, the weights up to the rounding error of their normalization. */
    boolean hasSameState(OracleTruck other) {
        if (!id.equals(other.id)
                || price != other.price
                || rating != other.rating
                || hours != other.hours
                || !equipment.equals(other.equipment)
                || !Arrays.equals(coordinates, other.coordinates)) {
            return false;
        }
        for (int i = 0; i < weights.length; i++) {
            if (Math.abs(weights[i] - other.weights[i]) > 1e-12 * weights[i]) {
                return false;
            }
        }
        return true;
    }

    private static int[] toCoordinates(List<Fix> fixes) {
        int[] coordinates = new int[3 * fixes.size()];
        for (int i = 0; i < fixes.size(); i++) {
            Units.writeCoordinates(fixes.get(i).getLat(), fixes.get(i).getLon(), coordinates, 3 * i);
        }
        return coordinates;
    }

    private static double[] toWeights(List<Fix> fixes) {
        double[] weights = new double[fixes.size()];
        double sum = 0;
        for (int i = 0; i < weights.length; i++) {
            weights[i] = fixes.get(i).hasWeight() ? fixes.get(i).getWeight() : 1;
            sum += weights[i];
        }
        for (int i = 0; i < weights.length; i++) {
            weights[i] /= sum;
        }
        return weights;
    }
}

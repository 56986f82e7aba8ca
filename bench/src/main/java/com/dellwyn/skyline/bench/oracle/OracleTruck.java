package com.dellwyn.skyline.bench.oracle;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The state of one truck, in stored units. It changes in place, so that a running benchmark leaves little garbage. */
final class OracleTruck {
    private static final int MIN_FIX_CAPACITY = 8;
    private static final int MISSING = -1;

    final String id;
    int price = MISSING;
    int rating = MISSING;
    int hours = MISSING;
    String equipment = "";
    String carrierId = "";
    Set<String> tags = Set.of();
    int fixCount;
    private boolean isAvailable = true;
    private boolean isExpired;
    private boolean isHeld;

    /** Whether only an update with all four fields makes the truck exist. */
    private boolean isRemoved;

    /** The weight of each fix, normalized by the sum. */
    double[] weights = new double[MIN_FIX_CAPACITY];

    /** The x, y and z of each fix. */
    private int[] coordinates = new int[3 * MIN_FIX_CAPACITY];

    /** Creates a truck without values. */
    OracleTruck(String id) {
        this.id = id;
    }

    static OracleTruck createRemoved(String id) {
        OracleTruck result = new OracleTruck(id);
        result.isRemoved = true;
        return result;
    }

    static OracleTruck fromMessage(Truck truck) {
        OracleTruck result = new OracleTruck(truck.getTruckId());
        result.setState(truck);
        return result;
    }

    void setState(Truck truck) {
        price = Units.round(truck.getPricePerMile(), Units.PRICE_DECIMALS);
        rating = Units.round(truck.getRating(), Units.RATING_DECIMALS);
        hours = Units.round(truck.getHoursLeft(), Units.HOURS_DECIMALS);
        equipment = Units.normalizeEquipment(truck.getEquipment());
        carrierId = truck.getCarrierId();
        tags = Units.normalizeTags(truck.getTags());
        setFixes(truck.getFixesList());
        isAvailable = !truck.hasAvailable() || truck.getAvailable();
        isExpired = truck.getExpired();
        isHeld = truck.getHeld();
        isRemoved = false;
    }

    /** Applies the fields that {@code update} sets. */
    void setFields(Update update) {
        price = update.hasPricePerMile() ? Units.round(update.getPricePerMile(), Units.PRICE_DECIMALS) : price;
        rating = update.hasRating() ? Units.round(update.getRating(), Units.RATING_DECIMALS) : rating;
        hours = update.hasHoursLeft() ? Units.round(update.getHoursLeft(), Units.HOURS_DECIMALS) : hours;
        if (update.hasEquipment()) {
            equipment = Units.normalizeEquipment(update.getEquipment());
        }
        carrierId = update.hasCarrierId() ? update.getCarrierId() : carrierId;
        tags = update.hasTags() ? Units.normalizeTags(update.getTags()) : tags;
        if (update.getFixesCount() > 0) {
            setFixes(update.getFixesList());
            isExpired = update.getExpired();
            isRemoved &= !(update.hasPricePerMile() && update.hasRating() && update.hasHoursLeft());
        }
        isAvailable = update.hasAvailable() ? update.getAvailable() : isAvailable;
    }

    void markHeld() {
        isHeld = true;
    }

    boolean exists() {
        return !isRemoved && price != MISSING && rating != MISSING && hours != MISSING && fixCount > 0;
    }

    /** Returns whether the truck counts in answers, as a member or as a rival. */
    boolean isActive() {
        return exists() && isAvailable && !isExpired && !isHeld;
    }

    long getSquaredDistance(int fixIndex, int[] pickup) {
        long x = (long) coordinates[3 * fixIndex] - pickup[0];
        long y = (long) coordinates[3 * fixIndex + 1] - pickup[1];
        long z = (long) coordinates[3 * fixIndex + 2] - pickup[2];
        return x * x + y * y + z * z;
    }

    double getExpectedMiles(int[] pickup) {
        double miles = 0;
        for (int i = 0; i < fixCount; i++) {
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
                || isAvailable != other.isAvailable
                || isExpired != other.isExpired
                || !equipment.equals(other.equipment)
                || !carrierId.equals(other.carrierId)
                || !tags.equals(other.tags)
                || !Arrays.equals(coordinates, 0, 3 * fixCount, other.coordinates, 0, 3 * other.fixCount)) {
            return false;
        }
        for (int i = 0; i < fixCount; i++) {
            if (Math.abs(weights[i] - other.weights[i]) > 1e-12 * weights[i]) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the positions and the normalized weights are equal, bit for bit. */
    boolean hasSameFixes(OracleTruck other) {
        return Arrays.equals(coordinates, 0, 3 * fixCount, other.coordinates, 0, 3 * other.fixCount)
                && Arrays.equals(weights, 0, fixCount, other.weights, 0, other.fixCount);
    }

    private void setFixes(List<Fix> fixes) {
        fixCount = fixes.size();
        if (fixCount > weights.length) {
            weights = new double[fixCount];
            coordinates = new int[3 * fixCount];
        }
        double sum = 0;
        for (int i = 0; i < fixCount; i++) {
            Units.writeCoordinates(fixes.get(i).getLat(), fixes.get(i).getLon(), coordinates, 3 * i);
            weights[i] = fixes.get(i).hasWeight() ? fixes.get(i).getWeight() : 1;
            sum += weights[i];
        }
        for (int i = 0; i < fixCount; i++) {
            weights[i] /= sum;
        }
    }
}

package com.dellwyn.skyline.bench.history;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reference model of the update rules for one truck. Immutable. */
final class ModelTruck {
    static final ModelTruck ABSENT = new ModelTruck(null, new long[0], Long.MIN_VALUE);

    private static final int PRICE = 0;
    private static final int RATING = 1;
    private static final int HOURS = 2;
    private static final int FIXES = 3;
    private static final int EQUIPMENT = 4;
    private static final int FIELD_COUNT = 5;
    private static final double WEIGHT_TOLERANCE = 1e-12;

    private final @Nullable Truck truck;
    private final long[] fieldTimesMs;
    /** The newest time of any field, or the time of the tombstone. */
    private final long newestTimeMs;

    private ModelTruck(@Nullable Truck truck, long[] fieldTimesMs, long newestTimeMs) {
        this.truck = truck;
        this.fieldTimesMs = fieldTimesMs;
        this.newestTimeMs = newestTimeMs;
    }

    /** Returns this object if it supersedes {@code update}, and null for a partial update of an absent truck. */
    @Nullable
    ModelTruck applyUpdate(Update update) {
        long timeMs = update.getObservedAtMs();
        if (truck == null && timeMs <= newestTimeMs) {
            return this;
        }
        if (update.getRemove()) {
            return timeMs < newestTimeMs ? this : new ModelTruck(null, new long[0], timeMs);
        }
        boolean[] isSet = {
            update.hasPricePerMile(),
            update.hasRating(),
            update.hasHoursLeft(),
            update.getFixesCount() > 0,
            update.hasEquipment()
        };
        if (truck == null && !(isSet[PRICE] && isSet[RATING] && isSet[HOURS] && isSet[FIXES])) {
            return null;
        }
        Truck.Builder next = truck == null ? Truck.newBuilder().setTruckId(update.getTruckId()) : truck.toBuilder();
        long[] timesMs = Arrays.copyOf(fieldTimesMs, FIELD_COUNT);
        boolean isApplied = false;
        for (int field = 0; field < FIELD_COUNT; field++) {
            if (isSet[field] && timeMs > timesMs[field]) {
                timesMs[field] = timeMs;
                copyField(field, update, next);
                isApplied = true;
            }
        }
        return isApplied ? new ModelTruck(next.build(), timesMs, Math.max(newestTimeMs, timeMs)) : this;
    }

    boolean supersedes(Update update) {
        return applyUpdate(update) == this;
    }

    /** Compares with a record from the cluster, which is null for an absent truck. */
    boolean matchesRecord(@Nullable Truck other) {
        if (truck == null || other == null) {
            return truck == null && other == null;
        }
        return isEqual(truck.getPricePerMile(), other.getPricePerMile(), 1e3)
                && isEqual(truck.getRating(), other.getRating(), 1e2)
                && isEqual(truck.getHoursLeft(), other.getHoursLeft(), 1e2)
                && truck.getEquipment().equals(other.getEquipment())
                && areFixesEqual(truck.getFixesList(), other.getFixesList());
    }

    private static void copyField(int field, Update update, Truck.Builder truck) {
        switch (field) {
            case PRICE -> truck.setPricePerMile(update.getPricePerMile());
            case RATING -> truck.setRating(update.getRating());
            case HOURS -> truck.setHoursLeft(update.getHoursLeft());
            case FIXES -> truck.clearFixes().addAllFixes(update.getFixesList());
            case EQUIPMENT -> truck.setEquipment(update.getEquipment());
            default -> throw new IllegalArgumentException("field is " + field + "; expected 0 to 4");
        }
    }

    private static boolean areFixesEqual(List<Fix> fixes, List<Fix> others) {
        if (fixes.size() != others.size()) {
            return false;
        }
        double total = fixes.stream().mapToDouble(ModelTruck::getWeight).sum();
        double otherTotal = others.stream().mapToDouble(ModelTruck::getWeight).sum();
        for (int index = 0; index < fixes.size(); index++) {
            Fix fix = fixes.get(index);
            Fix other = others.get(index);
            if (!isEqual(fix.getLat(), other.getLat(), 1e7)
                    || !isEqual(fix.getLon(), other.getLon(), 1e7)
                    || Math.abs(getWeight(fix) / total - getWeight(other) / otherTotal) > WEIGHT_TOLERANCE) {
                return false;
            }
        }
        return true;
    }

    private static double getWeight(Fix fix) {
        return fix.hasWeight() ? fix.getWeight() : 1;
    }

    /** The recorded updates hold whole stored units, so no value is near a rounding tie. */
    private static boolean isEqual(double value, double other, double unitsPerOne) {
        return Math.round(value * unitsPerOne) == Math.round(other * unitsPerOne);
    }
}

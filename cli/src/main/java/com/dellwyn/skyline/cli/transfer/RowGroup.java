package com.dellwyn.skyline.cli.transfer;

import com.dellwyn.skyline.api.FieldTimes;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateOrBuilder;
import com.dellwyn.skyline.server.model.Equipment;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The CSV rows of one truck at one time, which form one update. It is compact, because a whole file is held. */
final class RowGroup {
    private static final int MAX_FIX_COUNT = 32;
    private static final int VALUES_PER_FIX = 4;
    private static final double MIN_WEIGHT = 1e-12;
    private static final double MAX_WEIGHT = 1e12;
    private static final double[] NO_FIXES = {};

    /** The time of rows that have none. They sort last, and are stamped when they are sent. */
    static final long NO_TIME = Long.MAX_VALUE;

    record Key(String truckId, long timeMs) implements Comparable<Key> {
        static Key of(UpdateOrBuilder row) {
            return new Key(row.getTruckId(), row.hasObservedAtMs() ? row.getObservedAtMs() : NO_TIME);
        }

        /** An order bounds the cost of colliding keys in a hash map. */
        @Override
        public int compareTo(Key other) {
            return timeMs != other.timeMs ? Long.compare(timeMs, other.timeMs) : truckId.compareTo(other.truckId);
        }
    }

    final Key key;
    final long lineNumber;
    int rowCount;
    boolean rejected;
    boolean isPossibleExport = true;

    /** Null unless a row is from an export. */
    @Nullable
    ExportOrigin origin;

    NumberParser.@Nullable AmbiguousNumber ambiguousNumber;

    /** The rows that have a fix, which may repeat one. */
    int fixRowCount;

    // NaN stands for an absent value.
    private double pricePerMile = Double.NaN;
    private double rating = Double.NaN;
    private double hoursLeft = Double.NaN;
    private @Nullable String equipment;
    private @Nullable String carrierId;
    private @Nullable NameList tags;
    private @Nullable Boolean available;
    private @Nullable FieldTimes fieldTimes;
    private boolean expired;
    private boolean remove;
    private double[] fixValues = NO_FIXES;
    private int fixValueCount;

    RowGroup(Key key, long lineNumber) {
        this.key = key;
        this.lineNumber = lineNumber;
    }

    void addRow(UpdateOrBuilder row) throws BadValueException {
        rowCount++;
        if (row.hasPricePerMile()) {
            pricePerMile = mergeNumber(Column.PRICE_PER_MILE, pricePerMile, row.getPricePerMile());
        }
        if (row.hasRating()) {
            rating = mergeNumber(Column.RATING, rating, row.getRating());
        }
        if (row.hasHoursLeft()) {
            hoursLeft = mergeNumber(Column.HOURS_LEFT, hoursLeft, row.getHoursLeft());
        }
        if (row.hasEquipment()) {
            if (equipment == null) {
                equipment = row.getEquipment().intern();
            } else if (!Equipment.isSame(equipment, row.getEquipment())) {
                throw createConflict(Column.EQUIPMENT, equipment, row.getEquipment());
            }
        }
        if (row.hasCarrierId()) {
            carrierId =
                    mergeValue(Column.CARRIER_ID, carrierId, row.getCarrierId().intern(), String::valueOf);
        }
        if (row.hasTags()) {
            tags = mergeValue(Column.TAGS, tags, row.getTags(), list -> TagsText.formatCell(list.getNamesList()));
        }
        if (row.hasAvailable()) {
            available = mergeValue(Column.AVAILABLE, available, row.getAvailable(), String::valueOf);
        }
        if (row.hasFieldTimesMs()) {
            fieldTimes = row.getFieldTimesMs();
        }
        expired |= row.getExpired();
        remove |= row.getRemove();
        if (row.getFixesCount() > 0) {
            fixRowCount++;
            addFix(row.getFixes(0));
        }
    }

    /** Adds the rows of {@code other}, of which only the fixes count. */
    void addFixesOf(RowGroup other) throws BadValueException {
        rowCount += other.rowCount;
        fixRowCount += other.fixRowCount;
        for (Fix fix : other.toUpdate().getFixesList()) {
            addFix(fix);
        }
    }

    /** Returns whether the rows are from an export, and have another time than it gave them. */
    boolean isEdited() {
        return origin != null && origin.timeMs() != key.timeMs;
    }

    Update toUpdate() {
        Update.Builder update = Update.newBuilder().setTruckId(key.truckId).setRemove(remove);
        if (key.timeMs != NO_TIME) {
            update.setObservedAtMs(key.timeMs);
        }
        if (!Double.isNaN(pricePerMile)) {
            update.setPricePerMile(pricePerMile);
        }
        if (!Double.isNaN(rating)) {
            update.setRating(rating);
        }
        if (!Double.isNaN(hoursLeft)) {
            update.setHoursLeft(hoursLeft);
        }
        if (equipment != null) {
            update.setEquipment(equipment);
        }
        if (carrierId != null) {
            update.setCarrierId(carrierId);
        }
        if (tags != null) {
            update.setTags(tags);
        }
        if (available != null) {
            update.setAvailable(available);
        }
        if (fieldTimes != null) {
            update.setFieldTimesMs(fieldTimes);
        }
        for (int index = 0; index < fixValueCount; index += VALUES_PER_FIX) {
            Fix.Builder fix = Fix.newBuilder().setLat(fixValues[index]).setLon(fixValues[index + 1]);
            if (!Double.isNaN(fixValues[index + 2])) {
                fix.setWeight(fixValues[index + 2]);
            }
            if (!Double.isNaN(fixValues[index + 3])) {
                fix.setAccuracyMeters(fixValues[index + 3]);
            }
            update.addFixes(fix);
        }
        if (expired && !(isEdited() && origin != null && origin.isExpiredPositionReplacedBy(update.getFixesList()))) {
            update.setExpired(true);
        }
        FieldTimesText.clearUnusedTimes(update);
        return update.build();
    }

    /** A repeated fix adds its weight to the first, which changes no probability. */
    private void addFix(Fix fix) throws BadValueException {
        double weight = fix.hasWeight() ? fix.getWeight() : Double.NaN;
        double accuracyMeters = fix.hasAccuracyMeters() ? fix.getAccuracyMeters() : Double.NaN;
        for (int index = 0; index < fixValueCount; index += VALUES_PER_FIX) {
            if (fixValues[index] == fix.getLat()
                    && fixValues[index + 1] == fix.getLon()
                    && Double.compare(fixValues[index + 3], accuracyMeters) == 0) {
                double earlierWeight = Double.isNaN(fixValues[index + 2]) ? 1 : fixValues[index + 2];
                double addedWeight = fix.hasWeight() ? weight : 1;
                // A sum must not hide a weight that the gateway would refuse, or exceed its limit.
                if (Math.min(earlierWeight, addedWeight) >= MIN_WEIGHT && earlierWeight + addedWeight <= MAX_WEIGHT) {
                    fixValues[index + 2] = earlierWeight + addedWeight;
                    return;
                }
            }
        }
        if (fixValueCount == MAX_FIX_COUNT * VALUES_PER_FIX) {
            throw new BadValueException("the truck has more than " + MAX_FIX_COUNT + " different fixes at one time");
        }
        if (fixValueCount == fixValues.length) {
            fixValues = Arrays.copyOf(fixValues, Math.max(VALUES_PER_FIX, 2 * fixValueCount));
        }
        fixValues[fixValueCount++] = fix.getLat();
        fixValues[fixValueCount++] = fix.getLon();
        fixValues[fixValueCount++] = weight;
        fixValues[fixValueCount++] = accuracyMeters;
    }

    private <T> T mergeValue(Column column, @Nullable T earlier, T value, Function<T, String> formatter)
            throws BadValueException {
        if (earlier != null && !earlier.equals(value)) {
            throw createConflict(column, formatter.apply(earlier), formatter.apply(value));
        }
        return value;
    }

    private double mergeNumber(Column column, double earlier, double value) throws BadValueException {
        if (!Double.isNaN(earlier) && earlier != value) {
            throw createConflict(column, String.valueOf(earlier), String.valueOf(value));
        }
        return value;
    }

    private BadValueException createConflict(Column column, String earlier, String value) {
        return new BadValueException(
                column.fieldName,
                value,
                "an earlier row of this truck, from line " + lineNumber + " on, has "
                        + BadValueException.quoteValue(earlier)
                        + ": make them equal, or give the rows different observed_at times");
    }
}

package com.dellwyn.skyline.server.partition.state;

import static com.dellwyn.skyline.server.partition.state.Rows.NEVER_MS;

import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckLabels;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.partition.Absence;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import java.util.Arrays;
import java.util.List;

/**
 * The update rules for one truck. A row holds only maxima: the newest value of each field, the newest full update and
 * the newest removal. Whether the truck exists is a function of those, so the order of updates does not matter.
 *
 * <p>Invariant: every other time in a row is newer than its removal, or is {@link Rows#NEVER_MS}.
 */
public final class UpdateRules {
    private UpdateRules() {}

    /** {@code next} is the row after {@code update}. */
    public static boolean violatesMustBeNewest(byte[] row, byte[] next, FieldUpdate update) {
        return update.getMustBeNewest()
                && Rows.getNewestTimeMs(row) >= update.getTimeMs()
                && !Arrays.equals(Rows.getAllTimesMs(row), Rows.getAllTimesMs(next));
    }

    /** Returns the mask of the fields that {@code update} has. */
    public static int getFieldMask(FieldUpdate update) {
        return (update.hasPrice() ? Field.PRICE_PER_MILE.bit : 0)
                | (update.hasRating() ? Field.RATING.bit : 0)
                | (update.hasHours() ? Field.HOURS_LEFT.bit : 0)
                | (getFixCount(update) == 0 ? 0 : Field.FIXES.bit)
                | (update.hasEquipment() ? Field.EQUIPMENT.bit : 0)
                | (update.hasAvailable() ? Field.AVAILABLE.bit : 0)
                | (update.hasCarrierId() ? Field.CARRIER_ID.bit : 0)
                | (update.hasTags() ? Field.TAGS.bit : 0);
    }

    /** Returns whether {@code update} is of a carrier, and {@code row} is no truck of that carrier. */
    static boolean isOfOtherCarrier(byte[] row, FieldUpdate update) {
        return update.hasRequiredCarrierId()
                && !(Rows.isTruck(row) && TruckRecord.getLabels(row).carrierId().equals(update.getRequiredCarrierId()));
    }

    /** Returns whether {@code update} has all required fields. */
    public static boolean isComplete(FieldUpdate update) {
        return (getFieldMask(update) & Field.REQUIRED_MASK) == Field.REQUIRED_MASK;
    }

    public static boolean isExistent(byte[] row) {
        return Rows.getFullUpdateTimeMs(row) != NEVER_MS
                || ((Rows.getRemovalTimeMs(row) == NEVER_MS || Rows.hasFlag(row, Rows.REMOVAL_EXPIRED_FLAG))
                        && findMissingFields(row) == 0);
    }

    /**
     * Returns the row after {@code update}, which is {@code row} itself if nothing changes. Every time is taken as it is. The
     * version rises only if the update is applied. A late removal or full update may change no field and still be recorded,
     * because it decides what later arrivals do.
     */
    public static byte[] mergeUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        long timeMs = resolveTimeMs(row, update, nowMs);
        long previousRemovalMs = Rows.getRemovalTimeMs(row);
        long removalMs = Math.max(previousRemovalMs, getRemovalTimeMs(update, timeMs));
        long fullUpdateMs = Math.max(Rows.getFullUpdateTimeMs(row), getFullUpdateTimeMs(update, timeMs));
        fullUpdateMs = fullUpdateMs > removalMs ? fullUpdateMs : NEVER_MS;
        int newerMask = findNewerFields(row, update, timeMs, removalMs);
        boolean wasRemovalExpired = Rows.hasFlag(row, Rows.REMOVAL_EXPIRED_FLAG);
        boolean isRemovalExpired = (wasRemovalExpired && removalMs == previousRemovalMs)
                || (update.getTimes().getRemovalExpired()
                        && removalMs == update.getTimes().getRemovalMs());
        if (newerMask == 0
                && removalMs == previousRemovalMs
                && isRemovalExpired == wasRemovalExpired
                && fullUpdateMs == Rows.getFullUpdateTimeMs(row)) {
            return row;
        }
        int droppedMask = removalMs == previousRemovalMs ? 0 : findDroppedFields(row, removalMs) & ~newerMask;
        byte[] next = mergeFields(row, update, timeMs, newerMask, droppedMask);
        Rows.setRemovalTimeMs(next, removalMs);
        Rows.setFullUpdateTimeMs(next, fullUpdateMs);
        Rows.setFlag(next, Rows.REMOVAL_EXPIRED_FLAG, isRemovalExpired);
        boolean exists = isExistent(next);
        Rows.setFlag(next, Rows.ABSENT_FLAG, !exists);
        boolean existsThroughout = exists && Rows.isTruck(row);
        if (Field.FIXES.isIn(newerMask)) {
            Rows.setPositionAgeMs(next, ageMs);
        }
        int unsetMask = Rows.hasFlag(row, Rows.MIGRATED_EMPTY_EQUIPMENT_FLAG) ? Field.EQUIPMENT.bit : 0;
        if (Field.EQUIPMENT.isIn(newerMask | droppedMask)) {
            Rows.setFlag(next, Rows.MIGRATED_EMPTY_EQUIPMENT_FLAG, false);
        }
        if (!existsThroughout || (newerMask | (droppedMask & ~unsetMask)) != 0) {
            Rows.setStoredAgeMs(next, ageMs);
            Rows.setVersion(next, Rows.getVersion(row) + 1);
        }
        return next;
    }

    /** Returns whether {@code next}, the row after {@code update}, keeps a field of {@code row} that the update has. */
    static boolean hasSupersededField(byte[] row, byte[] next, FieldUpdate update) {
        for (int rest = getFieldMask(update); rest != 0; rest &= rest - 1) {
            Field field = Field.ALL.get(Integer.numberOfTrailingZeros(rest));
            if (Rows.getTimeMs(next, field) == Rows.getTimeMs(row, field)) {
                return true;
            }
        }
        return false;
    }

    /** Returns why {@code row}, the row after {@code update}, is no truck. */
    static Absence describeAbsence(byte[] row, FieldUpdate update) {
        if (!Rows.isRemoved(row)) {
            return Absence.newBuilder()
                    .setMissingFieldMask(findMissingFields(row))
                    .build();
        }
        return Absence.newBuilder()
                .setRemoved(true)
                .setMissingFieldMask(update.getRemove() ? 0 : Field.REQUIRED_MASK & ~getFieldMask(update))
                .build();
    }

    public static long resolveTimeMs(byte[] row, FieldUpdate update, long nowMs) {
        return update.hasTimeMs() ? update.getTimeMs() : Math.max(nowMs, Rows.getNewestTimeMs(row) + 1);
    }

    /** Returns the times of an update that has one, in the order of {@link Rows#getAllTimesMs}. */
    public static long[] getAllTimesMs(FieldUpdate update) {
        int fieldMask = getFieldMask(update);
        long timeMs = update.getTimeMs();
        return Rows.arrangeTimes(
                (fieldMask & Field.LABEL_MASK) == 0 ? Field.FIXED : Field.ALL,
                field -> field.isIn(fieldMask) ? getFieldTimeMs(update, field, timeMs) : NEVER_MS,
                getFullUpdateTimeMs(update, timeMs),
                getRemovalTimeMs(update, timeMs));
    }

    public static long getRemovalTimeMs(FieldUpdate update, long timeMs) {
        if (update.getRemove()) {
            return timeMs;
        }
        return update.hasTimes() ? update.getTimes().getRemovalMs() : NEVER_MS;
    }

    private static long getFullUpdateTimeMs(FieldUpdate update, long timeMs) {
        if (!isComplete(update)) {
            return NEVER_MS;
        }
        return update.hasTimes() ? update.getTimes().getFullUpdateMs() : timeMs;
    }

    private static long getFieldTimeMs(FieldUpdate update, Field field, long timeMs) {
        return update.hasTimes() ? update.getTimes().getFieldMs(field.index) : timeMs;
    }

    private static int findMissingFields(byte[] row) {
        return Field.REQUIRED_MASK & ~Rows.getFieldMask(row);
    }

    private static int findNewerFields(byte[] row, FieldUpdate update, long timeMs, long removalMs) {
        int newerMask = 0;
        for (int rest = getFieldMask(update); rest != 0; rest &= rest - 1) {
            Field field = Field.ALL.get(Integer.numberOfTrailingZeros(rest));
            if (getFieldTimeMs(update, field, timeMs) > Math.max(Rows.getTimeMs(row, field), removalMs)) {
                newerMask |= field.bit;
            }
        }
        return newerMask;
    }

    private static int findDroppedFields(byte[] row, long removalMs) {
        int olderMask = 0;
        for (Field field : Field.ALL) {
            olderMask |= Rows.getTimeMs(row, field) <= removalMs ? field.bit : 0;
        }
        return olderMask & Rows.getFieldMask(row);
    }

    /** Copies the fields of {@code newerMask} from {@code update}, and clears those of {@code droppedMask}. */
    public static byte[] mergeFields(byte[] row, FieldUpdate update, long timeMs, int newerMask, int droppedMask) {
        int changedMask = newerMask | droppedMask;
        // An update without a field has that field's default, which is also the value of a dropped field.
        FieldUpdate cleared = FieldUpdate.getDefaultInstance();
        FieldUpdate price = Field.PRICE_PER_MILE.isIn(newerMask) ? update : cleared;
        FieldUpdate rating = Field.RATING.isIn(newerMask) ? update : cleared;
        FieldUpdate hours = Field.HOURS_LEFT.isIn(newerMask) ? update : cleared;
        FieldUpdate position = Field.FIXES.isIn(newerMask) ? update : cleared;
        FieldUpdate equipment = Field.EQUIPMENT.isIn(newerMask) ? update : cleared;
        long criteria = TruckRecord.getCriteria(row);
        int fixCount = Field.FIXES.isIn(changedMask) ? getFixCount(position) : TruckRecord.getFixCount(row);
        boolean changesLabels = (changedMask & Field.LABEL_MASK) != 0;
        byte[] next = Rows.allocateSuccessor(
                changesLabels ? RowExtensions.reserveLabelTimes(row, true) : row,
                Field.EQUIPMENT.isIn(changedMask) ? equipment.getEquipment().toByteArray() : Rows.getEquipment(row),
                changesLabels ? mergeLabels(row, update, newerMask, droppedMask).encode() : Rows.copyLabels(row),
                Criteria.pack(
                        Field.PRICE_PER_MILE.isIn(changedMask) ? price.getPrice() : Criteria.getPrice(criteria),
                        Field.RATING.isIn(changedMask) ? rating.getRating() : Criteria.getRating(criteria),
                        Field.HOURS_LEFT.isIn(changedMask) ? hours.getHours() : Criteria.getHours(criteria)),
                fixCount);
        int fixOffset = TruckRecord.getFixOffset(next, 0);
        if (Field.FIXES.isIn(changedMask)) {
            if (position.getPackedFixes().isEmpty()) {
                position.getFixes().copyTo(next, fixOffset);
            } else {
                PackedFixes.unpackFixes(position.getPackedFixes(), next, fixOffset);
            }
            Rows.setFlag(next, Rows.EXPIRED_FLAG, position.getExpired());
        } else {
            System.arraycopy(row, TruckRecord.getFixOffset(row, 0), next, fixOffset, fixCount * Rows.FIX_BYTES);
        }
        if (Field.AVAILABLE.isIn(changedMask)) {
            Rows.setFlag(next, Rows.UNAVAILABLE_FLAG, Field.AVAILABLE.isIn(newerMask) && !update.getAvailable());
        }
        for (int rest = changedMask; rest != 0; rest &= rest - 1) {
            Field field = Field.ALL.get(Integer.numberOfTrailingZeros(rest));
            Rows.setTimeMs(next, field, field.isIn(newerMask) ? getFieldTimeMs(update, field, timeMs) : NEVER_MS);
        }
        return changesLabels
                ? RowExtensions.reserveLabelTimes(next, (Rows.getFieldMask(next) & Field.LABEL_MASK) != 0)
                : next;
    }

    public static int getFixCount(FieldUpdate update) {
        return update.getPackedFixes().isEmpty()
                ? update.getFixes().size() / Rows.FIX_BYTES
                : PackedFixes.getFixCount(update.getPackedFixes());
    }

    private static TruckLabels mergeLabels(byte[] row, FieldUpdate update, int newerMask, int droppedMask) {
        TruckLabels stored = TruckRecord.getLabels(row);
        String carrierId = (Field.CARRIER_ID.isIn(droppedMask) ? TruckLabels.NONE : stored).carrierId();
        List<String> tags = (Field.TAGS.isIn(droppedMask) ? TruckLabels.NONE : stored).tags();
        return new TruckLabels(
                Field.CARRIER_ID.isIn(newerMask) ? update.getCarrierId() : carrierId,
                Field.TAGS.isIn(newerMask) ? update.getTags().getNamesList() : tags);
    }
}

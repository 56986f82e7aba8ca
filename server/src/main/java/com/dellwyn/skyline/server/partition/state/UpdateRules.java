package com.dellwyn.skyline.server.partition.state;

import static com.dellwyn.skyline.server.partition.state.Rows.NEVER_MS;

import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.proto.partition.Absence;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.google.common.primitives.Longs;
import java.util.Arrays;

/**
 * The update rules for one truck. A row holds only maxima: the newest value of each field, the newest full update and
 * the newest removal. Whether the truck exists is a function of those, so the order of updates does not matter.
 *
 * <p>Invariant: every other time in a row is newer than its removal, or is {@link Rows#NEVER_MS}.
 */
public final class UpdateRules {
    /** The bits that follow those of the fields in {@link Rows#getImportMask}. */
    static final int FULL_UPDATE_BIT = 1 << Field.ALL.size();

    private static final int REMOVAL_BIT = FULL_UPDATE_BIT << 1;

    private UpdateRules() {}

    /** Returns the mask of the fields that {@code update} has. */
    public static int getFieldMask(FieldUpdate update) {
        return (update.hasPrice() ? Field.PRICE_PER_MILE.bit : 0)
                | (update.hasRating() ? Field.RATING.bit : 0)
                | (update.hasHours() ? Field.HOURS_LEFT.bit : 0)
                | (update.getFixes().isEmpty() ? 0 : Field.FIXES.bit)
                | (update.hasEquipment() ? Field.EQUIPMENT.bit : 0)
                | (update.hasAvailable() ? Field.AVAILABLE.bit : 0);
    }

    /** Returns whether {@code update} has all required fields. */
    public static boolean isComplete(FieldUpdate update) {
        return (getFieldMask(update) & Field.REQUIRED_MASK) == Field.REQUIRED_MASK;
    }

    /**
     * Returns the row after {@code update}, which is {@code row} itself if nothing changes. The version rises only if the
     * update is applied. A late removal or full update may change no field and still be recorded, because it decides
     * what later arrivals do.
     */
    static byte[] applyUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        if (update.hasTimes()) {
            return importUpdate(row, update, nowMs, ageMs);
        }
        if (update.hasTimeMs()) {
            byte[] corrected = FutureTimes.correctAndFence(row, update.getTimeMs(), nowMs, ageMs);
            return updateImportMask(corrected, correctAndMerge(corrected, update, nowMs, ageMs), false);
        }
        byte[] next = mergeUpdate(row, update, nowMs, ageMs);
        if (nowMs > Rows.getNewestTimeMs(row)) {
            Rows.setFlag(next, Rows.CLOCK_TIME_FLAG, true);
        }
        return updateImportMask(row, next, false);
    }

    private static byte[] importUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        byte[] kept = FutureTimes.fencesEarlierImports(update, row) ? dropImports(row, update) : row;
        byte[] fenced = FutureTimes.fenceBackup(kept, update, nowMs);
        byte[] next = correctAndMerge(fenced, FutureTimes.demoteOutdatedBackup(update, kept), nowMs, ageMs);
        if (kept != row) {
            Rows.setStoredAgeMs(next, ageMs);
            Rows.setVersion(next, Rows.getVersion(row) + 1);
        }
        return updateImportMask(fenced, next, true);
    }

    /** Returns {@code row} without the imported values and times that the exported {@code update} replaces or removes. */
    private static byte[] dropImports(byte[] row, FieldUpdate update) {
        int droppedMask = Rows.getImportMask(row);
        if (getRemovalTimeMs(update, update.getTimeMs()) == NEVER_MS) {
            droppedMask &= getFieldMask(update) | (isComplete(update) ? FULL_UPDATE_BIT : 0);
        }
        if ((droppedMask & FULL_UPDATE_BIT) == 0 && Rows.getFullUpdateTimeMs(row) != NEVER_MS) {
            // No required field may be missing, or older than the full update that stays.
            droppedMask &= ~Field.REQUIRED_MASK;
        }
        if (droppedMask == 0) {
            return row;
        }
        byte[] kept = mergeFields(row, update, NEVER_MS, 0, droppedMask & (FULL_UPDATE_BIT - 1));
        if ((droppedMask & FULL_UPDATE_BIT) != 0) {
            Rows.setFullUpdateTimeMs(kept, NEVER_MS);
        }
        if ((droppedMask & REMOVAL_BIT) != 0) {
            Rows.setRemovalTimeMs(kept, NEVER_MS);
            Rows.setFlag(kept, Rows.REMOVAL_EXPIRED_FLAG, false);
        }
        Rows.setImportMask(kept, Rows.getImportMask(row) & ~droppedMask);
        Rows.setFlag(kept, Rows.ABSENT_FLAG, !isExistent(kept));
        return kept;
    }

    /** Records the origin of the times in which {@code next} differs from {@code row}, and returns {@code next}. */
    private static byte[] updateImportMask(byte[] row, byte[] next, boolean isImport) {
        int importMask = Rows.getImportMask(row);
        if (next == row || (importMask == 0 && !isImport)) {
            return next;
        }
        long[] previousMs = Rows.getAllTimesMs(row);
        long[] nextMs = Rows.getAllTimesMs(next);
        for (int index = 0; index < nextMs.length; index++) {
            if (nextMs[index] != previousMs[index]) {
                importMask =
                        isImport && nextMs[index] != NEVER_MS ? importMask | 1 << index : importMask & ~(1 << index);
            }
        }
        Rows.setImportMask(next, importMask);
        return next;
    }

    private static boolean isExistent(byte[] row) {
        return Rows.getFullUpdateTimeMs(row) != NEVER_MS
                || ((Rows.getRemovalTimeMs(row) == NEVER_MS || Rows.hasFlag(row, Rows.REMOVAL_EXPIRED_FLAG))
                        && findMissingFields(row) == 0);
    }

    /** Returns whether {@code update} is of an export that may precede an evicted removal of the truck in {@code row}. */
    static boolean precedesEvictionFence(byte[] row, FieldUpdate update) {
        return update.hasTimes()
                && Rows.hasFlag(row, Rows.EVICTION_FENCE_FLAG)
                && Longs.max(getAllTimesMs(update)) <= Rows.getBackupFenceMs(row);
    }

    /** {@code next} is the row after {@code update}. */
    static boolean violatesMustBeNewest(byte[] row, byte[] next, FieldUpdate update) {
        return update.getMustBeNewest()
                && Rows.getNewestTimeMs(row) >= update.getTimeMs()
                && !Arrays.equals(Rows.getAllTimesMs(row), Rows.getAllTimesMs(next));
    }

    /** The part of {@link #applyUpdate} that format 3 had: it corrects only times that are over 5 minutes ahead. */
    static byte[] correctAndMerge(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        byte[] next;
        if (update.hasTimes()) {
            next = mergeUpdate(row, FutureTimes.correctBackup(update, row, nowMs), nowMs, ageMs);
        } else if (update.hasTimeMs()) {
            next = mergeUpdate(FutureTimes.correctRow(row, update.getTimeMs(), nowMs, ageMs), update, nowMs, ageMs);
        } else {
            return mergeUpdate(row, update, nowMs, ageMs);
        }
        if (next != row) {
            Rows.setVerifiedTimeMs(
                    next, Math.max(Rows.getVerifiedTimeMs(row), FutureTimes.findVerifiedTimeMs(update, nowMs)));
        }
        return next;
    }

    /** The part of {@link #applyUpdate} that takes every time as it is. */
    static byte[] mergeUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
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

    static long resolveTimeMs(byte[] row, FieldUpdate update, long nowMs) {
        return update.hasTimeMs() ? update.getTimeMs() : Math.max(nowMs, Rows.getNewestTimeMs(row) + 1);
    }

    /** Returns the times of an update that has one, in the order of {@link Rows#getAllTimesMs}. */
    static long[] getAllTimesMs(FieldUpdate update) {
        long[] timesMs = new long[Field.ALL.size() + 2];
        int fieldMask = getFieldMask(update);
        for (Field field : Field.ALL) {
            timesMs[field.index] = field.isIn(fieldMask) ? getFieldTimeMs(update, field, update.getTimeMs()) : NEVER_MS;
        }
        timesMs[Field.ALL.size()] = getFullUpdateTimeMs(update, update.getTimeMs());
        timesMs[Field.ALL.size() + 1] = getRemovalTimeMs(update, update.getTimeMs());
        return timesMs;
    }

    private static long getRemovalTimeMs(FieldUpdate update, long timeMs) {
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
    private static byte[] mergeFields(byte[] row, FieldUpdate update, long timeMs, int newerMask, int droppedMask) {
        int changedMask = newerMask | droppedMask;
        // An update without a field has that field's default, which is also the value of a dropped field.
        FieldUpdate cleared = FieldUpdate.getDefaultInstance();
        FieldUpdate price = Field.PRICE_PER_MILE.isIn(newerMask) ? update : cleared;
        FieldUpdate rating = Field.RATING.isIn(newerMask) ? update : cleared;
        FieldUpdate hours = Field.HOURS_LEFT.isIn(newerMask) ? update : cleared;
        FieldUpdate position = Field.FIXES.isIn(newerMask) ? update : cleared;
        FieldUpdate equipment = Field.EQUIPMENT.isIn(newerMask) ? update : cleared;
        long criteria = TruckRecord.getCriteria(row);
        int fixCount = Field.FIXES.isIn(changedMask)
                ? position.getFixes().size() / Rows.FIX_BYTES
                : TruckRecord.getFixCount(row);
        byte[] next = Rows.allocateSuccessor(
                row,
                Field.EQUIPMENT.isIn(changedMask) ? equipment.getEquipment().toByteArray() : Rows.getEquipment(row),
                Criteria.pack(
                        Field.PRICE_PER_MILE.isIn(changedMask) ? price.getPrice() : Criteria.getPrice(criteria),
                        Field.RATING.isIn(changedMask) ? rating.getRating() : Criteria.getRating(criteria),
                        Field.HOURS_LEFT.isIn(changedMask) ? hours.getHours() : Criteria.getHours(criteria)),
                fixCount);
        int fixOffset = TruckRecord.getFixOffset(next, 0);
        if (Field.FIXES.isIn(changedMask)) {
            position.getFixes().copyTo(next, fixOffset);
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
        return next;
    }
}

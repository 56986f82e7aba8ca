package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.partition.state.Rows.Field;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** The last-writer-wins rules for one truck. */
public final class UpdateRules {
    private static final long NEVER_MS = -1;

    private UpdateRules() {}

    /** Returns whether {@code update} has the four fields that create a truck. */
    public static boolean isComplete(FieldUpdate update) {
        return update.hasPrice()
                && update.hasRating()
                && update.hasHours()
                && !update.getFixes().isEmpty();
    }

    /** Returns the stand-in for a truck that has no row: a tombstone older than every update. */
    static byte[] createAbsentRow(ByteString id, long versionFloor) {
        return Rows.createTombstone(id, versionFloor, NEVER_MS, 0);
    }

    /**
     * Returns the row after {@code update}: {@code row} itself if it supersedes the update, or null if the update is
     * partial and there is no truck.
     */
    static byte @Nullable [] applyUpdate(byte[] row, ByteString id, FieldUpdate update, long nowMs, long ageMs) {
        long timeMs = update.hasTimeMs() ? update.getTimeMs() : Math.max(nowMs, Rows.getNewestTimeMs(row) + 1);
        boolean exists = Rows.isTruck(row);
        if (!exists && timeMs <= Rows.getNewestTimeMs(row)) {
            return row;
        }
        if (update.getRemove()) {
            return timeMs < Rows.getNewestTimeMs(row)
                    ? row
                    : Rows.createTombstone(id, Rows.getVersion(row) + 1, timeMs, ageMs);
        }
        return exists || isComplete(update) ? mergeFields(row, id, update, timeMs) : null;
    }

    /** If {@code row} is a tombstone, all four fields are newer, and the equipment keeps the time of the removal. */
    private static byte[] mergeFields(byte[] row, ByteString id, FieldUpdate update, long timeMs) {
        boolean price = update.hasPrice() && timeMs > Rows.getTimeMs(row, Field.PRICE);
        boolean rating = update.hasRating() && timeMs > Rows.getTimeMs(row, Field.RATING);
        boolean hours = update.hasHours() && timeMs > Rows.getTimeMs(row, Field.HOURS);
        boolean equipment = update.hasEquipment() && timeMs > Rows.getTimeMs(row, Field.EQUIPMENT);
        boolean fixes = !update.getFixes().isEmpty() && timeMs > TruckRecord.getFixTimeMs(row);
        if (!(price || rating || hours || equipment || fixes)) {
            return row;
        }
        long criteria = TruckRecord.getCriteria(row);
        int fixCount = fixes ? update.getFixes().size() / Rows.FIX_BYTES : TruckRecord.getFixCount(row);
        byte[] merged = Rows.allocateRow(
                id,
                equipment ? update.getEquipment().toByteArray() : Rows.getEquipment(row),
                Criteria.pack(
                        price ? update.getPrice() : Criteria.getPrice(criteria),
                        rating ? update.getRating() : Criteria.getRating(criteria),
                        hours ? update.getHours() : Criteria.getHours(criteria)),
                fixes ? timeMs : TruckRecord.getFixTimeMs(row),
                fixCount,
                Rows.getVersion(row) + 1);
        int fixOffset = TruckRecord.getFixOffset(merged, 0);
        if (fixes) {
            update.getFixes().copyTo(merged, fixOffset);
        } else {
            System.arraycopy(row, TruckRecord.getFixOffset(row, 0), merged, fixOffset, fixCount * Rows.FIX_BYTES);
        }
        Rows.setTimeMs(merged, Field.PRICE, price ? timeMs : Rows.getTimeMs(row, Field.PRICE));
        Rows.setTimeMs(merged, Field.RATING, rating ? timeMs : Rows.getTimeMs(row, Field.RATING));
        Rows.setTimeMs(merged, Field.HOURS, hours ? timeMs : Rows.getTimeMs(row, Field.HOURS));
        Rows.setTimeMs(merged, Field.EQUIPMENT, equipment ? timeMs : Rows.getTimeMs(row, Field.EQUIPMENT));
        return merged;
    }
}

package com.dellwyn.skyline.server.partition.migration;

import static com.dellwyn.skyline.server.partition.state.Rows.NEVER_MS;

import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.partition.state.Field;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows and replays the updates of format 1, under the rules with which they were acknowledged.
 *
 * <p>Invariant: migrating a row and then replaying an update gives the bytes that the other order gives. Replicas took
 * their snapshots at different entries, and must still agree.
 */
final class FormatOne {
    static final int VERSION = 1;

    /** The version, then the time of each of {@link #TRAILER_FIELDS}, 8 little-endian bytes each. */
    static final int TRAILER_BYTES = 40;

    private static final List<Field> TRAILER_FIELDS =
            List.of(Field.PRICE_PER_MILE, Field.RATING, Field.HOURS_LEFT, Field.EQUIPMENT);

    private FormatOne() {}

    /** A row of format 1 without fixes is a tombstone: every time is that of the removal, and the criteria hold the age. */
    static byte[] migrateRow(byte[] stored) {
        int recordBytes = TruckRecord.getByteCount(stored);
        ByteBuffer trailer = ByteBuffer.wrap(stored, recordBytes, TRAILER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        ByteString id = Rows.getId(stored);
        long version = trailer.getLong();
        if (TruckRecord.getFixCount(stored) == 0) {
            return createTombstone(id, version, TruckRecord.getFixTimeMs(stored), TruckRecord.getCriteria(stored));
        }
        byte[] row = Rows.allocateSuccessor(
                Rows.createEmptyRow(id, version), Rows.getEquipment(stored), 0, TruckRecord.getFixCount(stored));
        System.arraycopy(stored, 0, row, 0, recordBytes);
        TRAILER_FIELDS.forEach(field -> Rows.setTimeMs(row, field, trailer.getLong()));
        return completeTrailer(row);
    }

    /**
     * Returns the row after {@code update}: {@code row} itself if it supersedes the update, or null if the update is
     * partial and there is no truck. A removal loses to any newer field.
     */
    static byte @Nullable [] applyUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        long timeMs = UpdateRules.resolveTimeMs(row, update, nowMs);
        boolean exists = Rows.isTruck(row);
        if (!exists && timeMs <= Rows.getNewestTimeMs(row)) {
            return row;
        }
        if (update.getRemove()) {
            return timeMs < Rows.getNewestTimeMs(row)
                    ? row
                    : createTombstone(Rows.getId(row), Rows.getVersion(row) + 1, timeMs, ageMs);
        }
        if (!exists && !UpdateRules.isComplete(update)) {
            return null;
        }
        byte[] next = UpdateRules.mergeUpdate(row, update, nowMs, ageMs);
        if (Rows.getVersion(next) == Rows.getVersion(row)) {
            return row;
        }
        // A truck that returned without equipment kept the time of its removal for that field.
        Rows.setTimeMs(
                next, Field.EQUIPMENT, Math.max(Rows.getTimeMs(next, Field.EQUIPMENT), Rows.getRemovalTimeMs(row)));
        return completeTrailer(next);
    }

    private static byte[] createTombstone(ByteString id, long version, long removalTimeMs, long ageMs) {
        byte[] row = Rows.createEmptyRow(id, version);
        Rows.setRemovalTimeMs(row, removalTimeMs);
        Rows.setStoredAgeMs(row, ageMs);
        return FormatTwo.completeRow(row);
    }

    /** Sets what format 1 did not record of a truck. Its newest full update was no later than its oldest required field. */
    private static byte[] completeTrailer(byte[] row) {
        long oldestMs = Long.MAX_VALUE;
        for (Field field : Field.FIXED) {
            oldestMs = field.isIn(Field.REQUIRED_MASK) ? Math.min(oldestMs, Rows.getTimeMs(row, field)) : oldestMs;
        }
        Rows.setFullUpdateTimeMs(row, oldestMs);
        Rows.setRemovalTimeMs(row, NEVER_MS);
        Rows.setStoredAgeMs(row, LegacyRows.UNKNOWN_AGE_MS);
        Rows.setFlags(row, 0);
        return FormatTwo.completeRow(row);
    }
}

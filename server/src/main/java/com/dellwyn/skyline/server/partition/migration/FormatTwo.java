package com.dellwyn.skyline.server.partition.migration;

import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.model.Equipment;
import com.dellwyn.skyline.server.partition.state.Field;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads the rows and replays the updates of format 2. The invariant of {@link FormatOne} holds here too. */
final class FormatTwo {
    static final int VERSION = 2;

    /** The trailer of format 4 up to the stored age, and then the flags. */
    static final int TRAILER_BYTES = 57;

    private FormatTwo() {}

    static byte[] migrateRow(byte[] stored) {
        byte[] row = Arrays.copyOf(stored, stored.length - TRAILER_BYTES + Rows.TRAILER_BYTES);
        Rows.setFlags(row, Rows.getFlags(stored));
        return completeRow(row);
    }

    /** Format 2 had one age, which an update without a position kept only if the truck existed before and after it. */
    static byte[] applyUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        byte[] unmarked = row.clone();
        Rows.setFlag(unmarked, Rows.MIGRATED_EMPTY_EQUIPMENT_FLAG, false);
        byte[] next = UpdateRules.mergeUpdate(unmarked, update, nowMs, ageMs);
        if (next == unmarked) {
            return row;
        }
        if (Rows.isTruck(row) && Rows.isTruck(next)) {
            Rows.setStoredAgeMs(next, Rows.getPositionAgeMs(next));
        }
        return completeRow(next);
    }

    /** Sets what format 2 did not record, and normalizes the equipment, which it could store outside NFKC. */
    static byte[] completeRow(byte[] row) {
        Rows.setPositionAgeMs(row, Rows.getStoredAgeMs(row));
        Rows.setVerifiedTimeMs(row, Rows.NEVER_MS);
        LegacyRows.setBackupFenceMs(row, Rows.NEVER_MS);
        String name = TruckRecord.getEquipment(row);
        Rows.setFlag(
                row,
                Rows.MIGRATED_EMPTY_EQUIPMENT_FLAG,
                name.isEmpty() && Rows.getTimeMs(row, Field.EQUIPMENT) != Rows.NEVER_MS);
        byte[] equipment = Equipment.toStoredForm(name).getBytes(StandardCharsets.UTF_8);
        if (equipment.length > Rows.MAX_EQUIPMENT_BYTES || Arrays.equals(equipment, Rows.getEquipment(row))) {
            return row;
        }
        int fixCount = TruckRecord.getFixCount(row);
        byte[] next = Rows.allocateSuccessor(row, equipment, TruckRecord.getCriteria(row), fixCount);
        System.arraycopy(
                row,
                TruckRecord.getFixOffset(row, 0),
                next,
                TruckRecord.getFixOffset(next, 0),
                fixCount * Rows.FIX_BYTES);
        return next;
    }
}

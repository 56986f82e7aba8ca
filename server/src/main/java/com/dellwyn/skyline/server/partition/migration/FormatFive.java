package com.dellwyn.skyline.server.partition.migration;

import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.partition.state.Field;
import com.dellwyn.skyline.server.partition.state.PositionExpiry;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.google.protobuf.ByteString;

/** Replays the updates of formats 5 and 6. Only format 5 evicts expired removals beyond the limit of {@link ExpiredRemovals}. */
final class FormatFive {
    static final int VERSION = 5;

    private FormatFive() {}

    static byte[] applyUpdate(byte[] row, FieldUpdate update, long nowMs, long ageMs) {
        return importExpiry(WrongTimeMarks.applyUpdate(row, update, nowMs, ageMs), update);
    }

    /** Returns {@code row}, marked if {@code update} has its position as expired. An expiry changes no time, so they tie. */
    private static byte[] importExpiry(byte[] row, FieldUpdate update) {
        if (!update.getExpired() || update.getFixes().isEmpty() || Rows.hasFlag(row, Rows.EXPIRED_FLAG)) {
            return row;
        }
        ByteString fixes = ByteString.copyFrom(
                row, TruckRecord.getFixOffset(row, 0), TruckRecord.getFixCount(row) * Rows.FIX_BYTES);
        boolean isSamePosition = update.getFixes().equals(fixes)
                && UpdateRules.getAllTimesMs(update)[Field.FIXES.index] == Rows.getTimeMs(row, Field.FIXES);
        return isSamePosition ? PositionExpiry.markExpired(row) : row;
    }
}

package com.dellwyn.skyline.server.partition.state;

import static com.dellwyn.skyline.server.partition.state.Rows.NEVER_MS;

import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.RestoreState;
import com.dellwyn.skyline.server.proto.partition.RestoredRow;
import com.dellwyn.skyline.server.proto.partition.UpdateTimes;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.common.primitives.Longs;

/** Stores the rows of a backup. It adds only what a partition lacks, and compares no time with a stored one. */
final class RestoredRows {
    /** No truck changes this often in a millisecond, so the time yields a version above those of a lost history. */
    private static final long VERSIONS_PER_MS = 1_000;

    private RestoredRows() {}

    static long computeUnusedVersion(Command command) {
        return command.getTimeMs() * VERSIONS_PER_MS;
    }

    /** Returns whether {@code update} would fill a running cluster with values that a freed row may have removed or replaced. */
    static boolean mayUndoForgottenChange(byte[] row, boolean isFirstRow, FieldUpdate update, PartitionState state) {
        RestoreState restore = state.getRestoreGate().getState();
        // The backup's own bound concerns no row of that backup.
        boolean hasFreedRowsSince = RestoreGate.isResumed(restore)
                && state.getDirectory().getForgottenTimeMs() > restore.getResumedForgottenTimeMs();
        return (update.getRestored().getRestoreId().isEmpty() || hasFreedRowsSince)
                && !update.getRemove()
                && (isFirstRow || takesMissingFields(row, update, state))
                && (UpdateRules.getFieldMask(update) & ~Rows.getFieldMask(row)) != 0
                && Longs.max(UpdateRules.getAllTimesMs(update))
                        <= state.getDirectory().getForgottenTimeMs();
    }

    /** Returns the row after {@code update}, which is {@code row} itself if nothing changes. */
    static byte[] restoreRow(
            byte[] row, boolean isFirstRow, FieldUpdate update, Command command, PartitionState state) {
        RestoredRow restored = update.getRestored();
        boolean onlyMissing = restored.getRestoreId().isEmpty()
                || RestoreGate.isResumed(state.getRestoreGate().getState());
        if (!isFirstRow && onlyMissing) {
            // The row may stay as it is.
            RestoredHolds.restoreEndedIds(row, restored, command, state);
        }
        if (!isFirstRow && !(onlyMissing && takesMissingFields(row, update, state))) {
            return row;
        }
        byte[] previous = onlyMissing ? row : Rows.createEmptyRow(Rows.getId(row), Rows.getVersion(row));
        FieldUpdate missing = isFirstRow ? update : selectMissingFields(update, row);
        byte[] next = UpdateRules.mergeUpdate(previous, missing, command.getTimeMs(), state.getAgeMs());
        if (next == previous) {
            // No missing field shows that this truck has lost its state, so it may have been released.
            if (!Rows.isTruck(row)
                    || !RestoredHolds.lacksHold(row, restored, state)
                    || !RestoredHolds.isProvablyCurrent(restored, command)) {
                return row;
            }
            next = row.clone();
            Rows.setVersion(next, Rows.getVersion(row) + 1);
        }
        long minVersion = onlyMissing || restored.getVersion() == 0
                ? Math.max(state.getMinVersion(), computeUnusedVersion(command))
                : 0;
        Rows.setVersion(next, Math.max(Rows.getVersion(next), Math.max(restored.getVersion(), minVersion)));
        if (Rows.getTimeMs(next, Field.FIXES) != Rows.getTimeMs(previous, Field.FIXES)) {
            restorePositionAge(next, restored, command, state);
        }
        long verifiedMs = restored.hasAssignedAfterMs()
                ? restored.getAssignedAfterMs()
                : FutureTimes.findVerifiedTimeMs(missing, command.getTimeMs());
        Rows.setVerifiedTimeMs(next, Math.max(Rows.getVerifiedTimeMs(previous), verifiedMs));
        if (restored.hasAssignedAfterMs()) {
            Rows.setFlag(next, Rows.CLOCK_TIME_FLAG, true);
        }
        if (isFirstRow && restored.getPositionsCount() > 0) {
            next = RowExtensions.replacePositions(next, restored.getPositionsList());
        }
        return RestoredHolds.restoreHolds(next, restored, command, state);
    }

    private static void restorePositionAge(byte[] row, RestoredRow restored, Command command, PartitionState state) {
        if (restored.hasPositionAgeTimeMs()) {
            long sinceBackupMs = Math.max(0, command.getTimeMs() - restored.getPositionAgeTimeMs());
            long positionAgeMs = Math.min(restored.getPositionAgeMs() + sinceBackupMs, Rows.MAX_TIME_MS);
            Rows.setPositionAgeMs(row, state.getAgeMs() - positionAgeMs);
        } else {
            state.createPositionExpiry(command.getPositionTtlMs()).recordArrival(row, command.getTimeMs());
            Rows.setPositionAgeMs(
                    row, Math.min(Rows.getPositionAgeMs(row), state.getAgeMs() - restored.getPositionAgeMs()));
        }
    }

    /** Only a removal unsets a field. So a row that was never removed lacks a field of a backup only if it has lost it. */
    private static boolean takesMissingFields(byte[] row, FieldUpdate update, PartitionState state) {
        return Rows.getRemovalTimeMs(row) == NEVER_MS
                && (!Rows.isTruck(row) || (!update.getRemove() && state.getFormatVersion() >= VersionRange.VERSION_8));
    }

    /**
     * Returns what {@code row} lacks of {@code update}. For an incomplete row, that includes the removal and the full update,
     * whose times are lowered as far as the stored values require, so that none is dropped.
     */
    private static FieldUpdate selectMissingFields(FieldUpdate update, byte[] row) {
        FieldUpdate.Builder missing = update.toBuilder().clearRemove();
        UpdateTimes.Builder times = missing.getTimesBuilder();
        if (update.getRemove()) {
            times.setRemovalMs(update.getTimeMs());
        }
        if (Rows.isTruck(row)) {
            times.setRemovalMs(NEVER_MS).setFullUpdateMs(NEVER_MS);
        }
        for (Field field : Field.ALL) {
            long storedMs = Rows.getTimeMs(row, field);
            if (storedMs != NEVER_MS) {
                times.setRemovalMs(Math.min(times.getRemovalMs(), storedMs - 1));
                if (field.isIn(Field.REQUIRED_MASK)) {
                    times.setFullUpdateMs(Math.min(times.getFullUpdateMs(), storedMs));
                }
                // A tie keeps the stored value, and the update stays a full one.
                times.setFieldMs(field.index, 0);
            }
        }
        if (times.getRemovalMs() == NEVER_MS) {
            // No removal precedes a value with the time 0, and without it the values of a removed truck could complete
            // the row.
            if (update.getRemove()) {
                Field.ALL.forEach(field -> times.setFieldMs(field.index, NEVER_MS));
            }
            times.clearRemovalExpired();
        }
        return missing.build();
    }
}

package com.dellwyn.skyline.server.partition.state;

import static com.dellwyn.skyline.server.partition.state.Rows.NEVER_MS;

import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.HoldCommand;
import com.dellwyn.skyline.server.proto.partition.RestoreState;
import com.dellwyn.skyline.server.proto.partition.RestoredRow;
import com.dellwyn.skyline.server.proto.partition.StoredHold;
import com.dellwyn.skyline.server.proto.partition.UpdateTimes;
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
                && (isFirstRow || isIncomplete(row))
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
        if (!isFirstRow && !(onlyMissing && isIncomplete(row))) {
            return row;
        }
        byte[] previous = onlyMissing ? row : Rows.createEmptyRow(Rows.getId(row), Rows.getVersion(row));
        FieldUpdate missing = isFirstRow ? update : selectMissingFields(update, row);
        byte[] next = UpdateRules.mergeUpdate(previous, missing, command.getTimeMs(), state.getAgeMs());
        if (next == previous) {
            return row;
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
        return restored.hasHold() && !Rows.isHeld(next) ? restoreHold(next, restored, command, state) : next;
    }

    /** Returns a lower bound of the time since the backup. */
    private static long computeMinElapsedMs(RestoredRow restored, Command command) {
        return restored.hasPositionAgeTimeMs()
                ? Math.max(0, command.getTimeMs() - restored.getPositionAgeTimeMs() - ClockRules.MAX_CLOCK_ERROR_MS)
                : 0;
    }

    /** A hold that has ended since the backup expires with the next entry, which records its id. */
    private static byte[] restoreHold(byte[] row, RestoredRow restored, Command command, PartitionState state) {
        HoldCommand hold = restored.getHold();
        StoredHold.Builder stored =
                StoredHold.newBuilder().setHoldId(hold.getHoldId()).setSubject(hold.getSubject());
        if (hold.hasTtlMs()) {
            stored.setEndAgeMs(state.getAgeMs() + hold.getTtlMs() - computeMinElapsedMs(restored, command));
        }
        byte[] heldRow = RowExtensions.replaceHold(row, stored.build());
        state.getHolds().addDeadline(heldRow);
        return heldRow;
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

    private static boolean isIncomplete(byte[] row) {
        return !Rows.isTruck(row) && Rows.getRemovalTimeMs(row) == NEVER_MS;
    }

    /**
     * Returns what the incomplete {@code row} lacks of {@code update}. That includes its removal and its full update, whose times
     * are lowered as far as the stored values require, so that none is dropped.
     */
    private static FieldUpdate selectMissingFields(FieldUpdate update, byte[] row) {
        FieldUpdate.Builder missing = update.toBuilder().clearRemove();
        UpdateTimes.Builder times = missing.getTimesBuilder();
        if (update.getRemove()) {
            times.setRemovalMs(update.getTimeMs());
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

package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.HoldCommand;
import com.dellwyn.skyline.server.proto.partition.RestoredRow;
import com.dellwyn.skyline.server.proto.partition.StoredHold;
import com.dellwyn.skyline.server.runtime.VersionRange;

/** Stores the hold and the ended hold ids of a backup's row. */
final class RestoredHolds {
    private RestoredHolds() {}

    /** Returns whether {@code row} may take the hold of {@code restored}, because it has none and that id is not known to have ended. */
    static boolean lacksHold(byte[] row, RestoredRow restored, PartitionState state) {
        return restored.hasHold()
                && !Rows.isHeld(row)
                && !(state.getFormatVersion() >= VersionRange.VERSION_8
                        && state.getHolds().hasEnded(Rows.getId(row), restored.getHold()));
    }

    /** Returns whether the hold of {@code restored} has time left, and its id would still be known if it had ended since. */
    static boolean isProvablyCurrent(RestoredRow restored, Command command) {
        long elapsedMs = computeMinElapsedMs(restored, command);
        return restored.hasPositionAgeTimeMs()
                && !ClockRules.isUnconfirmed(command)
                && elapsedMs + 2 * ClockRules.MAX_CLOCK_ERROR_MS < EndedHolds.RETENTION_MS
                && (!restored.getHold().hasTtlMs()
                        || elapsedMs < restored.getHold().getTtlMs());
    }

    /** Returns {@code row} with its hold. One that has expired since the backup ends with the next entry, which records its id. */
    static byte[] restoreHolds(byte[] row, RestoredRow restored, Command command, PartitionState state) {
        long elapsedMs = computeMinElapsedMs(restored, command);
        restoreEndedIds(row, restored, command, state);
        if (!lacksHold(row, restored, state)) {
            return row;
        }
        HoldCommand hold = restored.getHold();
        StoredHold.Builder stored =
                StoredHold.newBuilder().setHoldId(hold.getHoldId()).setSubject(hold.getSubject());
        if (hold.hasTtlMs()) {
            stored.setEndAgeMs(state.getAgeMs() + hold.getTtlMs() - elapsedMs);
        }
        byte[] heldRow = RowExtensions.replaceHold(row, stored.build());
        state.getHolds().addDeadline(heldRow);
        return heldRow;
    }

    static void restoreEndedIds(byte[] row, RestoredRow restored, Command command, PartitionState state) {
        if (restored.hasEndedHolds() && state.getFormatVersion() >= VersionRange.VERSION_8) {
            state.getHolds()
                    .restoreEndedIds(
                            restored.getEndedHolds().toBuilder()
                                    .setTruckId(Rows.getId(row))
                                    .build(),
                            computeMinElapsedMs(restored, command));
        }
    }

    /** Returns a lower bound of the time since the backup. */
    private static long computeMinElapsedMs(RestoredRow restored, Command command) {
        return restored.hasPositionAgeTimeMs()
                ? Math.max(0, command.getTimeMs() - restored.getPositionAgeTimeMs() - ClockRules.MAX_CLOCK_ERROR_MS)
                : 0;
    }
}

package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.DirectoryState;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * The newest time of each incomplete truck that this directory has deleted. Grants carry it to the truck's next row, and
 * exports to a restored cluster, so that no backup restores the deleted values. Unlike a removal, it supersedes no plain update
 * and no exported complete truck: the deleted values may have been only the positions of a truck that a restore has yet to bring.
 */
final class DeletedValues {
    /** Stray ids must not take memory without a limit. */
    private static final int MAX_TRUCK_COUNT = 24_000;

    private static final int ENTRY_BYTES = 48;

    /** In the order of deletion. */
    private final Long2LongLinkedOpenHashMap timesMsByHash = new Long2LongLinkedOpenHashMap();

    /**
     * Returns the time that remains after the deletion of {@code tombstone}, or {@link Rows#NEVER_MS}. It rises strictly with
     * each deletion of values, so an export's copy of it shows whether the export precedes that.
     */
    static long computeTimeMs(byte[] tombstone) {
        long previousMs = Rows.getDeletedValuesTimeMs(tombstone);
        return Rows.isRemoved(tombstone) || Rows.getFieldMask(tombstone) == 0
                ? previousMs
                : Math.min(Math.max(Rows.getNewestTimeMs(tombstone), previousMs + 1), Rows.MAX_TIME_MS);
    }

    /** Returns {@code row} with the time of the exported {@code update}, which is {@code row} itself if nothing changes. */
    static byte[] importTime(byte[] row, FieldUpdate update) {
        return update.hasTimes() ? Rows.withDeletedValuesTimeMs(row, getExportedTimeMs(update)) : row;
    }

    private static long getExportedTimeMs(FieldUpdate update) {
        return update.getTimes().hasDeletedValuesMs() ? update.getTimes().getDeletedValuesMs() : Rows.NEVER_MS;
    }

    /** Returns whether {@code update} is an export of an incomplete truck from before the deletion that {@code row} records. */
    static boolean supersedesBackup(byte[] row, FieldUpdate update) {
        return update.hasTimes()
                && !update.getRemove()
                && !UpdateRules.isComplete(update)
                && getExportedTimeMs(update) < Rows.getDeletedValuesTimeMs(row)
                && update.getTimes().getRemovalMs() <= Rows.getRemovalTimeMs(row)
                && (Longs.max(UpdateRules.getAllTimesMs(update)) <= Rows.getDeletedValuesTimeMs(row)
                        || FutureTimes.precedesFence(update, row));
    }

    void recordTombstone(byte[] row) {
        long timeMs = computeTimeMs(row);
        if (timeMs != Rows.NEVER_MS) {
            long hash = TruckIds.computeHash(Rows.getId(row));
            timesMsByHash.putAndMoveToLast(hash, Math.max(timesMsByHash.get(hash), timeMs));
            if (timesMsByHash.size() > MAX_TRUCK_COUNT) {
                timesMsByHash.removeFirstLong();
            }
        }
    }

    void addToGrant(ByteString id, Grant.Builder grant) {
        long hash = TruckIds.computeHash(id);
        if (timesMsByHash.containsKey(hash)) {
            grant.setDeletedValuesMs(timesMsByHash.get(hash));
        }
    }

    long getByteCount() {
        return (long) timesMsByHash.size() * ENTRY_BYTES;
    }

    void saveTo(DirectoryState.Builder state) {
        state.addAllIncompleteTruckHashes(timesMsByHash.keySet()).addAllDeletedValuesTimesMs(timesMsByHash.values());
    }

    void restoreFrom(DirectoryState state) {
        int truckCount = state.getIncompleteTruckHashesCount();
        Formats.checkRange(
                "deleted_values_times_ms count", state.getDeletedValuesTimesMsCount(), truckCount, truckCount);
        for (int index = 0; index < truckCount; index++) {
            timesMsByHash.put(state.getIncompleteTruckHashes(index), state.getDeletedValuesTimesMs(index));
        }
    }
}

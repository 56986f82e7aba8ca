package com.dellwyn.skyline.server.partition.migration;

import static com.dellwyn.skyline.server.partition.state.Rows.NEVER_MS;

import com.dellwyn.skyline.server.partition.state.CurrentRules;
import com.dellwyn.skyline.server.partition.state.Directory;
import com.dellwyn.skyline.server.partition.state.HashedRemovals;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.DirectoryState;
import com.dellwyn.skyline.server.proto.partition.ExpiredRemoval;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;

/**
 * The newest time and the backup fence of each truck whose tombstone this directory has deleted. Grants carry them to
 * the truck's next row, so that no older update restores the truck. Beyond {@link #MAX_TRUCK_COUNT}, format 6 keeps a
 * removal in an overflow row, because rows are captured without a copy. Formats 4 and 5 evicted the oldest removals
 * instead, and kept only the newest evicted time.
 */
final class ExpiredRemovals {
    /** The time, on the partition's age, for which formats 1 to 6 kept the row of an absent truck. */
    static final long TOMBSTONE_RETENTION_MS = Duration.ofHours(24).toMillis();

    /** Fits a hash table of 512 KiB. */
    private static final int MAX_TRUCK_COUNT = 24_000;

    /** The position's age that marks an overflow row, which has no position. */
    private static final long OVERFLOW_AGE_MS = Rows.MAX_TIME_MS;

    private static final int EVICTION_COUNT = 1_000;
    private static final int ENTRY_BYTES = 32;

    private final Long2LongOpenHashMap timesMsByHash = new Long2LongOpenHashMap();

    /** Has only trucks of {@link #timesMsByHash} in which a wrong time was lowered. */
    private final Long2LongOpenHashMap fencesMsByHash = new Long2LongOpenHashMap();

    private RemovalRecords records = new RemovalRecords();
    private long evictedMs = NEVER_MS;

    /** Returns whether the tombstone {@code row} has a removal that needs an overflow row. */
    boolean lacksCapacity(byte[] row) {
        return timesMsByHash.size() >= MAX_TRUCK_COUNT
                && Rows.getRemovalTimeMs(row) != NEVER_MS
                && !timesMsByHash.containsKey(TruckIds.computeHash(Rows.getId(row)));
    }

    /** Returns a row without the values of {@code tombstone}, which takes updates as {@link #createFirstRow} does. */
    static byte[] createOverflowRow(byte[] tombstone) {
        byte[] row = Rows.createEmptyRow(Rows.getId(tombstone), Rows.getVersion(tombstone));
        Rows.setRemovalTimeMs(row, getExpiredRemovalMs(tombstone));
        Rows.setFlag(row, Rows.REMOVAL_EXPIRED_FLAG, true);
        LegacyRows.setBackupFenceMs(row, LegacyRows.getBackupFenceMs(tombstone));
        Rows.setFlag(row, LegacyRows.EVICTION_FENCE_FLAG, Rows.hasFlag(tombstone, LegacyRows.EVICTION_FENCE_FLAG));
        Rows.setStoredAgeMs(row, Rows.getStoredAgeMs(tombstone));
        Rows.setPositionAgeMs(row, OVERFLOW_AGE_MS);
        return row;
    }

    /** Returns whether {@code row} is from {@link #createOverflowRow}, and still has only an expired removal. */
    static boolean isOverflowRow(byte[] row) {
        return Rows.getPositionAgeMs(row) == OVERFLOW_AGE_MS
                && Rows.hasFlag(row, Rows.REMOVAL_EXPIRED_FLAG)
                && Rows.getFieldMask(row) == 0;
    }

    /** An export of a removed truck also has its newer values. */
    private static long getExpiredRemovalMs(byte[] tombstone) {
        return Rows.isRemoved(tombstone) ? Rows.getNewestTimeMs(tombstone) : Rows.getRemovalTimeMs(tombstone);
    }

    void recordTombstone(byte[] row, int formatVersion) {
        boolean hasFence =
                LegacyRows.getBackupFenceMs(row) != NEVER_MS && !Rows.hasFlag(row, LegacyRows.EVICTION_FENCE_FLAG);
        if (Rows.getRemovalTimeMs(row) == NEVER_MS && !hasFence) {
            return;
        }
        long hash = TruckIds.computeHash(Rows.getId(row));
        timesMsByHash.mergeLong(hash, getExpiredRemovalMs(row), Math::max);
        if (hasFence) {
            fencesMsByHash.mergeLong(hash, LegacyRows.getBackupFenceMs(row), Math::max);
        }
        if (formatVersion <= FormatFive.VERSION && timesMsByHash.size() > MAX_TRUCK_COUNT) {
            long[] boundsMs = timesMsByHash
                    .keySet()
                    .longStream()
                    .map(this::getBoundMs)
                    .sorted()
                    .toArray();
            evictedMs = Math.max(evictedMs, boundsMs[EVICTION_COUNT - 1]);
            timesMsByHash.keySet().removeIf((long otherHash) -> getBoundMs(otherHash) <= evictedMs);
            fencesMsByHash.keySet().retainAll(timesMsByHash.keySet());
        }
        if (formatVersion > FormatFour.VERSION && hasRemoval(Rows.getId(row))) {
            appendRecord(Rows.getId(row), hash);
        }
    }

    private void appendRecord(ByteString id, long hash) {
        ExpiredRemoval.Builder removal =
                ExpiredRemoval.newBuilder().setTruckId(id).setTimeMs(timesMsByHash.get(hash));
        if (fencesMsByHash.containsKey(hash)) {
            removal.setBackupFenceMs(fencesMsByHash.get(hash));
        }
        records.appendRecord(removal.build());
        if (records.getRecordCount() >= timesMsByHash.size() + EVICTION_COUNT) {
            List<ExpiredRemoval> current = records.selectRecords(this::hasRemoval);
            records = new RemovalRecords();
            current.forEach(records::appendRecord);
        }
    }

    boolean hasRemoval(ByteString id) {
        return timesMsByHash.getOrDefault(TruckIds.computeHash(id), NEVER_MS) != NEVER_MS;
    }

    /** Returns whether {@code update} is the export of an expired removal. */
    static boolean isExpiredRemoval(FieldUpdate update) {
        return update.getRemove() && update.getTimes().getRemovalExpired() && UpdateRules.getFieldMask(update) == 0;
    }

    void addToGrant(ByteString id, Grant.Builder grant) {
        long hash = TruckIds.computeHash(id);
        if (hasRemoval(id)) {
            grant.setExpiredRemovalMs(timesMsByHash.get(hash));
        }
        if (evictedMs > getBoundMs(hash)) {
            grant.setEvictedRemovalMs(evictedMs);
        } else if (fencesMsByHash.containsKey(hash)) {
            grant.setBackupFenceMs(fencesMsByHash.get(hash));
        }
    }

    /** Returns the newest time that an export from before the truck's expiry can have. */
    private long getBoundMs(long hash) {
        return Math.max(timesMsByHash.getOrDefault(hash, NEVER_MS), fencesMsByHash.getOrDefault(hash, NEVER_MS));
    }

    /** Returns the row of a truck that has had no update under {@code grant}. */
    static byte[] createFirstRow(ByteString id, Grant grant, long ageMs) {
        byte[] row = CurrentRules.createGrantedRow(id, grant, ageMs);
        if (grant.hasBackupFenceMs()) {
            LegacyRows.setBackupFenceMs(row, grant.getBackupFenceMs());
        }
        if (grant.hasEvictedRemovalMs()) {
            LegacyRows.setBackupFenceMs(row, grant.getEvictedRemovalMs());
            Rows.setFlag(row, LegacyRows.EVICTION_FENCE_FLAG, true);
        }
        return row;
    }

    /**
     * Gives each removal whose truck has no row one in {@code directory}. Returns the times of those that format 4 stored
     * without an id, by its hash.
     */
    Long2LongMap convertToRows(Directory directory, long ageMs) {
        Long2LongMap remainingMsByHash = new Long2LongOpenHashMap(timesMsByHash);
        remainingMsByHash.values().removeIf((long timeMs) -> timeMs == NEVER_MS);
        for (ExpiredRemoval removal : records.selectRecords(this::hasRemoval)) {
            directory.storeRemoval(removal.getTruckId(), removal.getTimeMs(), ageMs);
            remainingMsByHash.remove(TruckIds.computeHash(removal.getTruckId()));
        }
        // A backup cannot list those either.
        directory.raiseForgottenTime(remainingMsByHash.values().longStream().reduce(evictedMs, Math::max));
        return remainingMsByHash;
    }

    long getByteCount() {
        return (long) (timesMsByHash.size() + fencesMsByHash.size()) * ENTRY_BYTES + records.getByteCount();
    }

    void saveTo(DirectoryState.Builder state) {
        HashedRemovals.saveTimes(timesMsByHash, state);
        state.putAllBackupFencesMs(new TreeMap<>(fencesMsByHash)).setRemovalRecords(records.copyBytes());
        if (evictedMs != NEVER_MS) {
            state.setEvictedRemovalMs(evictedMs);
        }
    }

    void restoreFrom(DirectoryState state) {
        timesMsByHash.putAll(HashedRemovals.readTimes(state));
        fencesMsByHash.putAll(state.getBackupFencesMsMap());
        records = RemovalRecords.parseRecords(state.getRemovalRecords());
        evictedMs = state.hasEvictedRemovalMs() ? state.getEvictedRemovalMs() : NEVER_MS;
    }
}

package com.dellwyn.skyline.server.partition.state;

import static com.dellwyn.skyline.server.partition.state.Rows.NEVER_MS;

import com.dellwyn.skyline.server.proto.partition.DirectoryState;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/**
 * The newest time of each removed truck whose tombstone this directory has deleted. Grants carry it to the truck's next
 * row, so that no older update restores the truck. The oldest times are evicted beyond a limit, and one bound remains of
 * them.
 */
final class ExpiredRemovals {
    /** Fits a hash table of 512 KiB. */
    private static final int MAX_TRUCK_COUNT = 24_000;

    private static final int EVICTION_COUNT = 1_000;
    private static final int ENTRY_BYTES = 32;

    private final Long2LongOpenHashMap timesMsByHash = new Long2LongOpenHashMap();
    private long evictedMs = NEVER_MS;

    void recordTombstone(byte[] row) {
        if (Rows.getRemovalTimeMs(row) == NEVER_MS) {
            return;
        }
        // An export of a removed truck also has its newer values, and may have times that were lowered since.
        long timeMs = Rows.isRemoved(row)
                ? Math.max(Rows.getNewestTimeMs(row), Rows.getBackupFenceMs(row))
                : Rows.getRemovalTimeMs(row);
        timesMsByHash.mergeLong(TruckIds.computeHash(Rows.getId(row)), timeMs, Math::max);
        if (timesMsByHash.size() > MAX_TRUCK_COUNT) {
            long[] timesMs = timesMsByHash.values().toLongArray();
            Arrays.sort(timesMs);
            evictedMs = Math.max(evictedMs, timesMs[EVICTION_COUNT - 1]);
            timesMsByHash.values().removeIf((long otherMs) -> otherMs <= evictedMs);
        }
    }

    void addToGrant(ByteString id, Grant.Builder grant) {
        long timeMs =
                timesMsByHash.isEmpty() ? NEVER_MS : timesMsByHash.getOrDefault(TruckIds.computeHash(id), NEVER_MS);
        if (timeMs != NEVER_MS) {
            grant.setExpiredRemovalMs(timeMs);
        }
        if (evictedMs > timeMs) {
            grant.setEvictedRemovalMs(evictedMs);
        }
    }

    /** Returns the row of a truck that has had no update under {@code grant}. */
    static byte[] createFirstRow(ByteString id, Grant grant) {
        byte[] row = Rows.createEmptyRow(id, grant.getVersionFloor());
        if (grant.hasExpiredRemovalMs()) {
            Rows.setRemovalTimeMs(row, grant.getExpiredRemovalMs());
            Rows.setFlag(row, Rows.REMOVAL_EXPIRED_FLAG, true);
        }
        if (grant.hasEvictedRemovalMs()) {
            Rows.setBackupFenceMs(row, grant.getEvictedRemovalMs());
            Rows.setFlag(row, Rows.EVICTION_FENCE_FLAG, true);
        }
        return row;
    }

    long getByteCount() {
        return (long) timesMsByHash.size() * ENTRY_BYTES;
    }

    void saveTo(DirectoryState.Builder state) {
        long[] hashes = timesMsByHash.keySet().toLongArray();
        Arrays.sort(hashes);
        for (long hash : hashes) {
            state.addRemovedTruckHashes(hash).addRemovalTimesMs(timesMsByHash.get(hash));
        }
        if (evictedMs != NEVER_MS) {
            state.setEvictedRemovalMs(evictedMs);
        }
    }

    void restoreFrom(DirectoryState state) {
        int truckCount = state.getRemovedTruckHashesCount();
        Formats.checkRange("removal_times_ms count", state.getRemovalTimesMsCount(), truckCount, truckCount);
        for (int index = 0; index < truckCount; index++) {
            timesMsByHash.put(state.getRemovedTruckHashes(index), state.getRemovalTimesMs(index));
        }
        evictedMs = state.hasEvictedRemovalMs() ? state.getEvictedRemovalMs() : NEVER_MS;
    }
}

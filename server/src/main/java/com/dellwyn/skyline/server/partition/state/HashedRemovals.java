package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.DirectoryState;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/**
 * The removals that an earlier format expired without storing their truck ids, so that they cannot become rows. Grants carry
 * them to the truck's next row. Nothing is ever added, and a directory has at most 24,000.
 *
 * @param timesMsByHash the time of each removal, by {@link TruckIds#computeHash}
 */
public record HashedRemovals(Long2LongMap timesMsByHash) {
    private static final int ENTRY_BYTES = 32;

    public static Long2LongMap readTimes(DirectoryState state) {
        int truckCount = state.getRemovedTruckHashesCount();
        Formats.checkRange("removal_times_ms count", state.getRemovalTimesMsCount(), truckCount, truckCount);
        Long2LongMap timesMsByHash = new Long2LongOpenHashMap(truckCount);
        for (int index = 0; index < truckCount; index++) {
            timesMsByHash.put(state.getRemovedTruckHashes(index), state.getRemovalTimesMs(index));
        }
        return timesMsByHash;
    }

    public static void saveTimes(Long2LongMap timesMsByHash, DirectoryState.Builder state) {
        long[] hashes = timesMsByHash.keySet().toLongArray();
        Arrays.sort(hashes);
        for (long hash : hashes) {
            state.addRemovedTruckHashes(hash).addRemovalTimesMs(timesMsByHash.get(hash));
        }
    }

    void addToGrant(ByteString id, Grant.Builder grant) {
        long timeMs = timesMsByHash.getOrDefault(TruckIds.computeHash(id), Rows.NEVER_MS);
        if (timeMs != Rows.NEVER_MS) {
            grant.setExpiredRemovalMs(timeMs);
        }
    }

    long getByteCount() {
        return (long) timesMsByHash.size() * ENTRY_BYTES;
    }
}

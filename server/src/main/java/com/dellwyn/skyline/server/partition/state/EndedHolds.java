package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.EndedHoldIds;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The ids of the holds that have ended or were released in advance, so that a delayed request cannot begin them. They follow
 * their truck in a handoff. They are not in its row, which every update copies.
 *
 * <p>Invariant: for an hour of age after an id has ended, the truck's owner either has that id or refuses every new hold.
 */
final class EndedHolds {
    static final long RETENTION_MS = Duration.ofHours(1).toMillis();
    static final int MAX_TRUCK_ID_COUNT = 2_000;

    /** Bounds the header of a snapshot and an adoption, at 12 bytes per id. */
    private static final int MAX_ID_COUNT = 300_000;

    private static final long PRUNE_INTERVAL_MS = Duration.ofMinutes(1).toMillis();
    private static final int TRUCK_BYTES = 280;
    private static final int ID_BYTES = 48;

    private static final class TruckEntry {
        /** By the hash of an id, the age up to which it is kept. */
        final Long2LongSortedMap expiryAgesMs = new Long2LongAVLTreeMap();

        /** Up to this age, an id may have ended that there was no capacity for. */
        long overflowAgeMs = Long.MIN_VALUE;

        /** Whether a release has registered the truck at this partition, which is its directory. */
        boolean isRegistered;
    }

    private final Map<ByteString, TruckEntry> entries = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    private int idCount;

    boolean hasEnded(ByteString truckId, ByteString holdId) {
        TruckEntry entry = entries.get(truckId);
        return entry != null && entry.expiryAgesMs.containsKey(TruckIds.computeHash(holdId));
    }

    boolean hasTruck(ByteString truckId) {
        return entries.containsKey(truckId);
    }

    /** Returns whether {@link #hasEnded} is exact for the truck, and there is capacity for the end of another hold. */
    boolean admitsHold(ByteString truckId, long ageMs) {
        TruckEntry entry = entries.get(truckId);
        return idCount < MAX_ID_COUNT
                && (entry == null || (entry.overflowAgeMs < ageMs && entry.expiryAgesMs.size() < MAX_TRUCK_ID_COUNT));
    }

    /** Records the end of a hold that had begun. {@link #admitsHold} bounds these. */
    void addId(ByteString truckId, ByteString holdId, long ageMs) {
        putId(getEntry(truckId), TruckIds.computeHash(holdId), ageMs + RETENTION_MS);
    }

    /** Records the release of a hold that has not begun. Without capacity, the truck refuses every new hold instead. */
    void addUnusedId(ByteString truckId, ByteString holdId, boolean isRegistered, boolean forbidsGrowth, long ageMs) {
        TruckEntry entry = getEntry(truckId);
        entry.isRegistered |= isRegistered;
        if (hasEnded(truckId, holdId)
                || (!forbidsGrowth && idCount < MAX_ID_COUNT && entry.expiryAgesMs.size() < MAX_TRUCK_ID_COUNT)) {
            addId(truckId, holdId, ageMs);
        } else {
            entry.overflowAgeMs = ageMs + RETENTION_MS;
        }
    }

    /**
     * Prunes when the age passes a multiple of the interval, which is the same entry on every replica. Returns the trucks that
     * a release had registered, and that have no id left.
     */
    List<ByteString> pruneIfDue(long previousAgeMs, long ageMs) {
        if (previousAgeMs / PRUNE_INTERVAL_MS == ageMs / PRUNE_INTERVAL_MS) {
            return List.of();
        }
        List<ByteString> registeredIds = new ArrayList<>();
        idCount = 0;
        entries.entrySet().removeIf(truck -> {
            TruckEntry entry = truck.getValue();
            entry.expiryAgesMs.values().removeIf((long expiryAgeMs) -> expiryAgeMs < ageMs);
            idCount += entry.expiryAgesMs.size();
            boolean isEmpty = entry.expiryAgesMs.isEmpty() && entry.overflowAgeMs < ageMs;
            if (isEmpty && entry.isRegistered) {
                registeredIds.add(truck.getKey());
            }
            return isEmpty;
        });
        return registeredIds;
    }

    List<EndedHoldIds> copyTrucks(Collection<ByteString> truckIds, long ageMs) {
        return truckIds.stream()
                .filter(entries::containsKey)
                .map(truckId -> copyTruck(truckId, ageMs))
                .toList();
    }

    List<EndedHoldIds> copyAll(long ageMs) {
        return copyTrucks(entries.keySet(), ageMs);
    }

    void mergeTruck(EndedHoldIds ended, long ageMs) {
        TruckEntry entry = getEntry(ended.getTruckId());
        for (int index = 0; index < ended.getIdHashesCount(); index++) {
            putId(entry, ended.getIdHashes(index), ageMs + ended.getRemainingMs(index));
        }
        if (ended.hasOverflowRemainingMs()) {
            entry.overflowAgeMs = Math.max(entry.overflowAgeMs, ageMs + ended.getOverflowRemainingMs());
        }
        entry.isRegistered |= ended.getRegistered();
    }

    void removeTruck(ByteString truckId) {
        TruckEntry entry = entries.remove(truckId);
        idCount -= entry == null ? 0 : entry.expiryAgesMs.size();
    }

    long getByteCount() {
        return (long) entries.size() * TRUCK_BYTES + (long) idCount * ID_BYTES;
    }

    static void checkIds(EndedHoldIds ended) {
        Formats.checkRange(
                "remaining_ms count", ended.getRemainingMsCount(), ended.getIdHashesCount(), ended.getIdHashesCount());
    }

    private EndedHoldIds copyTruck(ByteString truckId, long ageMs) {
        TruckEntry entry = getEntry(truckId);
        EndedHoldIds.Builder ended =
                EndedHoldIds.newBuilder().setTruckId(truckId).setRegistered(entry.isRegistered);
        for (Long2LongMap.Entry id : entry.expiryAgesMs.long2LongEntrySet()) {
            ended.addIdHashes(id.getLongKey()).addRemainingMs(id.getLongValue() - ageMs);
        }
        return (entry.overflowAgeMs < ageMs ? ended : ended.setOverflowRemainingMs(entry.overflowAgeMs - ageMs))
                .build();
    }

    private TruckEntry getEntry(ByteString truckId) {
        return entries.computeIfAbsent(truckId, _ -> new TruckEntry());
    }

    private void putId(TruckEntry entry, long idHash, long expiryAgeMs) {
        idCount += entry.expiryAgesMs.containsKey(idHash) ? 0 : 1;
        entry.expiryAgesMs.mergeLong(idHash, expiryAgeMs, Math::max);
    }
}

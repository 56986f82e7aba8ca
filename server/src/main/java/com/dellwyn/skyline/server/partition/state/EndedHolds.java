package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.EndedHoldIds;
import com.dellwyn.skyline.server.proto.partition.HoldCommand;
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
 * Since format 8, an id that a subject other than an admin releases in advance ends only for that subject, in both ways.
 */
final class EndedHolds {
    static final long RETENTION_MS = Duration.ofHours(1).toMillis();
    static final int MAX_TRUCK_ID_COUNT = 2_000;

    /** Bounds the header of a snapshot and an adoption, at 12 bytes per id. */
    private static final int MAX_ID_COUNT = 300_000;

    /** The ids that subjects release in advance leave a tenth of each limit to the holds of others. */
    private static final int ADVANCE_PERCENT = 90;

    /** Anyone can invent trucks, whose entries and registrations take the memory of real ones. */
    private static final int MAX_REGISTERED_TRUCK_COUNT = 1_000;

    /** A byte that no UTF-8 text has. */
    private static final ByteString SEPARATOR = ByteString.copyFrom(new byte[] {-1});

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
    private int registeredCount;

    boolean hasEnded(ByteString truckId, ByteString holdId) {
        TruckEntry entry = entries.get(truckId);
        return entry != null && entry.expiryAgesMs.containsKey(TruckIds.computeHash(holdId));
    }

    /** Returns whether the id of {@code command} has ended for its subject. */
    boolean hasEnded(ByteString truckId, HoldCommand command) {
        return hasEnded(truckId, command.getHoldId())
                || hasEnded(truckId, scopeId(command.getSubject(), command.getHoldId()));
    }

    boolean admitsUnknownTruck(ByteString truckId) {
        return registeredCount < MAX_REGISTERED_TRUCK_COUNT || hasTruck(truckId);
    }

    boolean hasTruck(ByteString truckId) {
        return entries.containsKey(truckId);
    }

    /** Returns whether {@link #hasEnded} is exact for the truck, and there is capacity for the end of another hold. */
    boolean admitsHold(ByteString truckId, ByteString subject, long ageMs) {
        TruckEntry entry = entries.get(truckId);
        return idCount < MAX_ID_COUNT
                && !hasEnded(truckId, createOverflowId(subject))
                && (entry == null || (entry.overflowAgeMs < ageMs && entry.expiryAgesMs.size() < MAX_TRUCK_ID_COUNT));
    }

    /** Records the end of a hold that had begun. {@link #admitsHold} bounds these. */
    void addId(ByteString truckId, ByteString holdId, long ageMs) {
        putId(getEntry(truckId), TruckIds.computeHash(holdId), ageMs + RETENTION_MS);
    }

    /** Records the release of a hold that has not begun. Without capacity, the truck refuses every new hold instead. */
    void addUnusedId(ByteString truckId, ByteString holdId, boolean isRegistered, boolean forbidsGrowth, long ageMs) {
        TruckEntry entry = getEntry(truckId);
        markRegistered(entry, isRegistered);
        if (hasEnded(truckId, holdId)
                || (!forbidsGrowth && idCount < MAX_ID_COUNT && entry.expiryAgesMs.size() < MAX_TRUCK_ID_COUNT)) {
            addId(truckId, holdId, ageMs);
        } else {
            entry.overflowAgeMs = ageMs + RETENTION_MS;
        }
    }

    /** Like {@link #addUnusedId}, but affects only the holds of the subject of {@code release}. */
    void addUnusedIdOfSubject(
            ByteString truckId, HoldCommand release, boolean isRegistered, boolean forbidsGrowth, long ageMs) {
        ByteString id = hasEnded(truckId, release.getHoldId())
                ? release.getHoldId()
                : scopeId(release.getSubject(), release.getHoldId());
        boolean hasCapacity = !forbidsGrowth
                && idCount < MAX_ID_COUNT / 100 * ADVANCE_PERCENT
                && getEntry(truckId).expiryAgesMs.size() < MAX_TRUCK_ID_COUNT / 100 * ADVANCE_PERCENT;
        ByteString storedId = hasCapacity || hasEnded(truckId, id) ? id : createOverflowId(release.getSubject());
        addUnusedId(truckId, storedId, isRegistered, false, ageMs);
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
        registeredCount -= registeredIds.size();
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
        markRegistered(entry, ended.getRegistered());
    }

    void removeTruck(ByteString truckId) {
        TruckEntry entry = entries.remove(truckId);
        idCount -= entry == null ? 0 : entry.expiryAgesMs.size();
        registeredCount -= entry != null && entry.isRegistered ? 1 : 0;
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

    /** Part of the stored format. */
    private static ByteString scopeId(ByteString subject, ByteString holdId) {
        return subject.concat(SEPARATOR).concat(holdId);
    }

    /** Returns the id that stands for all those of {@code subject} that there was no capacity for. */
    private static ByteString createOverflowId(ByteString subject) {
        return scopeId(subject, ByteString.EMPTY);
    }

    private void markRegistered(TruckEntry entry, boolean isRegistered) {
        registeredCount += isRegistered && !entry.isRegistered ? 1 : 0;
        entry.isRegistered |= isRegistered;
    }

    private TruckEntry getEntry(ByteString truckId) {
        return entries.computeIfAbsent(truckId, _ -> new TruckEntry());
    }

    private void putId(TruckEntry entry, long idHash, long expiryAgeMs) {
        idCount += entry.expiryAgesMs.containsKey(idHash) ? 0 : 1;
        entry.expiryAgesMs.mergeLong(idHash, expiryAgeMs, Math::max);
    }
}

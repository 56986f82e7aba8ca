package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHash;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each truck of a zone one slot of the fleet, however many partitions ship a copy of it. An <em>origin</em> names
 * a copy by its partition and its slot there. During a handoff two origins hold a truck, and at a closed cut their
 * copies are equal, so either may stand for it.
 */
final class CandidateStore {
    private static final long NO_ORIGIN = -1;

    /** The key that stands for {@code probe} in {@code slotsById}, whose other keys are slots plus one. */
    private static final int PROBE_KEY = -1;

    private final ZoneEvaluator evaluator;
    private final ZoneTrucks trucks;
    private final IntConsumer onTruckChanged;
    private final Int2IntOpenCustomHashMap slotsById = new Int2IntOpenCustomHashMap(new IdStrategy());
    private final Int2ObjectOpenHashMap<Long2ObjectMap<byte[]>> extraCopies = new Int2ObjectOpenHashMap<>();
    private final IntArrayList freeSlots = new IntArrayList();
    private final IntArrayList vacatedSlots = new IntArrayList();
    private final IntArrayList idHashes = new IntArrayList();

    private final Int2ObjectOpenHashMap<byte[]> removedIds = new Int2ObjectOpenHashMap<>();
    private long[] origins = {};
    private byte[] probe = {};
    private int probeHash;

    CandidateStore(ZoneEvaluator evaluator, IntConsumer onTruckChanged) {
        trucks = evaluator.trucks;
        this.evaluator = evaluator;
        this.onTruckChanged = onTruckChanged;
        slotsById.defaultReturnValue(-1);
    }

    static long packOrigin(int partition, int partitionSlot) {
        return (long) partition << 32 | partitionSlot;
    }

    static int getPartition(long origin) {
        return (int) (origin >> 32);
    }

    /** Returns an origin of the truck in {@code slot}, or an arbitrary value if it is absent. */
    long getOrigin(int slot) {
        return origins[slot];
    }

    /** Adds the copy of an origin that holds none, and returns the truck's slot. */
    int addCopy(long origin, byte[] truck) {
        int slot = findSlot(truck);
        boolean isNew = slot < 0;
        if (isNew) {
            slot = allocateSlot();
        }
        if (origins[slot] == NO_ORIGIN) {
            origins[slot] = origin;
        }
        replaceCopy(slot, origin, truck);
        if (isNew) {
            slotsById.put(slot + 1, slot);
        }
        return slot;
    }

    /** Returns whether a truck with the id of {@code truck} has a slot. */
    boolean containsId(byte[] truck) {
        return findSlot(truck) >= 0;
    }

    boolean holdsId(int slot, byte[] truck) {
        return TruckRecord.hasSameId(getLastId(slot), truck);
    }

    void replaceCopy(int slot, long origin, byte[] truck) {
        if (origins[slot] == origin) {
            setTruck(slot, truck);
        } else {
            extraCopies
                    .computeIfAbsent(slot, key -> new Long2ObjectArrayMap<>())
                    .put(origin, truck);
        }
    }

    void removeCopy(int slot, long origin) {
        Long2ObjectMap<byte[]> extras = extraCopies.get(slot);
        if (extras == null) {
            origins[slot] = NO_ORIGIN;
            vacatedSlots.add(slot);
            return;
        }
        if (origins[slot] == origin) {
            origins[slot] = extras.keySet().iterator().nextLong();
            setTruck(slot, extras.remove(origins[slot]));
        } else {
            extras.remove(origin);
        }
        if (extras.isEmpty()) {
            extraCopies.remove(slot);
        }
    }

    /**
     * Removes from the fleet the trucks that have no copy left. Until this call they stay, so that a truck which a
     * snapshot or a handoff drops and adds again fires no event.
     */
    void removeVacatedTrucks() {
        for (int position = 0; position < vacatedSlots.size(); position++) {
            int slot = vacatedSlots.getInt(position);
            if (origins[slot] == NO_ORIGIN && trucks.current.contains(slot)) {
                removedIds.put(slot, trucks.current.copyId(slot));
                setTruck(slot, null);
            }
        }
        vacatedSlots.clear();
    }

    /**
     * Frees the slots of removed trucks. Until the fleet's batch has ended, a truck that returns must get its old slot.
     */
    void freeRemovedSlots() {
        for (int slot : removedIds.keySet().toIntArray()) {
            if (origins[slot] == NO_ORIGIN) {
                slotsById.remove(slot + 1);
                freeSlots.add(slot);
            }
        }
        removedIds.clear();
        removedIds.trim(256);
    }

    private int findSlot(byte[] truck) {
        probe = truck;
        probeHash = hashId(truck);
        return slotsById.get(PROBE_KEY);
    }

    private void setTruck(int slot, byte @Nullable [] truck) {
        if (!trucks.current.holdsEqual(slot, truck)) {
            evaluator.putTruck(slot, truck);
            onTruckChanged.accept(slot);
        }
    }

    private int allocateSlot() {
        int slot;
        if (freeSlots.isEmpty()) {
            slot = idHashes.size();
            idHashes.add(probeHash);
            origins = LongArrays.grow(origins, slot + 1);
        } else {
            slot = freeSlots.popInt();
            idHashes.set(slot, probeHash);
        }
        origins[slot] = NO_ORIGIN;
        return slot;
    }

    private byte[] getLastId(int slot) {
        return trucks.current.contains(slot)
                ? trucks.current.copyId(slot)
                : Objects.requireNonNull(removedIds.get(slot));
    }

    private static int hashId(byte[] truck) {
        long hash = 0;
        for (int index = 0; index < TruckRecord.getIdLength(truck); index++) {
            hash = hash * 257 + truck[TruckRecord.ID_OFFSET + index];
        }
        return (int) HashCommon.murmurHash3(hash);
    }

    private final class IdStrategy implements IntHash.Strategy {
        @Override
        public int hashCode(int key) {
            return key == PROBE_KEY ? probeHash : idHashes.getInt(key - 1);
        }

        @Override
        public boolean equals(int left, int right) {
            if (left == PROBE_KEY && right > 0) {
                return idHashes.getInt(right - 1) == probeHash && holdsId(right - 1, probe);
            }
            return left == right;
        }
    }
}

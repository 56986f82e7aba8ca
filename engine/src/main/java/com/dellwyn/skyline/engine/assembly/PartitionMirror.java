package com.dellwyn.skyline.engine.assembly;

import com.dellwyn.skyline.engine.storage.Prefetcher;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.Inventory;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A zone's end of the candidate streams of one partition: which of the zone's slots each of the partition's slots fills.
 * The contents outlive a stream, and the next one continues from them.
 */
final class PartitionMirror implements SlotChanges.Visitor {
    private static final int EMPTY = -1;

    private final int partition;
    private final CandidateStore store;
    private final Int2IntOpenHashMap zoneSlots = new Int2IntOpenHashMap();
    private final IntArrayList pendingSlots = new IntArrayList();
    private final IntArrayList pendingZoneSlots = new IntArrayList();
    private final List<byte @Nullable []> pendingTrucks = new ArrayList<>();

    /** The lowest generation of filters by which the applied batches, or any later one, hide trucks. */
    private long oldestGeneration = Long.MAX_VALUE;

    PartitionMirror(int partition, CandidateStore store) {
        this.partition = partition;
        this.store = store;
        zoneSlots.defaultReturnValue(EMPTY);
    }

    boolean isEmpty() {
        return zoneSlots.isEmpty();
    }

    long getOldestGeneration() {
        return oldestGeneration;
    }

    /**
     * Returns the inventory for a stream that starts with the filters of {@code generation} or later ones. No batch of an
     * earlier stream may follow.
     */
    byte[] startStream(long generation) {
        oldestGeneration = Math.min(oldestGeneration, generation);
        Inventory inventory = new Inventory(zoneSlots.size(), store.getDigestKey());
        Int2IntMaps.fastForEach(zoneSlots, entry -> {
            long origin = CandidateStore.packOrigin(partition, entry.getIntKey());
            inventory.addEntry(entry.getIntKey(), store.getDigest(entry.getIntValue(), origin));
        });
        return inventory.encode();
    }

    void applyBatch(CandidateBatch batch) {
        oldestGeneration = Math.max(oldestGeneration, batch.generation());
        SlotChanges.decode(batch.changes(), this);
        applyPendingChanges();
    }

    @Override
    public void onCandidate(int slot, byte[] truck) {
        addPendingChange(slot, truck);
    }

    @Override
    public void onEmpty(int slot) {
        addPendingChange(slot, null);
    }

    private void addPendingChange(int slot, byte @Nullable [] truck) {
        pendingSlots.add(slot);
        pendingTrucks.add(truck);
        if (pendingSlots.size() == Prefetcher.GROUP_SIZE) {
            applyPendingChanges();
        }
    }

    /** The lookups of a group come first, so that their cache misses overlap. */
    private void applyPendingChanges() {
        pendingZoneSlots.size(pendingSlots.size());
        for (int position = 0; position < pendingSlots.size(); position++) {
            pendingZoneSlots.set(position, zoneSlots.get(pendingSlots.getInt(position)));
        }
        store.prefetchSlots(pendingZoneSlots);
        for (int position = 0; position < pendingSlots.size(); position++) {
            byte[] truck = pendingTrucks.get(position);
            if (truck == null) {
                removeTruck(pendingSlots.getInt(position));
            } else {
                putTruck(pendingSlots.getInt(position), truck);
            }
        }
        pendingSlots.clear();
        pendingTrucks.clear();
    }

    private void putTruck(int slot, byte[] truck) {
        long origin = CandidateStore.packOrigin(partition, slot);
        int zoneSlot = zoneSlots.get(slot);
        if (zoneSlot != EMPTY && store.holdsId(zoneSlot, truck)) {
            store.replaceCopy(zoneSlot, origin, truck);
        } else {
            removeTruck(slot);
            zoneSlots.put(slot, store.addCopy(origin, truck));
        }
    }

    private void removeTruck(int slot) {
        int zoneSlot = zoneSlots.remove(slot);
        if (zoneSlot != EMPTY) {
            store.removeCopy(zoneSlot, CandidateStore.packOrigin(partition, slot));
        }
    }
}

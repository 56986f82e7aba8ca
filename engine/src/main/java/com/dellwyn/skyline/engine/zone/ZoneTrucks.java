package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.storage.TruckStore;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A zone's candidates as they are now, and as they were at the published cut. Reads may be concurrent. */
final class ZoneTrucks {
    /** Covers the header and an id of ordinary length. */
    static final int ID_PREFETCH_BYTES = 40;

    static final int TRUCK_PREFETCH_BYTES = 256;

    static final int MAX_RETAINED_COUNT = 1 << 12;

    final TruckStore current = new TruckStore();
    /** The slots that were put since the published cut, each once. */
    final IntArrayList changedSlots = new IntArrayList();

    private final BitSet isChanged = new BitSet();

    /** Of the changed slots, those whose last truck is not an equal of the published one. */
    private final BitSet differs = new BitSet();

    /** Of the changed slots, those that held a truck. */
    private Int2ObjectOpenHashMap<byte[]> publishedTrucks = new Int2ObjectOpenHashMap<>();

    /** Returns whether the truck in {@code slot} differs from the published one. */
    boolean isChanged(int slot) {
        return differs.get(slot);
    }

    boolean contains(int slot, boolean isPublished) {
        return (isPublished && isChanged.get(slot)) ? publishedTrucks.containsKey(slot) : current.contains(slot);
    }

    /** Returns a record that is valid up to the end of its id, of the truck that {@code slot} holds or held. */
    byte[] copyId(int slot) {
        return current.contains(slot) ? current.copyId(slot) : Objects.requireNonNull(publishedTrucks.get(slot));
    }

    /** Returns the current or the published truck, which must be present. The result may be {@code buffer}. */
    byte[] readTruck(int slot, boolean isPublished, byte[] buffer) {
        return isPublished && isChanged.get(slot) ? publishedTrucks.get(slot) : current.readTruck(slot, buffer);
    }

    void put(int slot, byte @Nullable [] truck) {
        // Each changed slot must be below the store's slot limit.
        if (truck == null && !current.contains(slot)) {
            return;
        }
        if (!isChanged.get(slot)) {
            isChanged.set(slot);
            changedSlots.add(slot);
            if (current.contains(slot)) {
                publishedTrucks.put(slot, current.copyTruck(slot));
            }
        }
        current.put(slot, truck);
        differs.set(slot, !Arrays.equals(truck, publishedTrucks.get(slot)));
    }

    /** Makes the current trucks the published ones. */
    void publishTrucks() {
        isChanged.clear();
        differs.clear();
        changedSlots.clear();
        changedSlots.trim(MAX_RETAINED_COUNT);
        // A new map is young like its values, so the collector need not track its references.
        publishedTrucks = new Int2ObjectOpenHashMap<>(Math.min(publishedTrucks.size(), MAX_RETAINED_COUNT));
        current.compactIfSparse();
    }
}

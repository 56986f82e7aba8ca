package com.dellwyn.skyline.engine.assembly;

import com.dellwyn.skyline.engine.storage.TruckStore;
import com.dellwyn.skyline.engine.stream.ZoneLogEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The trucks of a zone at a cut of its log, without an index or certificates. Not thread-safe. */
public final class ZoneTable {
    private final TruckStore trucks = new TruckStore();

    private final LongArrayList origins = new LongArrayList();
    private final int expectedTruckCount;
    private long[] cut = {};
    private int truckCount;

    /** The first entry allocates room for {@code expectedTruckCount} trucks, or for its own if those are more. */
    public ZoneTable(int expectedTruckCount) {
        this.expectedTruckCount = expectedTruckCount;
    }

    /** Returns the entry that sets the trucks of the slots in [{@code firstSlot}, {@code endSlot}). */
    static ZoneLogEntry copyRange(long[] cut, TruckStore trucks, LongList origins, int firstSlot, int endSlot) {
        int[] slots = IntStream.range(firstSlot, Math.min(endSlot, origins.size()))
                .filter(trucks::contains)
                .toArray();
        return new ZoneLogEntry(
                cut,
                slots,
                Arrays.stream(slots).mapToObj(trucks::copyTruck).toArray(byte[][]::new),
                Arrays.stream(slots).mapToLong(origins::getLong).toArray());
    }

    public int getTruckCount() {
        return truckCount;
    }

    /** Returns the trucks, which the caller must not change. */
    public TruckStore getTrucks() {
        return trucks;
    }

    /** Returns the cut of the last applied entry, which the caller must not change. */
    public long[] getCut() {
        return cut;
    }

    long getOrigin(int slot) {
        return origins.getLong(slot);
    }

    /** Creates no object per truck, so a collection during a takeover has none to copy. */
    public ZoneTable copyTable() {
        ZoneTable copy = new ZoneTable(0);
        copy.trucks.copyFrom(trucks);
        copy.origins.addAll(origins);
        copy.cut = cut;
        copy.truckCount = truckCount;
        return copy;
    }

    public long countBytes() {
        return trucks.countBytes() + (long) origins.elements().length * Long.BYTES;
    }

    public void applyEntry(ZoneLogEntry entry) {
        trucks.reserveIfEmpty(entry.trucks(), expectedTruckCount);
        for (int index = 0; index < entry.slots().length; index++) {
            int slot = entry.slots()[index];
            truckCount += (entry.trucks()[index] == null ? 0 : 1) - (trucks.contains(slot) ? 1 : 0);
            trucks.put(slot, entry.trucks()[index]);
            while (origins.size() <= slot) {
                origins.add(0);
            }
            origins.set(slot, entry.origins()[index]);
        }
        trucks.compactIfSparse();
        cut = entry.cut();
    }

    /** Returns an entry that leads from no trucks to those of the last applied entry. */
    public ZoneLogEntry createCheckpoint() {
        return copyRange(cut, trucks, origins, 0, origins.size());
    }
}

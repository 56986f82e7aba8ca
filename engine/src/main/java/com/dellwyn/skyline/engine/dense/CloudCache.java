package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.storage.TruckStore;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The {@link Cloud}s of the current trucks by slot, each built at its first use. Reads may be concurrent. */
final class CloudCache {
    /** An array has no final fields, so its publication needs ordering. */
    private static final VarHandle SKETCHES = MethodHandles.arrayElementVarHandle(int[][].class);

    private final TruckStore trucks;
    private @Nullable Cloud[] clouds = {};

    private int[] @Nullable [] sketches = {};

    CloudCache(TruckStore trucks) {
        this.trucks = trucks;
    }

    int getSlotLimit() {
        return clouds.length;
    }

    /** Must follow additions to the store, before any read. */
    void reserveSlots() {
        if (clouds.length < trucks.getSlotLimit()) {
            clouds = Arrays.copyOf(clouds, trucks.getSlotLimit() + trucks.getSlotLimit() / 4);
            sketches = Arrays.copyOf(sketches, clouds.length);
        }
    }

    /** Returns the cloud of a present truck. */
    Cloud getCloud(int slot) {
        Cloud cloud = clouds[slot];
        if (cloud == null) {
            cloud = new Cloud(trucks.copyTruck(slot));
            clouds[slot] = cloud;
        }
        return cloud;
    }

    /** Returns the {@link Sketch} of a present truck. */
    int[] getSketch(int slot) {
        int[] sketch = (int[]) SKETCHES.getAcquire(sketches, slot);
        if (sketch == null) {
            sketch = Sketch.encodeCloud(getCloud(slot));
            SKETCHES.setRelease(sketches, slot, sketch);
        }
        return sketch;
    }

    @Nullable
    Cloud findCloud(int slot) {
        return trucks.contains(slot) ? getCloud(slot) : null;
    }

    /** Drops the cloud of a truck that has changed, and returns it if it was cached. */
    @Nullable
    Cloud evictCloud(int slot) {
        Cloud cloud = slot < clouds.length ? clouds[slot] : null;
        if (cloud != null) {
            clouds[slot] = null;
            sketches[slot] = null;
        }
        return cloud;
    }

    void clear() {
        clouds = new Cloud[0];
        sketches = new int[0][];
    }
}

package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.storage.TruckStore;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The {@link Cloud}s of the current trucks by slot, each built at its first use. Reads may be concurrent. */
final class CloudCache {
    private final TruckStore trucks;
    private @Nullable Cloud[] clouds = {};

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
        }
        return cloud;
    }

    void clear() {
        clouds = new Cloud[0];
    }
}

package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.storage.TruckStore;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The {@link Cloud}s of the current trucks by slot, each built at its first use. Reads may be concurrent. */
final class CloudCache {
    private static final VarHandle CLOUDS = MethodHandles.arrayElementVarHandle(Cloud[].class);
    private static final int BALL_SIZE = 4;

    private final TruckStore trucks;
    private @Nullable Cloud[] clouds = {};

    /** By slot with a cloud, its centre and the bits of its radius. Unlike the clouds, these fit the cache. */
    private int[] balls = {};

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
            balls = Arrays.copyOf(balls, BALL_SIZE * clouds.length);
        }
    }

    /** Returns the cloud of a present truck. */
    Cloud getCloud(int slot) {
        Cloud cloud = (Cloud) CLOUDS.getAcquire(clouds, slot);
        return cloud != null ? cloud : createCloud(slot);
    }

    /** Adds a present truck to {@code rivals}. */
    void copyRival(int slot, RivalColumns rivals) {
        Cloud cloud = getCloud(slot);
        int offset = BALL_SIZE * slot;
        rivals.addRival(
                cloud, balls[offset], balls[offset + 1], balls[offset + 2], Float.intBitsToFloat(balls[offset + 3]));
    }

    /** Threads that race here write equal values. */
    private Cloud createCloud(int slot) {
        Cloud cloud = new Cloud(trucks.copyTruck(slot));
        balls[BALL_SIZE * slot] = cloud.centreX;
        balls[BALL_SIZE * slot + 1] = cloud.centreY;
        balls[BALL_SIZE * slot + 2] = cloud.centreZ;
        balls[BALL_SIZE * slot + 3] = Float.floatToRawIntBits(cloud.radius);
        CLOUDS.setRelease(clouds, slot, cloud);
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
        balls = new int[0];
    }
}

package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Update;
import java.time.InstantSource;

/**
 * Assigns {@code observed_at_ms} values that rise strictly per truck, also when the clock steps back. Memory is
 * constant: trucks whose ids share a hash slot share one rising series.
 */
final class UpdateStamper {
    private static final int SLOT_BITS = 18;

    private final InstantSource clock;
    private final long[] lastTimesMs = new long[1 << SLOT_BITS];

    UpdateStamper(InstantSource clock) {
        this.clock = clock;
    }

    /** Returns {@code update} with a time. An update that has one is returned as it is. */
    synchronized Update stampUpdate(Update update) {
        if (update.hasObservedAtMs()) {
            return update;
        }
        int slot = (update.getTruckId().hashCode() * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
        lastTimesMs[slot] = Math.max(clock.millis(), lastTimesMs[slot] + 1);
        return update.toBuilder().setObservedAtMs(lastTimesMs[slot]).build();
    }
}

package com.dellwyn.skyline.server.partition.handoff;

import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ExpireHolds;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Decides when a leader proposes the expiry of holds. For one thread. */
final class HoldTimer {
    /** A hold that begins meanwhile and ends sooner is late by at most this. */
    private static final long MAX_DELAY_MS = 1_000;

    /** The hold of a truck in handoff stays due until that ends. */
    private static final long MIN_DELAY_MS = 50;

    private final LedPartition local;
    private final LongSupplier unrecordedAgeMs;
    private long delayMs = MIN_DELAY_MS;

    HoldTimer(LedPartition local, LongSupplier unrecordedAgeMs) {
        this.local = local;
        this.unrecordedAgeMs = unrecordedAgeMs;
    }

    /** Returns the time until the next call of {@link #expireDueHolds}. */
    Duration getDelay() {
        return Duration.ofMillis(delayMs);
    }

    void expireDueHolds() {
        long remainingMs = local.readState(state -> state.getHolds().getNextEndAgeMs() - state.getAgeMs())
                - unrecordedAgeMs.getAsLong();
        delayMs = Math.clamp(remainingMs, MIN_DELAY_MS, MAX_DELAY_MS);
        if (remainingMs <= 0) {
            local.commitCommand(Command.newBuilder().setExpireHolds(ExpireHolds.getDefaultInstance()));
        }
    }
}

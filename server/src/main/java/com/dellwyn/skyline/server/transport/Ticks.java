package com.dellwyn.skyline.server.transport;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * Instants that all nodes share: the multiples of a period on the wall clock. Work that starts at a tick shares its
 * thread wake-ups, messages and syncs with that of other nodes. A clock that is wrong or jumps only loses that gain,
 * because no delay exceeds its period. See journal/write-path.md.
 */
public final class Ticks {
    public static final String FACTOR_PROPERTY = "skyline.tickFactor";

    /**
     * Lengthens the periods of the messages that a node sends to every other node, so that it sends about as many in a
     * large cluster as in a small one. The launcher sets it. See journal/scale-out.md.
     */
    public static final int FACTOR = Math.clamp(Integer.getInteger(FACTOR_PROPERTY, 1), 1, 4);

    private Ticks() {}

    /** Returns the time until {@code phase} after a multiple of {@code period}, in (0, period]. */
    public static long computeDelayNanos(NodeRuntime runtime, Duration period, Duration phase) {
        long nowNanos = ChronoUnit.NANOS.between(Instant.EPOCH, runtime.getWallTime());
        return period.toNanos() - Math.floorMod(nowNanos - phase.toNanos(), period.toNanos());
    }
}

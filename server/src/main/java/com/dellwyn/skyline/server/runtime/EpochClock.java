package com.dellwyn.skyline.server.runtime;

import com.google.common.math.LongMath;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The time by which all nodes schedule their ticks and number their epochs. It starts at the wall clock, runs with the
 * monotonic clock, and jumps forward to any later time of a peer. So it never falls, and the nodes agree although their wall
 * clocks may not. It only selects among correct cuts, so a wrong value costs time and nothing else. Thread-safe.
 */
public final class EpochClock {
    public static final Duration EPOCH_DURATION = Duration.ofMillis(50);

    /** The year 2116, which leaves 146 years before an overflow. */
    private static final long MAX_ADOPTED_TIME_NS = 1L << 62;

    private final LongSupplier monotonicClock;
    private final AtomicLong offsetNs;

    public EpochClock(LongSupplier monotonicClock, Instant wallTime) {
        this.monotonicClock = monotonicClock;
        long startNs = Math.clamp(wallTime.getEpochSecond(), 0, MAX_ADOPTED_TIME_NS / 2_000_000_000) * 1_000_000_000
                + wallTime.getNano();
        offsetNs = new AtomicLong(startNs - monotonicClock.getAsLong());
    }

    public long getTimeNs() {
        return monotonicClock.getAsLong() + offsetNs.get();
    }

    /** Raises this clock to the earliest time at which a leader can have opened {@code epoch}. Logs outlive the clocks. */
    public void advanceToEpoch(long epoch) {
        long openingNs = LongMath.saturatedMultiply(epoch, EPOCH_DURATION.toNanos());
        advanceToTime(openingNs - TickSchedule.LONG.getEpochTick().period().toNanos());
    }

    /** Raises this clock to {@code peerTimeNs}, an earlier reading of a peer's clock. */
    public void advanceToTime(long peerTimeNs) {
        if (peerTimeNs > getTimeNs() && peerTimeNs <= MAX_ADOPTED_TIME_NS) {
            offsetNs.accumulateAndGet(peerTimeNs - monotonicClock.getAsLong(), Math::max);
        }
    }
}

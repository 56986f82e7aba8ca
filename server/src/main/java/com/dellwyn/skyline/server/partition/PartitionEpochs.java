package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.runtime.EpochClock;
import java.util.function.LongConsumer;

/**
 * Divides the log of one partition into epochs. The leader writes the open epoch into each entry, and closes it by the clock,
 * without a write. So the entries of an epoch follow from the log alone, and a closing only promises that no more will come.
 * A later leader whose clock is behind can break that promise. Its entries then join the next epoch that closes.
 */
final class PartitionEpochs {
    /** A closing that is further behind the entries is from a leader with an earlier clock, and was not merely overtaken. */
    private static final int MAX_OVERTAKEN_EPOCHS = 20;

    private final EpochClock clock;
    private final LongConsumer closingListener;
    private volatile long openEpoch;
    private volatile long closedEpoch;

    /** The epoch of the last applied entry. */
    private long appliedEpoch;

    /** {@code closingListener} gets epochs that never fall, each between its last entry and the first of a later one. */
    PartitionEpochs(EpochClock clock, LongConsumer closingListener) {
        this.clock = clock;
        this.closingListener = closingListener;
    }

    /** Returns the epoch for a proposal. Thread-safe. */
    long getOpenEpoch() {
        return Math.max(openEpoch, closedEpoch + 1);
    }

    /** Thread-safe. */
    void openEpoch(long epoch) {
        openEpoch = epoch;
    }

    /** Must precede the application of an entry of {@code epoch}, which shows that all earlier epochs are closed. */
    void onEntry(long epoch) {
        if (epoch > appliedEpoch) {
            announceClosing(appliedEpoch);
            appliedEpoch = epoch;
            clock.advanceToEpoch(epoch);
        }
    }

    void onEpochClosed(long epoch) {
        clock.advanceToEpoch(epoch);
        long newestEpoch = Math.max(appliedEpoch, closedEpoch);
        if (epoch < newestEpoch - MAX_OVERTAKEN_EPOCHS) {
            closedEpoch = newestEpoch;
            closingListener.accept(newestEpoch);
        } else if (epoch >= appliedEpoch) {
            announceClosing(appliedEpoch);
            announceClosing(epoch);
        }
    }

    private void announceClosing(long epoch) {
        if (epoch > closedEpoch) {
            closedEpoch = epoch;
            closingListener.accept(epoch);
        }
    }
}

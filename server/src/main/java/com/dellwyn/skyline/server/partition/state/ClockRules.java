package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.ClockStatus;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.CommandOrBuilder;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.google.common.primitives.Longs;
import java.time.Duration;

/** What the clock of a log entry may decide. See docs/dev/clocks.md. */
public final class ClockRules {
    /** Two clocks agree if they differ by at most this. */
    public static final long TOLERANCE_MS = 1_000;

    /** How far a confirmed clock can be from the real time, and from another leader's, on links with a short round trip. */
    public static final long MAX_CLOCK_ERROR_MS = 2 * TOLERANCE_MS;

    /** How far a client's time may be ahead of the partition's clock. */
    public static final long MAX_CLOCK_LEAD_MS = Duration.ofMinutes(5).toMillis();

    private ClockRules() {}

    /** Returns APPLIED if the clock of {@code command} allows {@code update}, and otherwise TIME_AHEAD or CLOCK_UNCONFIRMED. */
    static Outcome admitUpdate(FieldUpdate update, Command command) {
        if (update.hasRestored()) {
            // A backup may hold any time, but the age of its positions needs the clock.
            return isUnconfirmed(command) ? Outcome.CLOCK_UNCONFIRMED : Outcome.APPLIED;
        }
        boolean isAhead = getNewestTimeMs(update) > command.getTimeMs() + MAX_CLOCK_LEAD_MS;
        if (isUnconfirmed(command)) {
            return isAhead || !update.hasTimeMs() ? Outcome.CLOCK_UNCONFIRMED : Outcome.APPLIED;
        }
        return isAhead && command.getClockStatus() == ClockStatus.CLOCK_STATUS_CONFIRMED
                ? Outcome.TIME_AHEAD
                : Outcome.APPLIED;
    }

    /** Returns 0 for an update without a time. */
    public static long getNewestTimeMs(FieldUpdate update) {
        return update.hasTimes()
                ? Math.max(update.getTimeMs(), Longs.max(UpdateRules.getAllTimesMs(update)))
                : update.getTimeMs();
    }

    /** Returns whether the {@code time_ms} of {@code command} is only a lower bound of the real time. */
    public static boolean isUnconfirmed(CommandOrBuilder command) {
        return command.getClockStatus() == ClockStatus.CLOCK_STATUS_UNCONFIRMED;
    }
}

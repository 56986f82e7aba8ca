package com.dellwyn.skyline.server.partition.migration;

import com.dellwyn.skyline.server.partition.state.Writers;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.SendTimeState;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.dellwyn.skyline.server.proto.partition.WriterState;

/**
 * Makes the refusal of old attempts independent of the clock, in formats 5 and 6, so that a retry survives a step of it.
 *
 * <p>Invariant: a tombstone's retention after a partition has executed or adopted an update, the watermark of its {@link
 * Writers} is at least that {@code first_sent_at_ms}. A directory's grants carry the watermark to the truck's next owner.
 */
final class SendTimes {
    private static final long PERIOD_MS = ExpiredRemovals.TOMBSTONE_RETENTION_MS / 2;

    private final Writers writers;
    private final SendTimeState.Builder state = SendTimeState.newBuilder();

    SendTimes(Writers writers) {
        this.writers = writers;
    }

    /** Call it before {@code command} takes effect. {@code previousAgeMs} is 0 if no earlier entry can have had an update. */
    void recordCommand(Command command, long previousAgeMs, long ageMs) {
        if (command.getFormatVersion() <= FormatFour.VERSION) {
            return;
        }
        if (!state.hasHighestClockMs() && previousAgeMs > 0) {
            // The earlier formats relied on the clock.
            writers.raiseWatermark(command.getTimeMs() - PERIOD_MS);
            state.setPreviousPeriodSentAtMs(command.getTimeMs());
        } else if (ageMs / PERIOD_MS > previousAgeMs / PERIOD_MS) {
            writers.raiseWatermark(state.getPreviousPeriodSentAtMs());
            if (ageMs / PERIOD_MS > previousAgeMs / PERIOD_MS + 1) {
                writers.raiseWatermark(state.getNewestSentAtMs());
            }
            state.setPreviousPeriodSentAtMs(state.getNewestSentAtMs());
        }
        state.setHighestClockMs(Math.max(state.getHighestClockMs(), command.getTimeMs()));
        for (WriterState writer : command.getAdopt().getWritersList()) {
            recordSendTime(writer.getNewestSentAtMs());
        }
    }

    /** Records the attempt, and returns whether its send time is accepted. An attempt without one always is. */
    boolean admitSendTime(UpdateId id, Command command) {
        long sentAtMs = id.getFirstSentAtMs();
        long clockMs = command.getTimeMs();
        if (command.getFormatVersion() > FormatFour.VERSION) {
            // The closest time that the partition's clock may have shown.
            clockMs = Math.min(Math.max(0, sentAtMs), state.getHighestClockMs());
            if (sentAtMs <= writers.getAcceptedSendTimeMs(clockMs) + PERIOD_MS) {
                recordSendTime(sentAtMs);
            }
        }
        return !id.hasFirstSentAtMs() || (sentAtMs > clockMs - PERIOD_MS && writers.acceptsSendTime(sentAtMs, clockMs));
    }

    long getHighestClockMs() {
        return state.getHighestClockMs();
    }

    void saveTo(SnapshotHeader.Builder header) {
        if (state.hasHighestClockMs()) {
            header.setSendTimes(state.build());
        }
    }

    void restoreFrom(SnapshotHeader header) {
        state.mergeFrom(header.getSendTimes());
    }

    private void recordSendTime(long sentAtMs) {
        state.setNewestSentAtMs(Math.max(state.getNewestSentAtMs(), sentAtMs));
    }
}

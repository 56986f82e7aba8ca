package com.dellwyn.skyline.server.partition.state;

import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.SendTimeState;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.dellwyn.skyline.server.proto.partition.WriterState;

/**
 * Makes the refusal of old attempts independent of the clock, from format 5 on, so that a retry survives a step of it.
 *
 * <p>Invariant: a tombstone's retention after a partition has executed or adopted an update, the watermark of its {@link
 * Writers} is at least that {@code first_sent_at_ms}. A directory's grants carry the watermark to the truck's next owner.
 */
final class SendTimes {
    private static final long PERIOD_MS = Directory.TOMBSTONE_RETENTION_MS / 2;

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

    /**
     * Records the attempt, and returns the clock with which {@link Writers} compares its send time: the closest time that the
     * partition's clock may have shown. A client's own wrong time stays refused, because it would raise the watermark.
     */
    long admitSendTime(UpdateId id, Command command) {
        if (command.getFormatVersion() <= FormatFour.VERSION) {
            return command.getTimeMs();
        }
        long clockMs = Math.min(Math.max(0, id.getFirstSentAtMs()), state.getHighestClockMs());
        if (id.getFirstSentAtMs() <= writers.getAcceptedSendTimeMs(clockMs) + PERIOD_MS) {
            recordSendTime(id.getFirstSentAtMs());
        }
        return clockMs;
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

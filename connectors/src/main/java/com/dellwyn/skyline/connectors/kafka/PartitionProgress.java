package com.dellwyn.skyline.connectors.kafka;

import java.util.ArrayDeque;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offset of one topic partition that may be committed.
 *
 * <p>Invariant: a task that starts at that offset assigns every unfinished or future record the same time as this one. So the offset
 * is that of a record that raised the {@link RecordClock}'s watermark, and is not after the origin of an open or unfinished record. No idle time releases an offset, because the next record can have any timestamp.
 */
final class PartitionProgress {
    /** The cluster refuses times that are further ahead. */
    private static final long MAX_FUTURE_MS = 300_000;

    /** A record whose offset cannot be committed yet. */
    final class Entry {
        private Segment segment = segments.getLast();
        private final @Nullable Long timestampMs;
        private final boolean isInFuture;

        private Entry(@Nullable Long timestampMs, boolean isInFuture) {
            this.timestampMs = timestampMs;
            this.isInFuture = isInFuture;
            segment.referenceCount++;
        }

        /** Returns the record's {@code observed_at_ms}. Call it before the next record is added. */
        long assignTimeMs(String truckId) {
            if (timestampMs == null) {
                throw new DataException("the record has neither observed_at_ms nor a timestamp");
            }
            if (isInFuture) {
                throw new DataException(
                        "the record has no observed_at_ms, and its timestamp %d is over %d ms ahead of the worker's clock"
                                .formatted(timestampMs, MAX_FUTURE_MS));
            }
            RecordClock.Assignment assignment = clock.assignTime(truckId, timestampMs, segment);
            segment.referenceCount--;
            segment = assignment.origin();
            segment.referenceCount++;
            return assignment.timeMs();
        }

        /** Call it once, when the record is acknowledged or reported as bad. */
        void markFinished() {
            segment.referenceCount--;
        }
    }

    private final RecordClock clock = new RecordClock();
    private final ArrayDeque<Segment> segments = new ArrayDeque<>();
    private long lastOffset = -1;

    boolean hasReceived(long offset) {
        return offset <= lastOffset;
    }

    /** Every record can raise the watermark, also if it has its own time or is invalid. {@code nowMs} is a Unix time. */
    Entry addRecord(long offset, @Nullable Long timestampMs, long nowMs) {
        lastOffset = offset;
        boolean isInFuture = timestampMs != null && timestampMs > nowMs + MAX_FUTURE_MS;
        boolean raisesWatermark = timestampMs != null && !isInFuture && clock.advanceWatermark(timestampMs);
        if (raisesWatermark || !clock.hasWatermark()) {
            segments.add(new Segment(offset));
            removeSettledSegments();
        }
        return new Entry(timestampMs, isInFuture);
    }

    /** Returns the first offset that a new task must read again. At least one record must have been added. */
    long findRestartOffset() {
        removeSettledSegments();
        return segments.element().firstOffset;
    }

    private void removeSettledSegments() {
        while (segments.size() > 1 && segments.element().referenceCount == 0) {
            segments.remove();
        }
    }
}

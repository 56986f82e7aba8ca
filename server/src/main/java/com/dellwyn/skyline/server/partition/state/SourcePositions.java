package com.dellwyn.skyline.server.partition.state;

import static com.dellwyn.skyline.server.partition.state.Rows.NEVER_MS;
import static com.google.common.base.Preconditions.checkArgument;

import com.dellwyn.skyline.api.SourcePosition;
import com.dellwyn.skyline.api.StoredPosition;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.UpdateTimes;
import java.util.ArrayList;
import java.util.List;

/**
 * Orders the updates of a log, such as a Kafka partition, by their positions in it. For each such <i>source</i>, a row stores the
 * last position, and which of its times that source has written at which positions.
 *
 * <p>An update gets times just above those of lower positions. Against the others it keeps its own time, so a repeated one changes
 * nothing. If one below the last position does change the row, its log has started again, and its position becomes the last.
 *
 * <p>A gateway forwards a position only in cluster version 8, so the rules need not check the entry's format.
 */
public final class SourcePositions {
    /** A further source replaces the one that has been idle for longest. */
    private static final int MAX_SOURCE_COUNT = 4;

    // Indices of Rows.getAllTimesMs, which are also the bits of a time_mask.
    private static final int REMOVAL_INDEX = Field.FIXED.size() + 1;
    private static final int TIME_COUNT = Field.ALL.size() + 2;

    private static final StoredPosition UNKNOWN_SOURCE =
            StoredPosition.newBuilder().setPosition(-1).build();

    private SourcePositions() {}

    /** Returns {@code update} with the lowest times at which it supersedes the earlier updates of its source. */
    static FieldUpdate raiseTimes(byte[] row, FieldUpdate update) {
        if (!update.getSourcePosition().getOrderedByPosition() || update.hasTimes()) {
            return update;
        }
        StoredPosition stored = findPosition(RowExtensions.listPositions(row), update.getSourcePosition());
        if (stored.getTimeMask() == 0) {
            return update;
        }
        long[] rowTimesMs = Rows.getAllTimesMs(row);
        long[] sourceTimesMs = new long[TIME_COUNT];
        long newestMs = NEVER_MS;
        for (int index = 0; index < TIME_COUNT; index++) {
            boolean isEarlier = (stored.getTimeMask() & 1 << index) != 0
                    && getWritePosition(stored, index)
                            < update.getSourcePosition().getPosition();
            sourceTimesMs[index] = isEarlier ? getTimeMs(rowTimesMs, index) : NEVER_MS;
            newestMs = Math.max(newestMs, sourceTimesMs[index]);
        }
        if (update.getTimeMs() > newestMs) {
            return update;
        }
        if (update.getRemove()) {
            return update.toBuilder().setTimeMs(newestMs).build();
        }
        long minTimeMs = Math.max(update.getTimeMs(), sourceTimesMs[REMOVAL_INDEX] + 1);
        long fullUpdateMs = Long.MAX_VALUE;
        UpdateTimes.Builder times = UpdateTimes.newBuilder().setRemovalMs(NEVER_MS);
        for (Field field : Field.ALL) {
            long timeMs = Math.max(minTimeMs, sourceTimesMs[Rows.getArrangedIndex(field)] + 1);
            times.addFieldMs(timeMs);
            fullUpdateMs = field.isIn(Field.REQUIRED_MASK) ? Math.min(fullUpdateMs, timeMs) : fullUpdateMs;
        }
        return update.toBuilder().setTimes(times.setFullUpdateMs(fullUpdateMs)).build();
    }

    /** Returns {@code next}, the row after the result of {@link #raiseTimes}, with its positions brought up to date. */
    static byte[] recordUpdate(byte[] row, byte[] next, FieldUpdate update, long sentTimeMs) {
        List<StoredPosition> positions = RowExtensions.listPositions(row);
        SourcePosition position = update.getSourcePosition();
        StoredPosition stored = findPosition(positions, position);
        if (update.hasSourcePosition()
                ? next == row && position.getPosition() <= stored.getPosition()
                : next == row || positions.isEmpty()) {
            return next;
        }
        long[] timesMs = Rows.getAllTimesMs(next);
        int unchangedMask = findEqualTimes(timesMs, Rows.getAllTimesMs(row));
        List<StoredPosition> nextPositions = new ArrayList<>();
        if (update.hasSourcePosition()) {
            long[] updateTimesMs = UpdateRules.getAllTimesMs(update);
            int writtenMask = findEqualTimes(timesMs, updateTimesMs);
            long risingTimeMs = stored.getRisingTimeMs();
            if (position.getOrderedByPosition()) {
                // The sink of 0.7.0 stored the record at this time, and its successor delivers the record again.
                risingTimeMs = Math.clamp(risingTimeMs + 1, sentTimeMs, Rows.MAX_TIME_MS);
                for (int index = 0; index < updateTimesMs.length; index++) {
                    updateTimesMs[index] = updateTimesMs[index] == NEVER_MS ? NEVER_MS : risingTimeMs;
                }
                writtenMask |= findEqualTimes(timesMs, updateTimesMs);
            }
            int keptMask = stored.getTimeMask() & unchangedMask & ~writtenMask;
            nextPositions.add(StoredPosition.newBuilder()
                    .setSource(position.getSource())
                    .setPosition(position.getPosition())
                    .setTimeMask(keptMask | writtenMask)
                    .addAllPositionDistances(computeDistances(stored, keptMask, position.getPosition()))
                    .setRisingTimeMs(risingTimeMs)
                    .build());
        }
        for (StoredPosition other : positions) {
            if (nextPositions.size() < MAX_SOURCE_COUNT
                    && !(update.hasSourcePosition() && other.getSource() == position.getSource())) {
                nextPositions.add(other.toBuilder()
                        .setTimeMask(other.getTimeMask() & unchangedMask)
                        .build());
            }
        }
        return nextPositions.equals(positions) ? next : RowExtensions.replacePositions(next, nextPositions);
    }

    /** Throws IllegalArgumentException if a row cannot store {@code positions}. */
    public static void checkPositions(List<StoredPosition> positions) {
        Formats.checkRange("source_positions count", positions.size(), 0, MAX_SOURCE_COUNT);
        for (StoredPosition position : positions) {
            checkArgument(position.getUnknownFields().isEmpty(), "source_positions has unknown fields");
            Formats.checkRange("source_positions.position", position.getPosition(), 0, Long.MAX_VALUE);
            Formats.checkRange("source_positions.time_mask", position.getTimeMask(), 0, (1 << TIME_COUNT) - 1);
            Formats.checkRange("source_positions.rising_time_ms", position.getRisingTimeMs(), 0, Rows.MAX_TIME_MS);
            Formats.checkRange(
                    "source_positions.position_distances count", position.getPositionDistancesCount(), 0, TIME_COUNT);
            for (int distance : position.getPositionDistancesList()) {
                Formats.checkRange("source_positions.position_distances", distance, 0, position.getPosition());
            }
        }
    }

    /** Returns the position at which the source has written the time with {@code index}. */
    private static long getWritePosition(StoredPosition stored, int index) {
        return stored.getPosition()
                - (index < stored.getPositionDistancesCount() ? stored.getPositionDistances(index) : 0);
    }

    /** A time from above {@code position} counts as written there, so that a log that has started again supersedes it. */
    private static List<Integer> computeDistances(StoredPosition stored, int keptMask, long position) {
        List<Integer> distances = new ArrayList<>();
        for (int index = 0; keptMask >> index != 0; index++) {
            long distance = (keptMask & 1 << index) == 0 ? 0 : position - getWritePosition(stored, index);
            distances.add(Math.clamp(distance, 0, Integer.MAX_VALUE));
        }
        return distances;
    }

    private static StoredPosition findPosition(List<StoredPosition> positions, SourcePosition position) {
        for (StoredPosition stored : positions) {
            if (stored.getSource() == position.getSource()) {
                return stored;
            }
        }
        return UNKNOWN_SOURCE;
    }

    /** Returns the mask of the indices at which both arrays have the same time, other than never. */
    private static int findEqualTimes(long[] timesMs, long[] otherTimesMs) {
        int mask = 0;
        for (int index = 0; index < timesMs.length; index++) {
            mask |= timesMs[index] != NEVER_MS && timesMs[index] == getTimeMs(otherTimesMs, index) ? 1 << index : 0;
        }
        return mask;
    }

    /** An array without labels lacks their times. */
    private static long getTimeMs(long[] timesMs, int index) {
        return index < timesMs.length ? timesMs[index] : NEVER_MS;
    }
}

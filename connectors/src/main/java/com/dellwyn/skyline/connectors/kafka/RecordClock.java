package com.dellwyn.skyline.connectors.kafka;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;

/**
 * Assigns {@code observed_at_ms} to the records of one topic partition that have none. The times depend only on the records, so a
 * record that is delivered again changes nothing.
 *
 * <p>Invariant: a record gets a higher time than each earlier record of its truck whose timestamp is not higher. The cluster keeps
 * the stored value at a tie, so it would otherwise drop the record. Two rules ensure that:
 *
 * <ul>
 *   <li>A record gets at least 1 ms more than each such <i>open</i> record. If it is at most {@link #MAX_DISORDER_MS} behind the
 *       <i>watermark</i>, the highest timestamp so far, it also gets more than those with higher timestamps.
 *   <li>A record that is further behind gains 1 ms per {@link #LATENESS_DIVISOR} ms of the excess. A record closes once the gain of
 *       its timestamp exceeds its own, so it need not be remembered.
 * </ul>
 */
final class RecordClock {
    private static final long MAX_DISORDER_MS = 2_000;

    /** A lower value distorts the times of late records more, and a higher one keeps records open and offsets uncommitted for longer. */
    private static final long LATENESS_DIVISOR = 100;

    /** The watermark also rises by 1 ms per this many records, so that records close during a backlog of older ones. */
    private static final int RECORDS_PER_WATERMARK_MS = 256;

    /** A clock that starts at {@code origin}, or before it, assigns the record the same time. */
    record Assignment(String truckId, long timestampMs, long timeMs, Segment origin) {
        private long getClosingWatermarkMs() {
            return timestampMs + MAX_DISORDER_MS + (timeMs + 1 - timestampMs) * LATENESS_DIVISOR;
        }
    }

    /** Each holds a reference to its origin. */
    private final PriorityQueue<Assignment> openAssignments =
            new PriorityQueue<>(Comparator.comparingLong(Assignment::getClosingWatermarkMs));

    /** Each truck's open assignments by timestamp, without those whose time a lower timestamp has reached. So the times rise too. */
    private final Map<String, NavigableMap<Long, Assignment>> assignmentsByTruckId = new HashMap<>();

    private long watermarkMs = Long.MIN_VALUE;
    private int recordsAtWatermarkCount;

    boolean hasWatermark() {
        return watermarkMs != Long.MIN_VALUE;
    }

    /** Returns whether {@code timestampMs} is the new watermark. A clock that starts at such a record has the same watermarks. */
    boolean advanceWatermark(long timestampMs) {
        boolean isHighest = timestampMs > watermarkMs;
        if (isHighest || ++recordsAtWatermarkCount == RECORDS_PER_WATERMARK_MS) {
            watermarkMs = Math.max(timestampMs, watermarkMs + 1);
            recordsAtWatermarkCount = 0;
            closeAssignments();
        }
        return isHighest;
    }

    /** The watermark must include {@code timestampMs}. {@code segment} is the record's own. */
    Assignment assignTime(String truckId, long timestampMs, Segment segment) {
        long excessMs = Math.max(0, watermarkMs - timestampMs - MAX_DISORDER_MS);
        long timeMs = timestampMs + excessMs / LATENESS_DIVISOR;
        NavigableMap<Long, Assignment> assignments =
                assignmentsByTruckId.computeIfAbsent(truckId, unused -> new TreeMap<>());
        Map.Entry<Long, Assignment> previous =
                excessMs == 0 ? assignments.lastEntry() : assignments.floorEntry(timestampMs);
        Assignment assignment = previous == null || previous.getValue().timeMs < timeMs
                ? new Assignment(truckId, timestampMs, timeMs, segment)
                : new Assignment(truckId, timestampMs, previous.getValue().timeMs + 1, previous.getValue().origin);
        Iterator<Assignment> higherAssignments =
                assignments.tailMap(timestampMs).values().iterator();
        while (higherAssignments.hasNext() && higherAssignments.next().timeMs <= assignment.timeMs) {
            higherAssignments.remove();
        }
        assignments.put(timestampMs, assignment);
        openAssignments.add(assignment);
        assignment.origin.referenceCount++;
        return assignment;
    }

    private void closeAssignments() {
        while (!openAssignments.isEmpty() && openAssignments.element().getClosingWatermarkMs() <= watermarkMs) {
            Assignment assignment = openAssignments.remove();
            assignment.origin.referenceCount--;
            assignmentsByTruckId.computeIfPresent(assignment.truckId, (truckId, assignments) -> {
                assignments.remove(assignment.timestampMs, assignment);
                return assignments.isEmpty() ? null : assignments;
            });
        }
    }
}

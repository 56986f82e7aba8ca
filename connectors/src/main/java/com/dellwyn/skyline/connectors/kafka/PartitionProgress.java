package com.dellwyn.skyline.connectors.kafka;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Assigns times to the records of one topic partition that have none, and finds the offset that may be committed.
 *
 * <p>A record's time is its timestamp, so a record that is delivered again changes nothing. A record whose timestamp
 * equals the time of an earlier record of its truck, or is just below it, would lose to that one. It joins that record's <i>run</i>
 * instead, in which each record gets 1 ms more than the last.
 *
 * <p>Invariant: no commit separates an unacknowledged record from the start of its run, so that a new task assigns it the same time.
 * Later records can still join a run, so its offsets are also withheld until another timestamp closes it. No idle time does.
 */
final class PartitionProgress {
    /** For how long a run stays open, both since the arrival of its last record and by the timestamps of later ones. */
    private static final long OPEN_RUN_MS = 2_000;

    private static final class Run {
        final String truckId;
        final long firstTimeMs;
        long lastTimeMs;
        long arrivalMs;
        int pendingCount;
        boolean closed;

        Run(String truckId, long timestampMs) {
            this.truckId = truckId;
            firstTimeMs = timestampMs;
            lastTimeMs = timestampMs - 1;
        }

        boolean isSettled() {
            return pendingCount == 0 && closed;
        }
    }

    /** A record whose offset cannot be committed yet. */
    static final class Entry {
        private final long offset;
        private @Nullable Run run;
        private boolean finished;

        private Entry(long offset) {
            this.offset = offset;
        }

        /** Call it once, when the record is acknowledged or reported as bad. */
        void markFinished() {
            finished = true;
            if (run != null) {
                run.pendingCount--;
            }
        }
    }

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();

    /** In the order of their last records. */
    private final Set<Run> openRuns = new LinkedHashSet<>();

    /** Each truck's open runs, by their first times. */
    private final Map<String, NavigableMap<Long, Run>> runsByTruckId = new HashMap<>();

    private long lastOffset = -1;
    private long lastTimestampMs;

    boolean hasReceived(long offset) {
        return offset <= lastOffset;
    }

    /** The timestamp of every record can close runs, also if the record has its own time or is invalid. */
    Entry addRecord(long offset, @Nullable Long timestampMs) {
        var entry = new Entry(offset);
        entries.add(entry);
        lastOffset = offset;
        if (timestampMs != null) {
            lastTimestampMs = timestampMs;
        }
        return entry;
    }

    /** Returns the {@code observed_at_ms} of the last added record. {@code nowMs} is a monotonic time. */
    long assignTimeMs(String truckId, long timestampMs, long nowMs) {
        NavigableMap<Long, Run> runs = runsByTruckId.computeIfAbsent(truckId, unused -> new TreeMap<>());
        Map.Entry<Long, Run> latest = runs.floorEntry(timestampMs + OPEN_RUN_MS);
        Run run = latest == null || timestampMs > latest.getValue().lastTimeMs
                ? new Run(truckId, timestampMs)
                : latest.getValue();
        runs.put(run.firstTimeMs, run);
        openRuns.remove(run);
        openRuns.add(run);
        run.arrivalMs = nowMs;
        run.pendingCount++;
        entries.getLast().run = run;
        return ++run.lastTimeMs;
    }

    /** Returns the first offset that a new task must read again, if there is one. */
    OptionalLong findFirstUnsettledOffset(long nowMs) {
        closeRuns(nowMs);
        for (Entry entry = entries.peek(); entry != null; entry = entries.peek()) {
            if (!entry.finished || (entry.run != null && !entry.run.isSettled())) {
                return OptionalLong.of(entry.offset);
            }
            entries.remove();
        }
        return OptionalLong.empty();
    }

    private void closeRuns(long nowMs) {
        for (Iterator<Run> runs = openRuns.iterator(); runs.hasNext(); ) {
            Run run = runs.next();
            long distanceMs = Math.max(lastTimestampMs - run.lastTimeMs, run.firstTimeMs - lastTimestampMs);
            if (nowMs - run.arrivalMs <= OPEN_RUN_MS || distanceMs <= OPEN_RUN_MS) {
                return;
            }
            run.closed = true;
            runs.remove();
            runsByTruckId.computeIfPresent(run.truckId, (truckId, truckRuns) -> {
                truckRuns.remove(run.firstTimeMs);
                return truckRuns.isEmpty() ? null : truckRuns;
            });
        }
    }
}

package com.dellwyn.skyline.connectors.kafka;

import java.util.Comparator;
import java.util.HashMap;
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
 *   <li>A record whose time would be at most {@link #MAX_DISORDER_MS} below an open {@link Run} of its truck, or within it, joins
 *       that run, and gets 1 ms more than its last record.
 *   <li>A record that is further behind the <i>watermark</i>, the highest timestamp so far, gains 1 ms per {@link #LATENESS_DIVISOR}
 *       ms of the excess. A run closes once that gain exceeds all that its records have gained, so it need not be remembered.
 * </ul>
 */
final class RecordClock {
    private static final long MAX_DISORDER_MS = 2_000;

    /** A lower value distorts the times of late records more, and a higher one keeps runs open and offsets uncommitted for longer. */
    private static final long LATENESS_DIVISOR = 100;

    /** The watermark also rises by 1 ms per this many records, so that runs close during a backlog of older records. */
    private static final int RECORDS_PER_WATERMARK_MS = 256;

    /** Records of one truck with consecutive times. */
    static final class Run {
        private final String truckId;
        private final long firstTimeMs;
        private final Runnable onSettled;
        private long lastTimeMs;
        private long closingWatermarkMs = Long.MIN_VALUE;

        /** The unfinished records, and 1 while the run is open. */
        private int referenceCount = 1;

        private Run(String truckId, long firstTimeMs, Runnable onSettled) {
            this.truckId = truckId;
            this.firstTimeMs = firstTimeMs;
            this.onSettled = onSettled;
            lastTimeMs = firstTimeMs - 1;
        }

        long getLastTimeMs() {
            return lastTimeMs;
        }

        /** Call it once for each record of the run, when it is finished. */
        void release() {
            if (--referenceCount == 0) {
                onSettled.run();
            }
        }
    }

    /** Lets a new run delay the commit. */
    interface CommitGuard {
        /** Keeps the last added record uncommitted until the result is called. */
        Runnable acquire();
    }

    /** A run's closing watermark may have risen since it was queued. */
    private record Closing(long watermarkMs, Run run) {}

    private final PriorityQueue<Closing> closings = new PriorityQueue<>(Comparator.comparingLong(Closing::watermarkMs));

    /** Each truck's open runs, by their first times. */
    private final Map<String, NavigableMap<Long, Run>> runsByTruckId = new HashMap<>();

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
            closeRuns();
        }
        return isHighest;
    }

    /** Adds a record to a run, whose last time is then the record's. The watermark must include {@code timestampMs}. */
    Run addToRun(String truckId, long timestampMs, CommitGuard guard) {
        long timeMs = timestampMs + Math.max(0, watermarkMs - timestampMs - MAX_DISORDER_MS) / LATENESS_DIVISOR;
        NavigableMap<Long, Run> runs = runsByTruckId.computeIfAbsent(truckId, unused -> new TreeMap<>());
        Map.Entry<Long, Run> latest = runs.floorEntry(timeMs + MAX_DISORDER_MS);
        boolean isNew = latest == null || timeMs > latest.getValue().lastTimeMs;
        Run run = latest == null || isNew ? new Run(truckId, timeMs, guard.acquire()) : latest.getValue();
        // Runs must not overlap.
        for (Run next = runs.get(run.lastTimeMs + 1); next != null; next = runs.get(run.lastTimeMs + 1)) {
            run = next;
        }
        run.referenceCount++;
        run.lastTimeMs++;
        run.closingWatermarkMs = Math.max(
                run.closingWatermarkMs,
                timestampMs + MAX_DISORDER_MS + (run.lastTimeMs + 1 - timestampMs) * LATENESS_DIVISOR);
        if (isNew) {
            runs.put(timeMs, run);
            closings.add(new Closing(run.closingWatermarkMs, run));
        }
        return run;
    }

    private void closeRuns() {
        while (!closings.isEmpty() && closings.element().watermarkMs <= watermarkMs) {
            Run run = closings.remove().run;
            if (run.closingWatermarkMs > watermarkMs) {
                closings.add(new Closing(run.closingWatermarkMs, run));
                continue;
            }
            runsByTruckId.computeIfPresent(run.truckId, (truckId, runs) -> {
                runs.remove(run.firstTimeMs);
                return runs.isEmpty() ? null : runs;
            });
            run.release();
        }
    }
}

package com.dellwyn.skyline.bench.replication;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Appends to the groups that this node leads, open-loop. Latency counts from the scheduled time. */
final class EntryLoad {
    private static final int UPDATE_BYTES = 110;
    private static final long MAX_LOOKAHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private record ScheduledEntry(long timeNanos, int group) {}

    private final ReplicatedLogs logs;
    private final LoadOptions options;
    private final Random random;
    private final Recorder latenciesMicros = new Recorder(3);
    private final AtomicLong acknowledgedCount = new AtomicLong();
    private final AtomicLong failedCount = new AtomicLong();
    /** The time of each group's first acknowledgement on this node. */
    private final Map<Integer, Long> firstAcknowledgementNanos = new ConcurrentHashMap<>();

    private volatile boolean paused;

    EntryLoad(ReplicatedLogs logs, LoadOptions options) {
        this.logs = logs;
        this.options = options;
        random = new Random(options.seed);
    }

    void run() {
        Queue<ScheduledEntry> schedule = new PriorityQueue<>(Comparator.comparingLong(ScheduledEntry::timeNanos));
        long startNanos = System.nanoTime();
        for (int group = 0; group < options.groupCount; group++) {
            schedule.add(new ScheduledEntry(startNanos + drawIntervalNanos(), group));
        }
        byte[] content = new byte[4 << 20];
        random.nextBytes(content);
        while (true) {
            ScheduledEntry next = schedule.remove();
            schedule.add(new ScheduledEntry(next.timeNanos() + drawIntervalNanos(), next.group()));
            boolean isSent = !paused && logs.isLeader(next.group());
            // Waking for each entry of another node's groups would add CPU time that no real node spends.
            if (isSent || next.timeNanos() - System.nanoTime() > MAX_LOOKAHEAD_NANOS) {
                LockSupport.parkNanos(next.timeNanos() - System.nanoTime());
            }
            if (isSent) {
                int offset = random.nextInt(content.length / 2);
                appendEntry(next, Arrays.copyOfRange(content, offset, offset + getEntryBytes(next.group())));
            }
        }
    }

    void setPaused(boolean paused) {
        this.paused = paused;
    }

    /** Returns the latencies since the previous call. */
    Histogram takeLatenciesMicros() {
        return latenciesMicros.getIntervalHistogram();
    }

    long getAcknowledgedCount() {
        return acknowledgedCount.get();
    }

    long getFailedCount() {
        return failedCount.get();
    }

    Map<Integer, Long> getFirstAcknowledgementNanos() {
        return firstAcknowledgementNanos;
    }

    private void appendEntry(ScheduledEntry scheduled, byte[] entry) {
        var unused = logs.append(scheduled.group(), entry).whenComplete((result, error) -> {
            long nowNanos = System.nanoTime();
            if (error == null) {
                latenciesMicros.recordValue(
                        Math.max(0, TimeUnit.NANOSECONDS.toMicros(nowNanos - scheduled.timeNanos())));
                acknowledgedCount.incrementAndGet();
                firstAcknowledgementNanos.putIfAbsent(scheduled.group(), nowNanos);
            } else {
                failedCount.incrementAndGet();
            }
        });
    }

    /** The groups' shares rise evenly from a quarter of the mean to seven quarters. */
    private int getEntryBytes(int group) {
        double share = (0.25 + 1.5 * (group + 0.5) / options.groupCount) / options.groupCount;
        return (int) (share * options.updatesPerSecond * options.batchIntervalMs / 1000 * UPDATE_BYTES);
    }

    private long drawIntervalNanos() {
        return (long) (TimeUnit.MILLISECONDS.toNanos(options.batchIntervalMs)
                * (options.unaligned ? random.nextDouble(0.5, 1.5) : 1));
    }
}

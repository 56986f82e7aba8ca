package com.dellwyn.skyline.bench.measure;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Measures the end-to-end delay of the updates that are scheduled in one window: the time from an update's scheduled
 * send until it is acknowledged and a query holds a cut that includes it. An update without an acknowledgement stays
 * outstanding for every query until {@link #stop}.
 *
 * <p>A query is late while it lacks an update that was scheduled over 2 s before. That time is counted from 2 s after
 * the window's start until 2 s after its end, which spans the deadlines of the window's updates. The percentiles come
 * from a sample of the updates; the maximum and the late time cover all pairs.
 *
 * <p>Thread-safe.
 */
public final class EndToEndTracker {
    public static final long LATE_NANOS = 2_000_000_000;

    /** An update between its scheduled time and its acknowledgement. Equal only to itself. */
    public static final class PendingUpdate {
        private final SendLog.Group group;
        private final long scheduledNanos;
        private final boolean isSampled;

        private PendingUpdate(SendLog.Group group, long scheduledNanos, boolean isSampled) {
            this.group = group;
            this.scheduledNanos = scheduledNanos;
            this.isSampled = isSampled;
        }
    }

    /** The result of a window. The histogram has the delays of the sampled pairs, in microseconds. */
    public record Result(Histogram histogram, long maxNanos, Lateness lateness) {}

    private final long startNanos;
    private final long endNanos;
    private final double sampleProbability;
    private final LongSupplier clock;
    private final SplittableRandom random = new SplittableRandom(1);
    private final SendLog sends;
    private final PairSampler pairs;
    private final Set<PendingUpdate> pendingSamples = new HashSet<>();
    private final Map<Integer, LongAdder> querySlots = new ConcurrentHashMap<>();
    private final Map<Integer, LongAdder> unacknowledgedSlots = new ConcurrentHashMap<>();
    private final List<QueryProgress> queries;
    /** A query that holds every cut from the start, so that only acknowledgements delay it. */
    private final QueryProgress writer = new QueryProgress(unacknowledgedSlots);

    private final LongAccumulator intervalMaxNanos = new LongAccumulator(Math::max, 0);
    private long maxNanos;
    private long stopNanos;
    private volatile boolean isStopped;

    /** The window is from {@code startNanos} to {@code endNanos}, which are values of {@code clock}. */
    public EndToEndTracker(
            long startNanos,
            long endNanos,
            int partitionCount,
            int queryCount,
            double sampleProbability,
            LongSupplier clock) {
        this.startNanos = startNanos;
        this.endNanos = endNanos;
        this.sampleProbability = sampleProbability;
        this.clock = clock;
        sends = new SendLog(partitionCount);
        pairs = new PairSampler(queryCount);
        queries = IntStream.range(0, queryCount)
                .mapToObj(_ -> new QueryProgress(querySlots))
                .toList();
        writer.cut = Cuts.createUnbounded();
    }

    /**
     * Registers an update of the window, once for all its attempts, in the order of the scheduled times. Updates that
     * were never sent may be registered between {@link #stop} and {@link #finish}.
     */
    public synchronized PendingUpdate onScheduled(long scheduledNanos) {
        var update = new PendingUpdate(
                sends.addUpdate(scheduledNanos), scheduledNanos, random.nextDouble() < sampleProbability);
        if (update.isSampled) {
            pendingSamples.add(update);
        }
        return update;
    }

    /** Called at most once for an update, and not for one that failed. */
    public synchronized void onAcknowledgement(PendingUpdate update, int partition, long sequence) {
        if (isStopped) {
            return;
        }
        long nowNanos = clock.getAsLong();
        sends.acknowledgeUpdate(update.group, partition, sequence, nowNanos);
        if (update.isSampled) {
            pendingSamples.remove(update);
            pairs.addSample(partition, sequence, update.scheduledNanos, nowNanos);
        }
    }

    /** Registers that a query holds {@code cut} from now on. The caller does not modify {@code cut} later. */
    public void onCut(int queryIndex, long[] cut) {
        onCut(queryIndex, cut, clock.getAsLong());
    }

    /** The same for a replay, in which acknowledgements after {@code nowNanos} may have been registered. */
    public void onCut(int queryIndex, long[] cut, long nowNanos) {
        QueryProgress query = queries.get(queryIndex);
        synchronized (query) {
            if (!isStopped) {
                query.recordHeldPrefixes();
                pairs.onCut(queryIndex, query.cut, cut, nowNanos);
                query.cut = cut;
                query.cutNanos = nowNanos;
            }
        }
    }

    /** Returns whether every registered update is acknowledged and held by every query. */
    public boolean hasCaughtUp() {
        return findOldestOutstandingNanos() == Long.MAX_VALUE;
    }

    /** Returns the maximum since the previous call, including the ages of the outstanding pairs. */
    public long takeIntervalMaxNanos() {
        long nowNanos = clock.getAsLong();
        long ageNanos = nowNanos - Math.min(nowNanos, findOldestOutstandingNanos());
        synchronized (this) {
            long nanos = Math.max(ageNanos, intervalMaxNanos.getThenReset());
            maxNanos = Math.max(maxNanos, nanos);
            return nanos;
        }
    }

    public LatencyRecorder getRecorder() {
        return pairs.getRecorder();
    }

    /** Ignores all later acknowledgements and cuts. */
    public synchronized void stop() {
        if (!isStopped) {
            stopNanos = clock.getAsLong();
            isStopped = true;
        }
    }

    /** Stops, and records the outstanding pairs with their age at the stop, a lower bound. Called once. */
    public synchronized Result finish() {
        stop();
        pendingSamples.forEach(update -> pairs.addSample(0, Long.MAX_VALUE, update.scheduledNanos, stopNanos));
        for (int queryIndex = 0; queryIndex < queries.size(); queryIndex++) {
            QueryProgress query = queries.get(queryIndex);
            synchronized (query) {
                query.close();
                pairs.closeQuery(queryIndex, query.cut, stopNanos);
            }
        }
        writer.close();
        return new Result(
                getRecorder().getTotal(),
                Math.max(maxNanos, intervalMaxNanos.get()),
                new Lateness(sumSlots(querySlots), sumSlots(unacknowledgedSlots)));
    }

    private long findOldestOutstandingNanos() {
        int minHeldCount = Integer.MAX_VALUE;
        for (QueryProgress query : queries) {
            synchronized (query) {
                query.recordHeldPrefixes();
                minHeldCount = Math.min(minHeldCount, query.heldCount);
            }
        }
        synchronized (this) {
            return sends.getScheduledNanos(minHeldCount);
        }
    }

    private static Map<Integer, Long> sumSlots(Map<Integer, LongAdder> slots) {
        Map<Integer, Long> sums = new TreeMap<>();
        slots.forEach((slot, nanos) -> sums.put(slot, nanos.sum()));
        return sums;
    }

    /** The prefixes of the send log that one query holds. Guarded by its own monitor. */
    private final class QueryProgress {
        private final Map<Integer, LongAdder> lateSlots;
        private long[] cut = {};
        private long cutNanos = Long.MIN_VALUE;
        private int heldCount;
        /** The late time before this has been counted. */
        private long countedUntilNanos = Long.MIN_VALUE;

        QueryProgress(Map<Integer, LongAdder> lateSlots) {
            this.lateSlots = lateSlots;
        }

        /** A prefix that the previous cut did not hold is held from this cut on, or from its later acknowledgement. */
        void recordHeldPrefixes() {
            for (int newCount = sends.countIncludedPrefixes(cut, heldCount); heldCount < newCount; heldCount++) {
                SendLog.Prefix prefix = sends.getPrefix(heldCount);
                recordDelay(prefix.scheduledNanos(), Math.max(prefix.ackNanos(), cutNanos));
            }
        }

        void close() {
            recordHeldPrefixes();
            long scheduledNanos = sends.getScheduledNanos(heldCount);
            if (scheduledNanos < stopNanos) {
                recordDelay(scheduledNanos, stopNanos);
            }
        }

        private void recordDelay(long scheduledNanos, long heldNanos) {
            intervalMaxNanos.accumulate(heldNanos - scheduledNanos);
            long fromNanos = Math.max(scheduledNanos + LATE_NANOS, countedUntilNanos);
            long toNanos = Math.min(heldNanos, endNanos + LATE_NANOS);
            while (fromNanos < toNanos) {
                long offsetNanos = fromNanos - LATE_NANOS - startNanos;
                long nanos = Math.min(toNanos - fromNanos, Lateness.SLOT_NANOS - offsetNanos % Lateness.SLOT_NANOS);
                lateSlots
                        .computeIfAbsent((int) (offsetNanos / Lateness.SLOT_NANOS), _ -> new LongAdder())
                        .add(nanos);
                fromNanos += nanos;
                countedUntilNanos = fromNanos;
            }
        }
    }
}

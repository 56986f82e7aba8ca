package com.dellwyn.skyline.bench.measure;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Measures freshness over (update, query) pairs: the time from the update's acknowledgement until the query holds a cut
 * that includes it, or 0 if it held one before.
 *
 * <p>The histogram covers a uniform random sample of the updates. The maximum is exact over all pairs: when a query's cut is replaced, its oldest pair is
 * the earliest acknowledgement that the replaced cut excludes, and only an acknowledgement that raises its partition's
 * highest sequence can be that one.
 *
 * <p>Thread-safe, except that the calls for one query must not overlap.
 */
public final class FreshnessTracker {
    private static final long CHECKPOINT_INTERVAL_NANOS = 50_000_000;
    private static final int MAX_CHECKPOINT_COUNT = 40;

    /** A cut that includes every acknowledgement before {@code nanos}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    private record Checkpoint(long nanos, long[] cut) {}

    private final LongSupplier clock;
    private final double sampleProbability;
    private final SplittableRandom random = new SplittableRandom(0);
    private final PairSampler pairs;
    /** Per partition, the acknowledgements that raised its highest sequence. */
    private final List<AckLog> advances = new CopyOnWriteArrayList<>();

    private long[] highestSequences;
    private final LongAccumulator intervalMaxNanos = new LongAccumulator(Math::max, 0);
    private long maxNanos;

    /** The newest first. */
    private volatile List<Checkpoint> checkpoints = List.of();

    public FreshnessTracker(int partitionCount, int queryCount, double sampleProbability, LongSupplier clock) {
        this.clock = clock;
        this.sampleProbability = sampleProbability;
        highestSequences = new long[partitionCount];
        pairs = new PairSampler(queryCount);
    }

    public synchronized void onAcknowledgement(int partition, long sequence) {
        long nowNanos = clock.getAsLong();
        if (checkpoints.isEmpty() || nowNanos - checkpoints.getFirst().nanos() >= CHECKPOINT_INTERVAL_NANOS) {
            checkpoints = Stream.concat(
                            Stream.of(new Checkpoint(nowNanos, highestSequences.clone())), checkpoints.stream())
                    .limit(MAX_CHECKPOINT_COUNT)
                    .toList();
        }
        if (!Cuts.includesSequence(highestSequences, partition, sequence)) {
            highestSequences = Cuts.raiseSequence(highestSequences, partition, sequence);
            while (advances.size() <= partition) {
                advances.add(new AckLog());
            }
            advances.get(partition).append(partition, sequence, nowNanos);
        }
        if (random.nextDouble() < sampleProbability) {
            pairs.addSample(partition, sequence, nowNanos, nowNanos);
        }
    }

    /** Records the pairs that end because a query's cut changes from {@code previousCut} to {@code cut} now. */
    public void onCut(int queryIndex, long[] previousCut, long[] cut) {
        long nowNanos = clock.getAsLong();
        observeCut(previousCut, nowNanos);
        pairs.onCut(queryIndex, previousCut, cut, nowNanos);
    }

    /** Includes the age of the oldest outstanding pair of a query that holds {@code cut} in the maximum. */
    public void observeCut(long[] cut) {
        observeCut(cut, clock.getAsLong());
    }

    private void observeCut(long[] cut, long nowNanos) {
        if (mayExceedIntervalMax(cut, nowNanos)) {
            intervalMaxNanos.accumulate(computeAgeNanos(cut, nowNanos));
        }
    }

    private long computeAgeNanos(long[] cut, long nowNanos) {
        long firstExcludedNanos = nowNanos;
        for (AckLog log : advances) {
            firstExcludedNanos = Math.min(firstExcludedNanos, log.findFirstExcludedNanos(cut));
        }
        return nowNanos - firstExcludedNanos;
    }

    /** Spares most cuts the search per partition: one that includes a recent checkpoint cannot raise the maximum. */
    private boolean mayExceedIntervalMax(long[] cut, long nowNanos) {
        long maxAgeNanos = intervalMaxNanos.get();
        Checkpoint oldest = null;
        for (Checkpoint checkpoint : checkpoints) {
            if (nowNanos - checkpoint.nanos() > maxAgeNanos) {
                break;
            }
            oldest = checkpoint;
        }
        return oldest == null || !Cuts.includesCut(cut, oldest.cut());
    }

    /** Records the outstanding pairs of a query that holds {@code cut} with their current age, a lower bound. */
    public void closeQuery(int queryIndex, long[] cut) {
        long nowNanos = clock.getAsLong();
        observeCut(cut, nowNanos);
        pairs.closeQuery(queryIndex, cut, nowNanos);
    }

    /** Returns the lowest cut that includes every acknowledgement so far. */
    public synchronized long[] getAcknowledgedCut() {
        return highestSequences.clone();
    }

    public LatencyRecorder getRecorder() {
        return pairs.getRecorder();
    }

    /** Returns the maximum since the previous call. */
    public synchronized long takeIntervalMaxNanos() {
        long nanos = intervalMaxNanos.getThenReset();
        maxNanos = Math.max(maxNanos, nanos);
        return nanos;
    }

    public synchronized long getMaxNanos() {
        return Math.max(maxNanos, intervalMaxNanos.get());
    }
}

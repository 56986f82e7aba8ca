package com.dellwyn.skyline.bench.measure;

import java.util.Arrays;

/**
 * The histogram of a delay over (update, query) pairs. A pair ends when the update is acknowledged and the query holds
 * a cut that includes it. Each sampled update is paired with every k-th query, at a rotating offset, so all pairs have
 * the same chance.
 *
 * <p>One thread at a time adds samples, and the calls for one query must not overlap.
 */
final class PairSampler {
    private static final int MAX_QUERIES_PER_SAMPLE = 3_000;

    private record Sample(int partition, long sequence, long startNanos, long ackNanos) {
        boolean isIncluded(long[] cut) {
            return Cuts.includesSequence(cut, partition, sequence);
        }
    }

    private final int stride;
    private final AppendOnlyList<Sample> samples = new AppendOnlyList<>();
    /** Per query, the index of the first sample whose pair is outstanding. */
    private final int[] firstOutstandingIndexes;
    /** Per query, the number of samples at its previous cut. */
    private final int[] seenCounts;

    private final long[] unboundedCut;
    private final LatencyRecorder recorder = new LatencyRecorder();

    PairSampler(int queryCount) {
        stride = Math.ceilDiv(queryCount, MAX_QUERIES_PER_SAMPLE);
        firstOutstandingIndexes = new int[queryCount];
        Arrays.setAll(firstOutstandingIndexes, queryIndex -> queryIndex % stride);
        seenCounts = new int[queryCount];
        unboundedCut = Cuts.createUnbounded();
    }

    /** Adds an update that was acknowledged at {@code ackNanos}, and whose delay counts from {@code startNanos}. */
    void addSample(int partition, long sequence, long startNanos, long ackNanos) {
        samples.add(new Sample(partition, sequence, startNanos, ackNanos));
    }

    /** Records the pairs that end because a query's cut changes from {@code previousCut} to {@code cut}. */
    void onCut(int queryIndex, long[] previousCut, long[] cut, long nowNanos) {
        int sampleCount = samples.getSize();
        int firstOutstandingIndex = Integer.MAX_VALUE;
        int index = firstOutstandingIndexes[queryIndex];
        for (; index < sampleCount; index += stride) {
            Sample sample = samples.get(index);
            if (sample.isIncluded(previousCut)) {
                if (index >= seenCounts[queryIndex]) {
                    recorder.recordNanos(sample.ackNanos() - sample.startNanos());
                }
            } else if (sample.isIncluded(cut)) {
                recorder.recordNanos(Math.max(nowNanos, sample.ackNanos()) - sample.startNanos());
            } else {
                firstOutstandingIndex = Math.min(firstOutstandingIndex, index);
            }
        }
        firstOutstandingIndexes[queryIndex] = Math.min(firstOutstandingIndex, index);
        seenCounts[queryIndex] = sampleCount;
    }

    /** Records the outstanding pairs of a query that holds {@code cut} with their age, a lower bound. */
    void closeQuery(int queryIndex, long[] cut, long nowNanos) {
        onCut(queryIndex, cut, unboundedCut, nowNanos);
    }

    LatencyRecorder getRecorder() {
        return recorder;
    }
}

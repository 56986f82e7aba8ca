package com.dellwyn.skyline.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class FreshnessTrackerTest {
    private static final int PARTITION_COUNT = 3;
    private static final int QUERY_COUNT = 4;

    private record Acknowledgement(int partition, long sequence, long nanos) {}

    private record Delivery(int queryIndex, List<Long> cut, long nanos) {}

    private long nowNanos;

    @Test
    void histogramAndMaximumEqualTheDefinitionOverAllPairs() {
        for (int seed = 0; seed < 100; seed++) {
            assertMatchesDefinition(seed, 1);
        }
    }

    @Test
    void maximumCoversUpdatesThatAreNotSampled() {
        for (int seed = 0; seed < 100; seed++) {
            assertMatchesDefinition(seed, 0);
        }
    }

    @Test
    void intervalMaximumCoversAQueryThatReceivesNothing() {
        var tracker = new FreshnessTracker(1, 1, 1, () -> nowNanos);
        tracker.onAcknowledgement(0, 2);
        nowNanos += 5_000_000_000L;

        tracker.observeCut(new long[] {1});

        assertThat(tracker.takeIntervalMaxNanos()).isEqualTo(5_000_000_000L);
    }

    @Test
    void manyQueriesShareTheSampledUpdatesEvenly() {
        var tracker = new FreshnessTracker(1, 9_000, 1, () -> nowNanos);
        for (int sequence = 1; sequence <= 30; sequence++) {
            tracker.onAcknowledgement(0, sequence);
            nowNanos += 1_000L * sequence;
            for (int query = 0; query < 9_000; query++) {
                tracker.onCut(query, new long[] {sequence - 1}, new long[] {sequence});
            }
        }
        Histogram histogram = tracker.getRecorder().getTotal();
        assertThat(histogram.getTotalCount()).isEqualTo(30 * 3_000);
        assertThat(histogram.recordedValues()).allMatch(value -> value.getCountAtValueIteratedTo() == 3_000);
    }

    /** Acknowledgements arrive out of order and sometimes after their cut. The last query stops receiving cuts. */
    private void assertMatchesDefinition(int seed, double sampleProbability) {
        SplittableRandom random = new SplittableRandom(seed);
        var tracker = new FreshnessTracker(PARTITION_COUNT, QUERY_COUNT, sampleProbability, () -> nowNanos);
        List<Acknowledgement> acknowledgements = new ArrayList<>();
        List<Delivery> deliveries = new ArrayList<>();
        long[] committed = {10, 10, 10};
        long[][] cuts = new long[QUERY_COUNT][PARTITION_COUNT];
        int lastDeliveryStep = random.nextInt(850, 1_000);
        for (int step = 0; step < 1_000; step++) {
            nowNanos += 1_000L * random.nextInt(1, 20);
            int partition = random.nextInt(PARTITION_COUNT);
            int query = random.nextInt(QUERY_COUNT);
            if (random.nextInt(4) > 0) {
                committed[partition] += random.nextInt(2);
                long sequence = committed[partition] - random.nextInt(4);
                acknowledgements.add(new Acknowledgement(partition, sequence, nowNanos));
                tracker.onAcknowledgement(partition, sequence);
            } else if (query < QUERY_COUNT - 1 || step < lastDeliveryStep) {
                long[] cut = cuts[query].clone();
                for (int i = 0; i < PARTITION_COUNT; i++) {
                    cut[i] = Math.max(cut[i], committed[i] - random.nextInt(8));
                }
                deliveries.add(new Delivery(query, Arrays.stream(cut).boxed().toList(), nowNanos));
                tracker.onCut(query, cuts[query], cut);
                cuts[query] = cut;
            }
        }
        Histogram expected = LatencyRecorder.createHistogram();
        long expectedMaxNanos = 0;
        for (int query = 0; query < QUERY_COUNT; query++) {
            tracker.closeQuery(query, cuts[query]);
            for (Acknowledgement ack : acknowledgements) {
                long nanos = Math.max(0, findInclusionNanos(deliveries, query, ack) - ack.nanos());
                expected.recordValue(nanos / 1_000);
                expectedMaxNanos = Math.max(expectedMaxNanos, nanos);
            }
        }
        assertThat(tracker.getMaxNanos()).as("seed %d", seed).isEqualTo(expectedMaxNanos);
        assertThat(tracker.getRecorder().getTotal())
                .as("seed %d", seed)
                .isEqualTo(sampleProbability == 1 ? expected : LatencyRecorder.createHistogram());
    }

    private long findInclusionNanos(List<Delivery> deliveries, int query, Acknowledgement ack) {
        return deliveries.stream()
                .filter(delivery ->
                        delivery.queryIndex() == query && delivery.cut().get(ack.partition()) >= ack.sequence())
                .mapToLong(Delivery::nanos)
                .findFirst()
                .orElse(nowNanos);
    }
}

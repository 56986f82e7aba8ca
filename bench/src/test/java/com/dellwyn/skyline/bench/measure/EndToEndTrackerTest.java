package com.dellwyn.skyline.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class EndToEndTrackerTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1_000 * MILLISECOND;
    private static final long WINDOW_NANOS = 10 * SECOND;
    private static final int PARTITION_COUNT = 3;
    private static final int QUERY_COUNT = 4;

    private static final class Update {
        final long scheduledNanos;
        final EndToEndTracker.PendingUpdate pending;
        int partition;
        long sequence;
        long ackNanos = Long.MAX_VALUE;

        Update(long scheduledNanos, EndToEndTracker tracker) {
            this.scheduledNanos = scheduledNanos;
            pending = tracker.onScheduled(scheduledNanos);
        }
    }

    private record Delivery(int queryIndex, List<Long> cut, long nanos) {}

    private long nowNanos;

    @Test
    void resultEqualsTheDefinitionOverAllPairs() {
        for (int seed = 0; seed < 40; seed++) {
            assertMatchesDefinition(seed, SendLog.GROUP_NANOS, 0);
        }
    }

    @Test
    void groupedUpdatesRaiseTheMaximumByLessThanTheGroupWidth() {
        for (int seed = 0; seed < 10; seed++) {
            assertMatchesDefinition(seed, MILLISECOND, SendLog.GROUP_NANOS);
        }
    }

    @Test
    void delayedAcknowledgementCountsAlthoughTheAnswerFollowsAtOnce() {
        EndToEndTracker tracker = createTracker(1);
        EndToEndTracker.PendingUpdate update = tracker.onScheduled(0);
        nowNanos = 3 * SECOND;
        tracker.onAcknowledgement(update, 0, 1);
        assertThat(tracker.hasCaughtUp()).isFalse();
        tracker.onCut(0, new long[] {1, 0, 0});
        assertThat(tracker.hasCaughtUp()).isTrue();
        nowNanos = 20 * SECOND;

        EndToEndTracker.Result result = tracker.finish();

        assertThat(result.maxNanos()).isEqualTo(3 * SECOND);
        assertThat(result.lateness().computePercent(1, 10)).isCloseTo(10, within(1e-9));
    }

    @Test
    void updateThatIsNeverSentIsLateUntilTheStop() {
        EndToEndTracker tracker = createTracker(1);
        nowNanos = 20 * SECOND;
        tracker.stop();
        nowNanos = 30 * SECOND;
        tracker.onScheduled(9 * SECOND);

        EndToEndTracker.Result result = tracker.finish();

        assertThat(result.maxNanos()).isEqualTo(11 * SECOND);
        assertThat(result.histogram().getValueAtPercentile(99)).isCloseTo(11_000_000, within(11_000L));
        assertThat(result.lateness().computePercent(1, 10)).isCloseTo(10, within(1e-9));
    }

    @Test
    void intervalMaximumCoversAnUpdateWithoutAcknowledgement() {
        EndToEndTracker tracker = createTracker(1);
        tracker.onScheduled(0);
        nowNanos = 5 * SECOND;

        assertThat(tracker.takeIntervalMaxNanos()).isEqualTo(5 * SECOND);
        assertThat(tracker.hasCaughtUp()).isFalse();
    }

    @Test
    void unacknowledgedUpdateOfOneDriverMakesTheQueriesOfAllDriversLate() {
        EndToEndTracker blockedWriter = createTracker(1);
        blockedWriter.onScheduled(6 * SECOND);
        EndToEndTracker blockedQuery = createTracker(1);
        blockedQuery.onAcknowledgement(blockedQuery.onScheduled(0), 0, 1);
        nowNanos = 20 * SECOND;

        Lateness merged = blockedWriter
                .finish()
                .lateness()
                .mergeWith(blockedQuery.finish().lateness());

        // A third driver has a query without lateness of its own.
        assertThat(merged.computePercent(3, 10)).isCloseTo(100 * (4 + 10 + 4) / 30.0, within(1e-9));
    }

    private EndToEndTracker createTracker(int queryCount) {
        nowNanos = 0;
        return new EndToEndTracker(0, WINDOW_NANOS, PARTITION_COUNT, queryCount, 1, () -> nowNanos);
    }

    /** Acknowledgements arrive out of order, after their cut or never. Writes and single queries stall for seconds. */
    private void assertMatchesDefinition(int seed, long stepNanos, long toleranceNanos) {
        SplittableRandom random = new SplittableRandom(seed);
        EndToEndTracker tracker = createTracker(QUERY_COUNT);
        List<Update> updates = new ArrayList<>();
        List<Update> uncommitted = new ArrayList<>();
        List<Update> unacknowledged = new ArrayList<>();
        List<Delivery> deliveries = new ArrayList<>();
        long[] committed = new long[PARTITION_COUNT];
        // The last element is the start of the writer's stall.
        long[] stallNanos = random.longs(QUERY_COUNT + 1, 0, 3 * WINDOW_NANOS).toArray();
        for (; nowNanos < 14 * SECOND; nowNanos += stepNanos) {
            if (nowNanos < WINDOW_NANOS && random.nextInt(3) == 0) {
                updates.add(new Update(nowNanos, tracker));
                uncommitted.add(updates.getLast());
            }
            if (!uncommitted.isEmpty() && !isStalled(stallNanos[QUERY_COUNT])) {
                Update update = uncommitted.remove(random.nextInt(uncommitted.size()));
                update.partition = random.nextInt(PARTITION_COUNT);
                update.sequence = ++committed[update.partition];
                if (seed % 3 > 0 || random.nextInt(500) > 0) {
                    unacknowledged.add(update);
                }
            }
            if (!unacknowledged.isEmpty() && random.nextInt(3) > 0) {
                Update update = unacknowledged.remove(random.nextInt(unacknowledged.size()));
                update.ackNanos = nowNanos;
                tracker.onAcknowledgement(update.pending, update.partition, update.sequence);
            }
            int query = random.nextInt(20 * QUERY_COUNT);
            if (query < QUERY_COUNT && !isStalled(stallNanos[query])) {
                deliveries.add(
                        new Delivery(query, Arrays.stream(committed).boxed().toList(), nowNanos));
                tracker.onCut(query, committed.clone());
            }
        }

        Histogram expectedHistogram = LatencyRecorder.createHistogram();
        long expectedMaxNanos = 0;
        long expectedLateNanos = 0;
        for (int query = 0; query < QUERY_COUNT; query++) {
            boolean[] isLateMillisecond = new boolean[(int) (nowNanos / MILLISECOND)];
            for (Update update : updates) {
                long heldNanos = findHeldNanos(deliveries, query, update);
                expectedHistogram.recordValue((heldNanos - update.scheduledNanos) / 1_000);
                expectedMaxNanos = Math.max(expectedMaxNanos, heldNanos - update.scheduledNanos);
                int from = (int) (update.scheduledNanos / MILLISECOND) + 2_000;
                Arrays.fill(isLateMillisecond, from, Math.clamp(heldNanos / MILLISECOND, from, 12_000), true);
            }
            for (boolean isLate : isLateMillisecond) {
                expectedLateNanos += isLate ? MILLISECOND : 0;
            }
        }
        EndToEndTracker.Result result = tracker.finish();
        assertThat(result.histogram()).as("seed %d", seed).isEqualTo(expectedHistogram);
        assertThat(result.maxNanos())
                .as("seed %d", seed)
                .isBetween(expectedMaxNanos, expectedMaxNanos + toleranceNanos);
        assertThat(result.lateness().computePercent(QUERY_COUNT, 10))
                .as("seed %d", seed)
                .isCloseTo(
                        100.0 * expectedLateNanos / (QUERY_COUNT * WINDOW_NANOS),
                        within(toleranceNanos == 0 ? 1e-9 : 0.5));
    }

    private boolean isStalled(long stallNanos) {
        return nowNanos >= stallNanos && nowNanos < stallNanos + 3 * SECOND;
    }

    private long findHeldNanos(List<Delivery> deliveries, int query, Update update) {
        long inclusionNanos = deliveries.stream()
                .filter(delivery ->
                        delivery.queryIndex() == query && delivery.cut().get(update.partition) >= update.sequence)
                .mapToLong(Delivery::nanos)
                .findFirst()
                .orElse(nowNanos);
        return Math.min(nowNanos, Math.max(inclusionNanos, update.ackNanos));
    }
}

package com.dellwyn.skyline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartitionProgressTest {
    private static final long NOW_MS = 100_000_000;

    private record TopicRecord(String truckId, long timestampMs) {}

    private record Write(PartitionProgress.Entry entry, int offset, long timeMs) {}

    private PartitionProgress progress = new PartitionProgress();

    @Test
    void offsetWaitsForTheEarliestUnfinishedRecord() {
        PartitionProgress.Entry first = progress.addRecord(5, null, NOW_MS);
        progress.addRecord(7, null, NOW_MS).markFinished();
        assertThat(progress.findRestartOffset()).isEqualTo(5);
        first.markFinished();
        assertThat(progress.findRestartOffset()).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(longs = {7_000, 10_000, 12_099, 12_200, 13_000, NOW_MS})
    void equalTimestampGetsAHigherTimeAfterAnyOtherTimestampAndARestart(long otherTimestampMs) {
        List<TopicRecord> records = List.of(
                new TopicRecord("A", 10_000),
                new TopicRecord("A", 10_000),
                new TopicRecord("B", otherTimestampMs),
                new TopicRecord("A", 10_000),
                new TopicRecord("A", 10_000));
        List<Long> timesMs = new ArrayList<>();
        int committedOffset = 0;
        for (int lastOffset = 0; lastOffset < records.size(); lastOffset++) {
            progress = new PartitionProgress();
            long timeMs = 0;
            for (int offset = committedOffset; offset <= lastOffset; offset++) {
                timeMs = finishRecord(offset, records.get(offset).truckId, records.get(offset).timestampMs);
            }
            if (records.get(lastOffset).truckId.equals("A")) {
                timesMs.add(timeMs);
            }
            committedOffset = (int) progress.findRestartOffset();
        }
        assertThat(timesMs).hasSize(4).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void recordWithItsOwnTimeReleasesTheOffsetOfAnEarlierRemoval() {
        finishRecord(0, "T1", 1_000_000);
        progress.addRecord(1, 1_002_099L, NOW_MS).markFinished();
        assertThat(progress.findRestartOffset()).isZero();
        progress.addRecord(2, 1_002_100L, NOW_MS).markFinished();
        assertThat(progress.findRestartOffset()).isEqualTo(2);
    }

    @Test
    void timestampInTheFutureIsRefusedAndHoldsNeitherOffsetsNorLaterTimes() {
        finishRecord(0, "T1", 990_000);
        PartitionProgress.Entry entry = progress.addRecord(1, NOW_MS + 300_001, NOW_MS);
        assertThatThrownBy(() -> entry.assignTimeMs("T1")).hasMessageContaining("100300001 is over 300000 ms ahead");
        entry.markFinished();
        assertThat(finishRecord(2, "T1", 1_000_000)).isEqualTo(1_000_000);
        assertThat(progress.findRestartOffset()).isEqualTo(2);
    }

    @Test
    void recordsOfALaggingProducerKeepTheirOrderAndNearlyTheirAge() {
        finishRecord(0, "T1", 1_000_000);
        assertThat(finishRecord(1, "T1", 900_000)).isEqualTo(900_980);
        assertThat(finishRecord(2, "T1", 1_000_000)).isEqualTo(1_000_001);
        assertThat(finishRecord(3, "T1", 900_000)).isEqualTo(900_981);
    }

    /** The timestamps are relative. The last record arrives after a restart, and ties with an earlier one. */
    @ParameterizedTest
    @ValueSource(strings = {"0 1 -2000 2100 0", "0 -50 2300 -49 -2048 -4047 7952 2 -4047"})
    void restartInDisorderedRecordsLosesNoTie(String timestamps) {
        long[] timestampsMs = Arrays.stream(timestamps.split(" "))
                .mapToLong(text -> 1_000_000 + Long.parseLong(text))
                .toArray();
        int lastOffset = timestampsMs.length - 1;
        long tiedTimeMs = 0;
        for (int offset = 0; offset < lastOffset; offset++) {
            long timeMs = finishRecord(offset, "T1", timestampsMs[offset]);
            if (timestampsMs[offset] <= timestampsMs[lastOffset]) {
                tiedTimeMs = Math.max(tiedTimeMs, timeMs);
            }
        }
        int committedOffset = (int) progress.findRestartOffset();

        progress = new PartitionProgress();
        for (int offset = committedOffset; offset < lastOffset; offset++) {
            finishRecord(offset, "T1", timestampsMs[offset]);
        }
        assertThat(finishRecord(lastOffset, "T1", timestampsMs[lastOffset])).isGreaterThan(tiedTimeMs);
    }

    @Test
    void manyLateTiesDoNotBlockAHigherTimestamp() {
        finishRecord(0, "T1", 1_000_000);
        List<Long> timesMs = new ArrayList<>();
        for (int offset = 1; offset <= 3_100; offset++) {
            timesMs.add(finishRecord(offset, "T1", 997_000));
        }
        timesMs.add(finishRecord(3_101, "T1", 1_000_000));
        assertThat(timesMs).isSorted().doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void restartsNeitherLoseTheLastRecordOfATruckNorTakeItBack(int seed) {
        var random = new Random(seed);
        List<TopicRecord> records = new ArrayList<>();
        for (long timestampMs = 0;
                records.size() < 20_000;
                timestampMs += random.nextInt(10) == 0 ? random.nextInt(40) : 0) {
            long producerLagMs = seed % 2 == 0 && random.nextBoolean() ? 50 : 0;
            records.add(new TopicRecord("T" + (records.size() / 10 + random.nextInt(4)), timestampMs - producerLagMs));
        }

        Map<String, List<Integer>> appliedOffsets = deliverWithRestarts(records, random);

        for (int offset = 0; offset < records.size() - 1; offset++) {
            List<Integer> offsets = appliedOffsets.get(records.get(offset).truckId);
            assertThat(offsets).isSorted().doesNotHaveDuplicates();
            assertThat(offsets.get(offsets.size() - 1)).isGreaterThanOrEqualTo(offset);
        }
    }

    /** Timestamps are whole seconds, so that many are equal, and up to a minute late. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void lateRecordSupersedesEveryEarlierOneWithoutAHigherTimestamp(int seed) {
        var random = new Random(seed);
        List<TopicRecord> records = new ArrayList<>();
        while (records.size() < 20_000) {
            int truckIndex = Math.max(0, records.size() / 10 - random.nextInt(random.nextBoolean() ? 4 : 60));
            records.add(new TopicRecord("T" + truckIndex, 1_000L * (truckIndex + 3 * random.nextInt(seed))));
        }

        Map<String, List<Integer>> appliedOffsets = deliverWithRestarts(records, random);

        Map<String, Integer> lastOffsets = new HashMap<>();
        appliedOffsets.forEach((truckId, offsets) -> {
            assertThat(offsets).doesNotHaveDuplicates();
            TreeMap<Long, Integer> offsetsByTimestamp = new TreeMap<>();
            for (int offset : offsets) {
                assertThat(offsetsByTimestamp
                                .tailMap(records.get(offset).timestampMs)
                                .values())
                        .allMatch(previous -> previous < offset);
                offsetsByTimestamp.put(records.get(offset).timestampMs, offset);
                lastOffsets.put(truckId, offset);
            }
        });
        for (int offset = 0; offset < records.size() - 1; offset++) {
            int lastOffset = lastOffsets.get(records.get(offset).truckId);
            assertThat(lastOffset >= offset || records.get(lastOffset).timestampMs > records.get(offset).timestampMs)
                    .as("offset %d is superseded by offset %d", offset, lastOffset)
                    .isTrue();
        }
    }

    /**
     * Appends a record that lets all others be committed, and returns the offsets that each truck applies. The model of a truck keeps
     * the write with the greatest time, and the stored one at a tie.
     */
    private Map<String, List<Integer>> deliverWithRestarts(List<TopicRecord> records, Random random) {
        records.add(new TopicRecord("last", NOW_MS));
        Map<String, Long> storedTimesMs = new HashMap<>();
        Map<String, List<Integer>> appliedOffsets = new HashMap<>();
        List<Write> inFlight = new ArrayList<>();
        int committedOffset = 0;
        int nextOffset = 0;
        int restartCount = 0;
        while (committedOffset < records.size() - 1) {
            if (nextOffset < records.size() && random.nextBoolean()) {
                TopicRecord record = records.get(nextOffset);
                PartitionProgress.Entry entry = progress.addRecord(nextOffset, record.timestampMs, NOW_MS);
                inFlight.add(new Write(entry, nextOffset++, entry.assignTimeMs(record.truckId)));
                committedOffset = (int) progress.findRestartOffset();
            } else if (!inFlight.isEmpty()) {
                Write write = inFlight.remove(random.nextInt(inFlight.size()));
                String truckId = records.get(write.offset).truckId;
                if (write.timeMs > storedTimesMs.getOrDefault(truckId, Long.MIN_VALUE)) {
                    storedTimesMs.put(truckId, write.timeMs);
                    appliedOffsets
                            .computeIfAbsent(truckId, unused -> new ArrayList<>())
                            .add(write.offset);
                }
                write.entry.markFinished();
                if (nextOffset > committedOffset) {
                    committedOffset = (int) progress.findRestartOffset();
                }
            }
            if (random.nextInt(3_000) == 0) {
                progress = new PartitionProgress();
                nextOffset = committedOffset;
                inFlight.removeIf(write -> random.nextBoolean());
                restartCount++;
            }
        }
        assertThat(restartCount).isGreaterThan(5);
        return appliedOffsets;
    }

    private long finishRecord(long offset, String truckId, long timestampMs) {
        PartitionProgress.Entry entry = progress.addRecord(offset, timestampMs, NOW_MS);
        long timeMs = entry.assignTimeMs(truckId);
        entry.markFinished();
        return timeMs;
    }
}

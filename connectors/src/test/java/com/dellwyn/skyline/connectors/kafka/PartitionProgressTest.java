package com.dellwyn.skyline.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartitionProgressTest {
    private record TopicRecord(String truckId, long timestampMs) {}

    private record Write(PartitionProgress.Entry entry, int offset, long timeMs) {}

    private final PartitionProgress progress = new PartitionProgress();

    @Test
    void offsetWaitsForTheEarliestUnfinishedRecord() {
        PartitionProgress.Entry first = progress.addRecord(5, null);
        progress.addRecord(7, null).markFinished();
        assertThat(progress.findFirstUnsettledOffset(60_000)).hasValue(5);
        first.markFinished();
        assertThat(progress.findFirstUnsettledOffset(60_000)).isEmpty();
    }

    @Test
    void restartAfterAnIdleTimeLosesNoRecordWithAnEqualTimestamp() {
        long firstTimeMs = finishRecord(0, "T1", 1_000_000, 0);
        long committedOffset = progress.findFirstUnsettledOffset(86_400_000).orElse(1);

        var newTask = new PartitionProgress();
        long secondTimeMs = 0;
        for (long offset = committedOffset; offset <= 1; offset++) {
            newTask.addRecord(offset, 1_000_000L);
            secondTimeMs = newTask.assignTimeMs("T1", 1_000_000, 0);
        }
        assertThat(secondTimeMs).isGreaterThan(firstTimeMs);
    }

    @Test
    void recordWithItsOwnTimeReleasesTheOffsetOfAnEarlierRemoval() {
        finishRecord(0, "T1", 1_000_000, 0);
        progress.addRecord(1, 1_002_000L).markFinished();
        assertThat(progress.findFirstUnsettledOffset(60_000)).hasValue(0);
        progress.addRecord(2, 1_002_001L).markFinished();
        assertThat(progress.findFirstUnsettledOffset(60_000)).isEmpty();
    }

    @Test
    void timestampInTheFutureHoldsNeitherOffsetsNorLaterTimes() {
        finishRecord(0, "T1", 9_000_000_000L, 0);
        assertThat(finishRecord(1, "T1", 1_000_000, 1)).isEqualTo(1_000_000);
        assertThat(progress.findFirstUnsettledOffset(3_000)).hasValue(1);
    }

    @Test
    void recordsOfALaggingProducerKeepTheirOrderAndTheirAge() {
        finishRecord(0, "T1", 1_000_000, 0);
        assertThat(finishRecord(1, "T1", 900_000, 0)).isEqualTo(900_000);
        assertThat(finishRecord(2, "T1", 1_000_000, 0)).isEqualTo(1_000_001);
        assertThat(finishRecord(3, "T1", 900_000, 0)).isEqualTo(900_001);
    }

    /** The model of a truck keeps the write with the greatest time, and the stored one at a tie. */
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
        records.add(new TopicRecord("last", records.get(records.size() - 1).timestampMs + 10_000));
        Map<String, Write> stored = new HashMap<>();
        List<Write> inFlight = new ArrayList<>();
        var task = new PartitionProgress();
        int committedOffset = 0;
        int nextOffset = 0;
        int restartCount = 0;
        for (long nowMs = 0; committedOffset < records.size() - 1; nowMs += random.nextInt(2_000) == 0 ? 60_000 : 3) {
            if (nextOffset < records.size() && random.nextBoolean()) {
                TopicRecord record = records.get(nextOffset);
                PartitionProgress.Entry entry = task.addRecord(nextOffset, record.timestampMs);
                inFlight.add(
                        new Write(entry, nextOffset++, task.assignTimeMs(record.truckId, record.timestampMs, nowMs)));
            } else if (!inFlight.isEmpty()) {
                Write write = inFlight.remove(random.nextInt(inFlight.size()));
                String truckId = records.get(write.offset).truckId;
                Write previous = stored.get(truckId);
                if (previous == null || write.timeMs > previous.timeMs) {
                    assertThat(write.offset).isGreaterThan(previous == null ? -1 : previous.offset);
                    stored.put(truckId, write);
                }
                write.entry.markFinished();
            }
            committedOffset = (int) task.findFirstUnsettledOffset(nowMs).orElse(nextOffset);
            if (random.nextInt(3_000) == 0) {
                task = new PartitionProgress();
                nextOffset = committedOffset;
                inFlight.removeIf(write -> random.nextBoolean());
                restartCount++;
            }
        }
        assertThat(restartCount).isGreaterThan(5);
        for (int offset = 0; offset < records.size() - 1; offset++) {
            assertThat(stored.get(records.get(offset).truckId).offset).isGreaterThanOrEqualTo(offset);
        }
    }

    private long finishRecord(long offset, String truckId, long timestampMs, long nowMs) {
        PartitionProgress.Entry entry = progress.addRecord(offset, timestampMs);
        long timeMs = progress.assignTimeMs(truckId, timestampMs, nowMs);
        entry.markFinished();
        return timeMs;
    }
}

package com.dellwyn.skyline.engine.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.assembly.BatchQueues.Action;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CandidateBatch.Kind;
import com.dellwyn.skyline.engine.stream.StreamId;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The limit of 32 MB on the batches of a stream that wait for another partition. */
class BlockedStreamTest {
    private static final byte[] MEGABYTE = new byte[1 << 20];
    private static final StreamId STREAM = new StreamId(0, 1, 1);
    private static final StreamId OTHER_STREAM = new StreamId(1, 1, 1);

    private final BatchQueues queues = new BatchQueues(2);

    @BeforeEach
    void loadSnapshots() {
        startStream(STREAM, 0, Map.of());
        startStream(OTHER_STREAM, 0, Map.of());
        assertThat(releaseCut()).containsExactly(0, 0);
    }

    @Test
    void releasedBatchesDoNotCountTowardTheLimit() {
        for (long sequence = 1; sequence <= 100; sequence++) {
            assertThat(addBatch(STREAM, Kind.DELTA, sequence, Map.of())).isEqualTo(Action.NONE);
            assertThat(releaseCut()).containsExactly(sequence, 0);
        }
    }

    @Test
    void abandonedStreamAdvancesNoCutUntilItsNextSnapshot() {
        for (long sequence = 1; sequence < 32; sequence++) {
            assertThat(addBatch(STREAM, Kind.DELTA, sequence, Map.of(1, 5L))).isEqualTo(Action.NONE);
            assertThat(releaseCut()).containsExactly(0, 0);
        }
        assertThat(addBatch(STREAM, Kind.DELTA, 32, Map.of(1, 5L))).isEqualTo(Action.RESUBSCRIBE);

        addBatch(STREAM, Kind.DELTA, 33, Map.of());
        addBatch(OTHER_STREAM, Kind.DELTA, 5, Map.of());
        assertThat(releaseCut()).containsExactly(0, 5);

        StreamId newStream = new StreamId(0, 1, 2);
        startStream(newStream, 33, Map.of(1, 5L));
        addBatch(newStream, Kind.DELTA, 34, Map.of());
        assertThat(releaseCut()).containsExactly(34, 5);
    }

    private void startStream(StreamId stream, long sequence, Map<Integer, Long> dependencies) {
        addBatch(stream, Kind.ANNOUNCEMENT, sequence, Map.of());
        addBatch(stream, Kind.SNAPSHOT, sequence, dependencies);
    }

    private Action addBatch(StreamId stream, Kind kind, long sequence, Map<Integer, Long> dependencies) {
        return queues.addBatch(new CandidateBatch(stream, kind, sequence, 0, dependencies, MEGABYTE));
    }

    private long[] releaseCut() {
        queues.releaseBatches(1, _ -> {});
        return queues.copyCut();
    }
}

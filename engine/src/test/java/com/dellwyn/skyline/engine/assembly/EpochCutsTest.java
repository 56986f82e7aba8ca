package com.dellwyn.skyline.engine.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CandidateBatch.Kind;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Which cut a zone takes for an epoch. */
class EpochCutsTest {
    private static final int PARTITION_COUNT = 3;
    private static final long FIRST_EPOCH = 1_000;

    private final BatchQueues queues = createQueues();

    @Test
    void everyOrderOfDeliveryGivesTheSameCutForAnEpoch() {
        for (int seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<List<CandidateBatch>> streams = createStreams(random);
            Map<Long, String> firstCuts = deliverRandomly(streams, 1, random);
            Map<Long, String> secondCuts = deliverRandomly(streams, 1 << random.nextInt(2), random);
            secondCuts.keySet().retainAll(firstCuts.keySet());
            assertThat(secondCuts).as("seed %d", seed).isNotEmpty();
            assertThat(firstCuts).as("seed %d", seed).containsAllEntriesOf(secondCuts);
        }
    }

    @Test
    void cutWaitsUntilAnIdlePartitionHasClosedTheEpoch() {
        closeEpoch(0, 1, 5);
        closeEpoch(1, 1, 0);
        assertThat(releaseCut()).containsExactly(0, 0, 0);
        closeEpoch(2, 1, 0);
        assertThat(releaseCut()).containsExactly(5, 0, 0);
    }

    @Test
    void idleEpochsReleaseNoBatch() {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            closeEpoch(partition, 1, 0);
        }
        assertThat(queues.releaseBatches(1, _ -> {})).isFalse();
        assertThat(queues.getEpoch()).isEqualTo(FIRST_EPOCH + 1);
    }

    @Test
    void cutsGoOnWithoutAPartitionThatIsFarBehindUntilItHasCaughtUp() {
        for (int offset = 1; offset <= 30; offset++) {
            closeEpoch(0, offset, offset);
            closeEpoch(1, offset, offset);
            queues.recordElapsedTime(50);
            assertThat(releaseCut()[0] > 0)
                    .isEqualTo(offset >= EpochFrontier.MAX_LAG_EPOCHS + EpochFrontier.LAG_TIMEOUT_MS / 50);
        }
        closeEpoch(2, 25, 7);
        closeEpoch(0, 31, 31);
        closeEpoch(1, 31, 31);
        assertThat(releaseCut()).containsExactly(31, 31, 7);

        closeEpoch(2, 31, 7);
        closeEpoch(0, 32, 32);
        closeEpoch(1, 32, 32);
        assertThat(releaseCut()).containsExactly(31, 31, 7);
    }

    @Test
    void streamsThatReturnOneByOneFormNoCut() {
        closeEpoch(0, 100, 1);
        queues.recordElapsedTime(200);
        assertThat(releaseCut()).containsExactly(0, 0, 0);
        closeEpoch(1, 100, 2);
        closeEpoch(2, 100, 3);
        assertThat(releaseCut()).containsExactly(1, 2, 3);
    }

    @Test
    void newSourceThatIsBehindTheCutIsHeldUntilItHasCaughtUp() {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            closeEpoch(partition, 2, 9);
        }
        assertThat(releaseCut()).containsExactly(9, 9, 9);
        StreamId stream = new StreamId(2, 2, 1);
        queues.addBatch(createBatch(stream, Kind.ANNOUNCEMENT, 5, Map.of(), 0, false));
        queues.addBatch(createBatch(stream, Kind.SNAPSHOT, 5, Map.of(), 1, true));
        assertThat(queues.releaseBatches(1, _ -> {})).isFalse();
        queues.addBatch(createBatch(stream, Kind.DELTA, 9, Map.of(), 2, true));
        assertThat(queues.releaseBatches(1, _ -> {})).isTrue();
        assertThat(queues.copyCut()).containsExactly(9, 9, 9);
    }

    @Test
    void partitionWithAClockFarAheadStopsNoOther() {
        closeEpoch(0, 1_000_000, 1);
        queues.recordElapsedTime(EpochFrontier.LAG_TIMEOUT_MS);
        assertThat(releaseCut()).containsExactly(1, 0, 0);
        closeEpoch(1, 1, 4);
        assertThat(releaseCut()).containsExactly(1, 4, 0);
    }

    @Test
    void epochsThatASnapshotHasMergedAreSkipped() {
        StreamId stream = new StreamId(2, 2, 1);
        queues.addBatch(createBatch(stream, Kind.ANNOUNCEMENT, 9, Map.of(), 0, false));
        queues.addBatch(createBatch(stream, Kind.SNAPSHOT, 9, Map.of(), 2, true));
        closeEpoch(0, 1, 1);
        closeEpoch(1, 1, 1);
        assertThat(releaseCut()).containsExactly(0, 0, 0);
        closeEpoch(0, 2, 2);
        closeEpoch(1, 2, 2);
        assertThat(releaseCut()).containsExactly(2, 2, 9);
    }

    /** Entries depend on those of other partitions, also from a later epoch, as between leaders whose clocks differ. */
    private static List<List<CandidateBatch>> createStreams(SplittableRandom random) {
        List<List<CandidateBatch>> streams = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        long[] sequences = new long[PARTITION_COUNT];
        int[] offsets = {1, 1, 1};
        while (Arrays.stream(offsets).min().orElseThrow() <= 12) {
            int partition = random.nextInt(PARTITION_COUNT);
            int other = (partition + 1 + random.nextInt(2)) % PARTITION_COUNT;
            boolean hasEntry = random.nextInt(4) > 0;
            boolean closesEpoch = !hasEntry || random.nextBoolean();
            sequences[partition] += hasEntry ? 1 : 0;
            if (offsets[partition] <= 16) {
                streams.get(partition)
                        .add(createBatch(
                                new StreamId(partition, 1, 1),
                                Kind.DELTA,
                                sequences[partition],
                                hasEntry && random.nextInt(3) == 0 ? Map.of(other, sequences[other]) : Map.of(),
                                offsets[partition],
                                closesEpoch));
                offsets[partition] += closesEpoch ? 1 : 0;
            }
        }
        return streams;
    }

    private static Map<Long, String> deliverRandomly(
            List<List<CandidateBatch>> streams, int stride, SplittableRandom random) {
        BatchQueues zone = createQueues();
        List<Queue<CandidateBatch>> undelivered = new ArrayList<>();
        streams.forEach(stream -> undelivered.add(new ArrayDeque<>(stream)));
        Map<Long, String> cuts = new TreeMap<>();
        while (!undelivered.isEmpty()) {
            zone.addBatch(undelivered.get(random.nextInt(undelivered.size())).remove());
            undelivered.removeIf(Queue::isEmpty);
            if (undelivered.isEmpty() || random.nextBoolean()) {
                zone.releaseBatches(stride, _ -> {});
                String cut = Arrays.toString(zone.copyCut());
                assertThat(cuts.computeIfAbsent(zone.getEpoch(), _ -> cut)).isEqualTo(cut);
                assertThat(zone.getEpoch() % stride).isZero();
            }
        }
        return cuts;
    }

    private static BatchQueues createQueues() {
        BatchQueues created = new BatchQueues(PARTITION_COUNT);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            StreamId stream = new StreamId(partition, 1, 1);
            created.addBatch(createBatch(stream, Kind.ANNOUNCEMENT, 0, Map.of(), 0, false));
            created.addBatch(createBatch(stream, Kind.SNAPSHOT, 0, Map.of(), 0, true));
        }
        created.releaseBatches(1, _ -> {});
        return created;
    }

    private static CandidateBatch createBatch(
            StreamId stream,
            Kind kind,
            long sequence,
            Map<Integer, Long> dependencies,
            int epochOffset,
            boolean closesEpoch) {
        return new CandidateBatch(
                stream, kind, sequence, 0, dependencies, SlotChanges.NONE, FIRST_EPOCH + epochOffset, closesEpoch);
    }

    private void closeEpoch(int partition, int epochOffset, long sequence) {
        queues.addBatch(createBatch(new StreamId(partition, 1, 1), Kind.DELTA, sequence, Map.of(), epochOffset, true));
    }

    private long[] releaseCut() {
        queues.releaseBatches(1, _ -> {});
        return queues.copyCut();
    }
}

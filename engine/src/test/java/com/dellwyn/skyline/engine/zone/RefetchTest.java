package com.dellwyn.skyline.engine.zone;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CandidateBatch.Kind;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each distant truck is hidden by a filter that has its own two supporters in the near partition. */
class RefetchTest implements Zone.Upstream {
    private static final int NEAR = 0;
    private static final int DISTANT = 1;
    private static final int FILTER_COUNT = 20;
    private static final Tile TILE = new Tile(0, -0.01, 0.01, -0.01, 0.01);

    private Zone zone = new Zone(TILE, 2, Zone.DEFAULT_RESERVE_DEPTH, this);
    private final SlotChanges changes = new SlotChanges();
    private long sequence;
    private int feedbackByteCount;
    private int firstFilterCount;

    @BeforeEach
    void loadZone() {
        sendSnapshots();
        assertThat(zone.advanceCut()).isNotNull();
        firstFilterCount = zone.getFilterCount();
        sendBatch(NEAR, false);
        assertThat(zone.advanceCut()).isNotNull();
    }

    @Test
    void hidesMostTrucksOnArrivalAndTheRestAtTheNextCut() {
        assertThat(firstFilterCount).isGreaterThanOrEqualTo(FILTER_COUNT / 2);
        assertThat(zone.getCandidateCount()).isEqualTo(2 * FILTER_COUNT);
        assertThat(zone.getFilterCount()).isEqualTo(FILTER_COUNT);
    }

    @Test
    void waitsForASilentPartitionWithoutRetractingAllFilters() {
        for (int index = 0; index < FILTER_COUNT; index++) {
            removeSupporters(index);
            assertThat(zone.advanceCut()).isNull();
        }

        assertThat(zone.getFullRetractionCount()).isZero();
    }

    @Test
    void retractsAllFiltersOnceIfEachAnswerComesWithAnotherLoss() {
        for (int index = 0; index < FILTER_COUNT; index++) {
            removeSupporters(index);
            assertThat(zone.advanceCut()).isNull();
            changes.addCandidate(index, createTruck("distant", index, 450_000_000));
            sendBatch(DISTANT, false, Map.of(NEAR, sequence + 2));
        }

        assertThat(zone.getFullRetractionCount()).isOne();
    }

    @Test
    void publishesAlthoughOneTruckIsHiddenAgainAndLosesItsSupportersInEveryRound() {
        zone = new Zone(TILE, 2, Zone.DEFAULT_RESERVE_DEPTH, this);
        sendBatch(NEAR, true);
        sendBatch(DISTANT, true);
        int cutCount = 0;
        for (int round = 0; round < 40; round++) {
            for (int slot = 0; slot < 8; slot++) {
                changes.addCandidate(slot, createTruck(round + "-" + slot + "-", 0, 390_000_000));
                changes.addEmpty(slot);
            }
            sendBatch(NEAR, false);
            changes.addCandidate(0, createTruck("distant", 0, 450_000_000));
            sendBatch(DISTANT, false, Map.of(NEAR, sequence));
            cutCount += zone.advanceCut() == null ? 0 : 1;
        }

        assertThat(zone.getFullRetractionCount()).isOne();
        assertThat(cutCount).isPositive();
    }

    @Test
    void settlesUnderALoadThatKeepsABacklogOfOffers() {
        zone = new Zone(TILE, 1, Zone.DEFAULT_RESERVE_DEPTH, this);
        for (int round = 0; round < 25; round++) {
            // One witness prunes these trucks, but cannot hide them.
            changes.addCandidate(0, createTruck("witness", 0, 390_000_000));
            for (int slot = 1; slot < 5_000; slot++) {
                changes.addCandidate(slot, createTruck(slot + "-", 0, 450_000_000 + round));
            }
            sendBatch(NEAR, round == 0);
            zone.advanceCut();
            assertThat(zone.isSettled()).as("round %d", round).isEqualTo(round >= 19);
        }
    }

    @Test
    void retractsFewFiltersWhenTheTwoStrongestTrucksVanish() {
        int hiddenCount = 4_000;
        zone = new Zone(TILE, 2, Zone.DEFAULT_RESERVE_DEPTH, this);
        for (int slot = 0; slot < 2; slot++) {
            changes.addCandidate(slot, createCandidate("strongest" + slot, Criteria.pack(1, 500, 1_000), 390_000_000));
        }
        for (int slot = 2; slot < 2 + 2 * FILTER_COUNT; slot++) {
            changes.addCandidate(slot, createTruck(slot + "-", slot % FILTER_COUNT, 390_000_000));
        }
        sendBatch(NEAR, true);
        sendBatch(DISTANT, true);
        assertThat(zone.advanceCut()).isNotNull();
        for (int slot = 0; slot < hiddenCount; slot++) {
            changes.addCandidate(slot, createTruck(slot + "+", slot % FILTER_COUNT, 450_000_000));
        }
        sendBatch(DISTANT, false);
        assertThat(zone.advanceCut()).isNotNull();
        assertThat(zone.getFilterCount()).isGreaterThanOrEqualTo(hiddenCount);

        feedbackByteCount = 0;
        removeSupporters(0);
        zone.advanceCut();

        changes.addEmpty(0);
        int retractionBytes = changes.drain().length;
        assertThat(feedbackByteCount / retractionBytes).isBetween(1, hiddenCount / 4);
    }

    @Test
    void sendsOffersWhileASnapshotIsMissing() {
        zone = new Zone(TILE, 3, Zone.DEFAULT_RESERVE_DEPTH, this);
        feedbackByteCount = 0;
        sendSnapshots();

        assertThat(zone.advanceCut()).isNull();
        assertThat(feedbackByteCount).isPositive();
    }

    @Override
    public void sendFeedback(StreamId stream, byte[] feedback) {
        feedbackByteCount += feedback.length;
    }

    @Override
    public void resubscribe(StreamId stream) {
        throw new AssertionError("stream " + stream + " was abandoned");
    }

    private void sendSnapshots() {
        for (int index = 0; index < FILTER_COUNT; index++) {
            changes.addCandidate(2 * index, createTruck("first", index, 390_000_000));
            changes.addCandidate(2 * index + 1, createTruck("second", index, 390_100_000));
        }
        sendBatch(NEAR, true);
        for (int index = 0; index < FILTER_COUNT; index++) {
            changes.addCandidate(index, createTruck("distant", index, 450_000_000));
        }
        sendBatch(DISTANT, true);
    }

    private void removeSupporters(int index) {
        changes.addEmpty(2 * index);
        changes.addEmpty(2 * index + 1);
        sendBatch(NEAR, false);
    }

    private void sendBatch(int partition, boolean isSnapshot) {
        sendBatch(partition, isSnapshot, Map.of());
    }

    private void sendBatch(int partition, boolean isSnapshot, Map<Integer, Long> dependencies) {
        StreamId stream = new StreamId(partition, 1, 1);
        if (isSnapshot) {
            zone.receiveBatch(new CandidateBatch(stream, Kind.ANNOUNCEMENT, sequence, Map.of(), SlotChanges.NONE));
        }
        zone.receiveBatch(new CandidateBatch(
                stream, isSnapshot ? Kind.SNAPSHOT : Kind.DELTA, ++sequence, dependencies, changes.drain()));
    }

    /** Trucks with different indices are incomparable. */
    private static byte[] createTruck(String name, int index, int latE7) {
        return createCandidate(name + index, Criteria.pack(1_000 + index, 400, index), latE7);
    }

    private static byte[] createCandidate(String id, long criteria, int latE7) {
        byte[] record = TruckRecord.allocate(id.getBytes(StandardCharsets.UTF_8), new byte[0], criteria, 0, 1);
        TruckRecord.setFix(record, 0, latE7, -960_000_000, 1);
        return Candidate.fromRecord(record);
    }
}

package com.dellwyn.skyline.engine.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.candidate.CandidateSource;
import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.TruckStore;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CutChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A zone with one near and several distant partitions. Trucks of different <em>classes</em> are incomparable. The near
 * partition has two supporters of each class, which together hide that class in each distant partition.
 */
class FeedbackTest implements Upstream {
    private static final int NEAR = 0;
    private static final int PARTITION_COUNT = 5;
    private static final int CLASS_COUNT = 100;
    private static final Tile TILE = new Tile(0, -0.01, 0.01, -0.01, 0.01);

    private final byte[][][] records = new byte[PARTITION_COUNT][2 * CLASS_COUNT][];
    private final List<CandidateSource<StreamId>> sources = new ArrayList<>();
    private final BitSet isSilent = new BitSet();
    private TruckStore trucks = new TruckStore();
    private ZoneAssembler assembler = createAssembler();
    private FilterSet filters = FilterSet.EMPTY;
    private long sequence;
    private int snapshotByteCount;
    private int maxCandidateCount;

    @BeforeEach
    void loadZone() {
        for (int index = 0; index < CLASS_COUNT; index++) {
            records[NEAR][2 * index] = createTruck("first" + index, index, 390_000_000);
            records[NEAR][2 * index + 1] = createTruck("second" + index, index, 390_000_000);
            for (int partition = 1; partition < PARTITION_COUNT; partition++) {
                records[partition][index] = createTruck(partition + "-" + index, index, 440_000_000 + partition);
            }
        }
        startLeaders(1);
        runTicks(8);
    }

    @Test
    void distantPartitionsShareOneFilterPerSupporterAndNeverShip() {
        assertThat(assembler.getFilterCount()).isEqualTo(2 * CLASS_COUNT);
        assertThat(assembler.getCandidateCount()).isEqualTo(2 * CLASS_COUNT);
        assertThat(maxCandidateCount).isEqualTo(2 * CLASS_COUNT);
    }

    @Test
    void hidesATruckOnItsArrival() {
        commitTruck(1, CLASS_COUNT, createTruck("arrival", 7, 430_000_000));

        assertThat(runTicks(1)).isOne();
        assertThat(sources.get(1).getCounters().getShippedCount()).isZero();
    }

    @Test
    void lossOfOneSupporterOfEveryClassDelaysNoCut() {
        IntStream.range(0, CLASS_COUNT).forEach(index -> commitTruck(NEAR, 2 * index, null));

        assertThat(runTicks(2)).isEqualTo(2);
        assertThat(assembler.getRefetchCount()).isZero();
        assertThat(assembler.getCandidateCount()).isEqualTo(PARTITION_COUNT * CLASS_COUNT);
    }

    @Test
    void lossOfBothSupportersDelaysOneCut() {
        removeSupporters(3);

        assertThat(runTicks(1)).isZero();
        assertThat(runTicks(1)).isOne();
        assertThat(assembler.getRefetchCount()).isOne();
        assertThat(assembler.getCandidateCount()).isEqualTo(2 * CLASS_COUNT - 2 + PARTITION_COUNT - 1);
    }

    @Test
    void waitsForASilentPartitionWithoutSuspendingTheFilters() {
        isSilent.set(1);
        for (int index = 0; index < 20; index++) {
            removeSupporters(index);
            assertThat(runTicks(1)).isZero();
        }
        isSilent.clear();

        assertThat(runTicks(1)).isOne();
        assertThat(assembler.getSuspensionCount()).isZero();
    }

    @Test
    void publishesAlthoughEachTickRemovesAllSupportersOfAnotherClass() {
        for (int index = 0; index < CLASS_COUNT; index++) {
            for (int copy = 0; copy < 3; copy++) {
                commitTruck(1, (2 + copy) * CLASS_COUNT + index, createTruck(copy + "+" + index, index, 390_000_000));
            }
        }
        runTicks(3);

        int cutCount = 0;
        for (int index = 0; index < 20; index++) {
            removeSupporters(index);
            for (int copy = 0; copy < 3; copy++) {
                commitTruck(1, (2 + copy) * CLASS_COUNT + index, null);
            }

            cutCount += runTicks(1);
        }

        assertThat(assembler.getSuspensionCount()).isOne();
        assertThat(cutCount).isGreaterThanOrEqualTo(10);
    }

    @Test
    void newLeadersShipOnlyTheChangedTruck() {
        records[NEAR][0] = createTruck("first0", 0, 390_000_001);
        snapshotByteCount = 0;

        startLeaders(2);

        assertThat(runTicks(2)).isOne();
        assertThat(snapshotByteCount).isEqualTo(Integer.BYTES + Short.BYTES + trucks.copyTruck(0).length);
    }

    @Override
    public void sendFilters(long subscription, byte[] difference) {
        filters = filters.applyDifference(difference);
    }

    @Override
    public void sendInventory(StreamId stream, byte[] inventory) {
        sources.get(stream.partition()).applyInventory(stream, inventory);
    }

    @Override
    public void resubscribe(StreamId stream) {
        throw new AssertionError("stream " + stream + " was abandoned");
    }

    private ZoneAssembler createAssembler() {
        return new ZoneAssembler(new Area(TILE), PARTITION_COUNT, new ZoneAssembler.Settings(2, 1), trucks, this);
    }

    private void startLeaders(long term) {
        sources.clear();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            sources.add(new CandidateSource<>(sequence, records[partition].clone(), Map.of(), new AssemblerSink()));
            sources.getLast().subscribe(new StreamId(partition, term, 1), TILE, "", () -> filters);
        }
    }

    /** Returns the number of published cuts. */
    private int runTicks(int tickCount) {
        int cutCount = 0;
        for (int tick = 0; tick < tickCount; tick++) {
            IntStream.range(0, PARTITION_COUNT)
                    .filter(partition -> !isSilent.get(partition))
                    .forEach(partition -> sources.get(partition).sealBatches());
            CutChanges entry = assembler.assembleCut();
            maxCandidateCount = Math.max(maxCandidateCount, assembler.getCandidateCount());
            if (entry != null) {
                storeTrucks(entry);
                cutCount++;
            }
        }
        return cutCount;
    }

    private void storeTrucks(CutChanges entry) {
        for (int index = 0; index < entry.slots().length; index++) {
            trucks.put(entry.slots()[index], entry.trucks()[index]);
        }
    }

    private void removeSupporters(int index) {
        commitTruck(NEAR, 2 * index, null);
        commitTruck(NEAR, 2 * index + 1, null);
    }

    private void commitTruck(int partition, int slot, byte[] record) {
        sources.get(partition).applyEntry(++sequence, new int[] {slot}, new byte[][] {record}, Map.of());
    }

    private static byte[] createTruck(String id, int classIndex, int latE7) {
        long criteria = Criteria.pack(1_000 + classIndex, 400, classIndex);
        byte[] record = TruckRecord.allocate(id.getBytes(StandardCharsets.UTF_8), new byte[0], criteria, 0, 1);
        TruckRecord.setFix(record, 0, latE7, -960_000_000, 1);
        return record;
    }

    private final class AssemblerSink implements CandidateSource.Sink<StreamId> {
        @Override
        public void onBatch(
                StreamId stream,
                CandidateBatch.Kind kind,
                long batchSequence,
                long generation,
                Map<Integer, Long> dependencies,
                byte[] changes) {
            snapshotByteCount += kind == CandidateBatch.Kind.SNAPSHOT ? changes.length : 0;
            assembler.receiveBatch(new CandidateBatch(stream, kind, batchSequence, generation, dependencies, changes));
        }

        @Override
        public void onSealed() {}
    }
}

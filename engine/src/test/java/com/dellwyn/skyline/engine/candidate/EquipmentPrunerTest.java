package com.dellwyn.skyline.engine.candidate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.engine.storage.TruckStore;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class EquipmentPrunerTest {
    private static final int SLOT_COUNT = 8_000;
    private static final int NAME_COUNT = 40;

    private final SplittableRandom random = new SplittableRandom(1);
    private final TruckStore trucks = new TruckStore();
    private final List<LocalPruner> pruners = new ArrayList<>();

    @Test
    void prunersOfAllNamesTakeAboutAsMuchMemoryAsOneOfAllTrucks() {
        IntStream.range(0, SLOT_COUNT)
                .forEach(slot -> putTruck(slot, createTruck(slot, slot % NAME_COUNT, drawCriteria(), 1)));

        IntStream.range(0, NAME_COUNT).forEach(index -> pruners.add(createPruner("name" + index)));

        assertThat(countBytes()).isLessThan(3 * createPruner("").countBytes());
    }

    @Test
    void prunerShrinksAfterItsTrucksChangeTheirEquipment() {
        for (int nameIndex = 0; nameIndex < 8; nameIndex++) {
            pruners.add(createPruner("name" + nameIndex));
            for (int slot = 0; slot < SLOT_COUNT; slot++) {
                putTruck(slot, createTruck(slot, nameIndex, drawCriteria(), 1));
            }
            endBatch();
        }

        assertThat(countBytes()).isLessThan(2 * createPruner("").countBytes());
    }

    /** No truck dominates another, so the stream must carry exactly those with the equipment. */
    @Test
    void streamKeepsThePartitionsSlotsWhileRowsAreReusedAndRebuilt() {
        int slotCount = 400;
        IntStream.range(0, slotCount)
                .forEach(slot -> putTruck(slot, createTruck(slot, slot % 2, Criteria.pack(slot, 0, slot), 1)));
        pruners.add(createPruner("name1"));
        CandidateStream stream =
                new CandidateStream(new Area(new Tile(0, -0.1, 0.1, -0.1, 0.1)), trucks, new ShippingCounters());
        pruners.getFirst().addStreams(List.of(stream));
        pruners.getFirst().startStreams(List.of(stream), List.of(new byte[0]));
        TruckStore shipped = new TruckStore();

        for (int batch = 0; batch < 200; batch++) {
            double share = batch / 25 % 2 == 0 ? 0.9 : 0.03;
            random.ints(random.nextInt(200), 0, slotCount)
                    .forEach(slot -> putTruck(
                            slot,
                            random.nextInt(8) == 0
                                    ? null
                                    : createTruck(
                                            slot,
                                            random.nextDouble() < share ? 1 : 0,
                                            Criteria.pack(slot, 0, slot),
                                            random.nextInt(5) == 0 ? 2 : 1)));
            endBatch();
            SlotChanges.decode(stream.changes.drain(), new SlotChanges.Visitor() {
                @Override
                public void onCandidate(int slot, byte[] truck) {
                    shipped.put(slot, truck);
                }

                @Override
                public void onEmpty(int slot) {
                    shipped.put(slot, null);
                }
            });

            for (int slot = 0; slot < slotCount; slot++) {
                boolean isExpected = trucks.contains(slot)
                        && TruckRecord.getEquipment(trucks.copyTruck(slot)).equals("name1");
                assertThat(shipped.holdsEqual(slot, isExpected ? trucks.copyTruck(slot) : null))
                        .as("slot %d after batch %d", slot, batch)
                        .isTrue();
            }
        }
    }

    private LocalPruner createPruner(String equipment) {
        return new LocalPruner(
                TruckSelector.parse(equipment),
                trucks,
                new StreamSet(),
                Parallelism.NONE,
                new ShippingCounters(),
                true);
    }

    private void putTruck(int slot, byte @Nullable [] truck) {
        trucks.put(slot, truck);
        pruners.forEach(pruner -> pruner.putTruck(slot, truck));
    }

    private void endBatch() {
        pruners.forEach(LocalPruner::updateStreams);
        pruners.replaceAll(LocalPruner::rebuildIfSparse);
    }

    private long countBytes() {
        return pruners.stream().mapToLong(LocalPruner::countBytes).sum();
    }

    private long drawCriteria() {
        return Criteria.pack(random.nextInt(4_000), random.nextInt(500), random.nextInt(1_100));
    }

    /** Most clouds with several fixes are scattered. */
    private byte[] createTruck(int slot, int nameIndex, long criteria, int fixCount) {
        byte[] record = TruckRecord.allocate(
                ("T" + slot).getBytes(UTF_8), ("name" + nameIndex).getBytes(UTF_8), criteria, 0, fixCount);
        for (int fix = 0; fix < fixCount; fix++) {
            TruckRecord.setFix(
                    record,
                    fix,
                    random.nextInt(360_000_000, 420_000_000),
                    random.nextInt(-990_000_000, -930_000_000),
                    1);
        }
        return Candidate.fromRecord(record);
    }
}

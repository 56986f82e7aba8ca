package com.dellwyn.skyline.engine.candidate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openjdk.jol.info.GraphStats;

/** Compares the usage that a {@link CandidateSource} reserves and reports with the size of its object graph. */
final class SourceMemoryTest {
    private static final int TRUCK_COUNT = 20_000;
    private static final int NAME_COUNT = 20;

    static {
        // Lets JOL read the fields of records and lambdas.
        System.setProperty("jol.magicFieldOffset", "true");
        System.setProperty("jol.skipHotspotSAAttach", "true");
        System.setProperty("jol.skipDynamicAttach", "true");
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final Recorder recorder = new Recorder();
    private final CandidateSource<String> source = new CandidateSource<>(
            0,
            IntStream.range(0, TRUCK_COUNT).mapToObj(this::createRecord).toArray(byte[][]::new),
            Map.of(),
            recorder,
            Parallelism.NONE,
            recorder);

    @Test
    void reportsItsBytesBeforeAndAfterTheSubscriptions() {
        assertThat(source.countBytes()).isCloseTo(measureBytes(), withinPercentage(15));
        subscribeZone("");
        assertThat(source.countBytes()).isCloseTo(measureBytes(), withinPercentage(15));
        subscribeNames();
        assertThat(source.countBytes()).isCloseTo(measureBytes(), withinPercentage(15));
    }

    @Test
    void prunersOfNamesTakeLittleMoreThanTheyReserve() {
        subscribeZone("none");
        long initialBytes = measureBytes();
        subscribeNames();
        assertThat(recorder.reservedBytes).isEqualTo(TRUCK_COUNT * LocalPruner.BYTES_PER_TRUCK);
        assertThat(measureBytes() - initialBytes).isCloseTo(recorder.reservedBytes, withinPercentage(15));
    }

    @Test
    void certificatesFollowTheBudget() {
        subscribeZone("");
        long initialBytes = measureBytes();
        long certificateBytes = TRUCK_COUNT * LocalPruner.BYTES_PER_TRUCK;
        recorder.isExhausted = true;
        subscribeNames();
        assertThat(measureBytes() - initialBytes).isLessThan(certificateBytes * 2 / 5);

        recorder.isExhausted = false;
        IntStream.range(0, NAME_COUNT).forEach(_ -> source.sealBatches());
        assertThat(measureBytes() - initialBytes).isGreaterThan(certificateBytes * 4 / 5);

        recorder.isExhausted = true;
        IntStream.rangeClosed(0, NAME_COUNT).forEach(_ -> source.sealBatches());
        assertThat(measureBytes() - initialBytes).isBetween(0L, certificateBytes * 2 / 5);
    }

    @Test
    void filterWhosePrunerDoesNotFitIsRefused() {
        subscribeZone("");
        long initialBytes = measureBytes();
        recorder.isExhausted = true;
        recorder.refusesFilters = true;

        subscribeNames();

        assertThat(recorder.refusedSubscriptions).hasSize(NAME_COUNT).doesNotContain("");
        assertThat(measureBytes()).isCloseTo(initialBytes, withinPercentage(2));
    }

    @Test
    void filtersThatOutgrowTheBudgetAreRefusedWithinTheEntry() {
        subscribeZone("");
        subscribeNames();
        recorder.refusesFilters = true;
        long initialBytes = source.countBytes();

        replaceTrucks(TRUCK_COUNT, 2 * TRUCK_COUNT);

        assertThat(source.countBytes()).isLessThan(initialBytes * 3 / 2);
        source.sealBatches();
        assertThat(recorder.refusedSubscriptions).hasSize(NAME_COUNT).doesNotContain("");
    }

    @Test
    void streamWhoseBatchDoesNotFitIsRefusedInsteadOfSealed() {
        subscribeZone("");
        subscribeZone("name0");
        recorder.refusesFilters = true;
        recorder.sealedSubscriptions.clear();

        replaceTrucks(0, TRUCK_COUNT);
        source.sealBatches();

        assertThat(recorder.refusedSubscriptions).containsExactly("name0");
        assertThat(recorder.sealedSubscriptions).containsExactly("");
    }

    private void replaceTrucks(int firstSlot, int endSlot) {
        int[] slots = IntStream.range(firstSlot, endSlot).toArray();
        source.applyEntry(
                1, slots, IntStream.of(slots).mapToObj(this::createRecord).toArray(byte[][]::new), Map.of());
    }

    private void subscribeNames() {
        IntStream.range(0, NAME_COUNT).forEach(index -> subscribeZone("name" + index));
    }

    private void subscribeZone(String equipment) {
        source.subscribe(equipment, new Tile(0, -0.1, 0.1, -0.1, 0.1), equipment, () -> FilterSet.EMPTY);
        source.sealBatches();
        source.applyInventory(equipment, new byte[0]);
        source.sealBatches();
    }

    private long measureBytes() {
        return GraphStats.parseInstance(source).totalSize();
    }

    private byte[] createRecord(int slot) {
        long criteria = Criteria.pack(random.nextInt(4_000), random.nextInt(500), random.nextInt(1_100));
        byte[] record = TruckRecord.allocate(
                ("T" + slot).getBytes(UTF_8), ("name" + slot % NAME_COUNT).getBytes(UTF_8), criteria, 0, 1);
        TruckRecord.setFix(
                record, 0, random.nextInt(360_000_000, 420_000_000), random.nextInt(-990_000_000, -930_000_000), 1);
        return record;
    }

    private static final class Recorder implements PrunerBudget, CandidateSource.Sink<String> {
        final List<String> sealedSubscriptions = new ArrayList<>();
        final List<String> refusedSubscriptions = new ArrayList<>();
        boolean refusesFilters;
        boolean isExhausted;
        long reservedBytes;

        @Override
        public boolean tryReserveBytes(long byteCount, boolean isSecondary) {
            reservedBytes += isExhausted ? 0 : byteCount;
            return !isExhausted;
        }

        @Override
        public boolean isExceededBySecondaries() {
            return isExhausted;
        }

        @Override
        public void onBatch(
                String subscription,
                CandidateBatch.Kind kind,
                long sequence,
                long generation,
                Map<Integer, Long> dependencies,
                byte[] changes) {
            sealedSubscriptions.add(subscription);
        }

        @Override
        public boolean tryReserveStreamBytes(long byteCount, boolean isSecondary) {
            return !(refusesFilters && isSecondary);
        }

        @Override
        public void onRefused(String subscription, long byteCount) {
            refusedSubscriptions.add(subscription);
        }

        @Override
        public void onSealed() {}
    }
}

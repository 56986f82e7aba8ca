package com.dellwyn.skyline.engine.zone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CutChanges;
import com.dellwyn.skyline.engine.stream.PartitionSummary;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openjdk.jol.info.GraphStats;

/** Compares the usage that a zone reports with the size of its object graph. */
class MemoryUsageTest {
    private static final int LAT_E7 = 390_000_000;
    private static final int LON_E7 = -960_000_000;
    private static final long CRITERIA = Criteria.pack(2_000, 400, 800);

    static {
        // Lets JOL read the fields of records and lambdas.
        System.setProperty("jol.magicFieldOffset", "true");
        System.setProperty("jol.skipHotspotSAAttach", "true");
        System.setProperty("jol.skipDynamicAttach", "true");
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final Recorder recorder = new Recorder();
    private final Zone zone = new Zone(
            new Tile(0, -0.02, 0.02, -0.02, 0.02),
            1,
            ZoneAssembler.Settings.DEFAULT,
            recorder,
            Parallelism.NONE,
            recorder);

    @ParameterizedTest
    @ValueSource(ints = {1, 32})
    void reportsTheBytesOfTrucks(int fixCount) {
        long emptyBytes = measureBytes();
        applyBatch(CandidateBatch.Kind.ANNOUNCEMENT, new PartitionSummary(20_000, 0).encode());
        applyBatch(CandidateBatch.Kind.SNAPSHOT, encodeTrucks(20_000, fixCount));

        assertThat(recorder.usage.getTotalBytes()).isCloseTo(measureBytes() - emptyBytes, withinPercentage(15));
    }

    @Test
    void reportsTheBytesOfStoredValuesAndWatches() {
        putTrucks(2_000, slot -> createTruck(slot, CRITERIA, 0, 2));
        openQuery(0);
        long firstBytes = measureBytes();
        long firstReportedBytes = recorder.usage.queryBytes();
        IntStream.range(1, 60).forEach(this::openQuery);

        assertThat(recorder.usage.queryBytes() - firstReportedBytes)
                .isCloseTo(measureBytes() - firstBytes, withinPercentage(20));
    }

    @Test
    void reportsTheMembersOfQueriesAmongDenseTrucks() {
        putTrucks(1_500, slot -> createTruck(slot, Criteria.pack(1_000 + slot, 400, slot), 0, 32));
        IntStream.range(0, 20).forEach(_ -> openQueryAmongTrucks());
        assertThat(zone.getDenseTruckCount()).isEqualTo(1_500);
        long firstBytes = measureBytes();
        long firstReportedBytes = recorder.usage.queryBytes();
        List<Query> queries =
                Stream.generate(this::openQueryAmongTrucks).limit(100).toList();

        assertThat(recorder.usage.queryBytes() - firstReportedBytes)
                .isCloseTo(measureBytes() - firstBytes, withinPercentage(20));
        long peakReportedBytes = recorder.usage.queryBytes();
        queries.forEach(zone::closeQuery);
        assertThat(peakReportedBytes - recorder.usage.queryBytes()).isGreaterThan(100L * 1_500 * 12);
    }

    @Test
    void failsBeforeItEncodesAnOversizedBatch() {
        putTrucks(1, slot -> createTruck(slot, CRITERIA, 0, 1));
        IntStream.range(0, 1_000).forEach(this::openQuery);
        recorder.entryCount = 0;

        assertThatThrownBy(() -> putTrucks(10_000, slot -> createTruck(slot, CRITERIA, 0, 1)))
                .hasMessage("over the limit");
        assertThat(recorder.entryCount).isZero();
    }

    @Test
    void zoneThatWaitsToLoadTakesLittleMemory() {
        assertThat(measureBytes()).isLessThan(100 << 10);
    }

    @Test
    void reservesItsFirstCutBeforeItAllocatesIt() {
        recorder.maxReservedBytes = 5 << 20;
        assertThatThrownBy(() -> putTrucks(20_000, slot -> createTruck(slot, drawCriteria(), slot, 1)))
                .hasMessage("reservation over the limit");
        assertThat(measureBytes()).as("only the assembler's tables").isLessThan(2 << 20);
    }

    @Test
    void reservationsCoverThePeakUsageOfTheFirstCut() {
        int truckCount = 40_000;
        byte[] snapshot = encodeTrucks(truckCount, 1);
        applyBatch(CandidateBatch.Kind.ANNOUNCEMENT, new PartitionSummary(truckCount, 0).encode());
        applyBatch(CandidateBatch.Kind.SNAPSHOT, snapshot);

        assertThat(recorder.peakUsageBytes)
                .as("peak usage of a first cut with %d trucks, against the highest reserved total", truckCount)
                .isLessThanOrEqualTo(recorder.peakReservedTotalBytes);
    }

    @Test
    void certificatesOfAGrowingZoneAreReservedBesideItsNewSlots() {
        putTrucks(2_000, this::createScatteredTruck);
        recorder.maxUnreservedBytes = 0;

        putTrucks(20_000, this::createScatteredTruck);

        assertThat(recorder.maxUnreservedBytes).isLessThan(1 << 20);
    }

    @Test
    void batchesThatWaitForACutAreReported() {
        putTrucks(1, this::createScatteredTruck);
        long initialBytes = recorder.usage.getTotalBytes();
        byte[] changes = encodeTrucks(20_000, 1);
        StreamId stream = new StreamId(0, 1, 1);
        zone.getAssembler()
                .receiveBatch(new CandidateBatch(
                        stream, CandidateBatch.Kind.ANNOUNCEMENT, 1, 0, Map.of(), new PartitionSummary(1, 0).encode()));
        zone.getAssembler()
                .receiveBatch(new CandidateBatch(stream, CandidateBatch.Kind.SNAPSHOT, 1, 0, Map.of(), changes));

        zone.reportLoadingUsage();

        assertThat(recorder.usage.getTotalBytes() - initialBytes).isEqualTo(changes.length);
    }

    private byte[] encodeTrucks(int truckCount, int fixCount) {
        SlotChanges changes = new SlotChanges();
        for (int slot = 0; slot < truckCount; slot++) {
            changes.addCandidate(slot, createTruck(slot, drawCriteria(), random.nextInt(10_000_000), fixCount));
        }
        return changes.drain();
    }

    private byte[] createScatteredTruck(int slot) {
        return createTruck(slot, drawCriteria(), random.nextInt(10_000_000), 1);
    }

    private void applyBatch(CandidateBatch.Kind kind, byte[] changes) {
        zone.getAssembler().receiveBatch(new CandidateBatch(new StreamId(0, 1, 1), kind, 0, 0, Map.of(), changes));
        var _ = zone.advanceCut();
    }

    private long measureBytes() {
        return GraphStats.parseInstance(zone).totalSize();
    }

    private long drawCriteria() {
        return Criteria.pack(random.nextInt(4_000), random.nextInt(500), random.nextInt(1_100));
    }

    /** The first fix is the northernmost. */
    private byte[] createTruck(int slot, long criteria, int offsetE7, int fixCount) {
        byte[] record = TruckRecord.allocate(("T" + slot).getBytes(UTF_8), new byte[0], criteria, 0, fixCount);
        int lonE7 = LON_E7 + random.nextInt(offsetE7 + 1);
        for (int fix = 0; fix < fixCount; fix++) {
            TruckRecord.setFix(record, fix, LAT_E7 + offsetE7 - (fix == 0 ? 0 : random.nextInt(100, 30_000)), lonE7, 1);
        }
        return Candidate.fromRecord(record);
    }

    private void putTrucks(int count, IntFunction<byte[]> factory) {
        zone.applyChanges(createChanges(count, factory));
    }

    private static CutChanges createChanges(int count, IntFunction<byte[]> factory) {
        return new CutChanges(
                new long[] {count},
                IntStream.range(0, count).toArray(),
                IntStream.range(0, count).mapToObj(factory).toArray(byte[][]::new));
    }

    private void openQuery(int index) {
        Point pickup = Point.fromE7(LAT_E7 + 1_000_000 + 1_000 * index, LON_E7);
        zone.openQuery(new QueryParameters(pickup, 0.4, Criteria.WORST, Long.MAX_VALUE, false), recorder);
    }

    private Query openQueryAmongTrucks() {
        Point pickup = Point.fromE7(LAT_E7 - random.nextInt(30_000), LON_E7);
        return zone.openQuery(new QueryParameters(pickup, 0.4, Criteria.WORST, Long.MAX_VALUE, false), recorder);
    }

    private static final class Recorder implements MemoryBudget, AnswerSink, Upstream {
        Usage usage = Usage.NONE;
        long entryCount;
        long maxReservedBytes = Long.MAX_VALUE;
        long peakUsageBytes;

        /** The highest sum of a reservation and the last usage before it, which is what a coordinator charges. */
        long peakReservedTotalBytes;

        /** The most by which a report has exceeded the previous one and every reservation. */
        long maxUnreservedBytes;

        @Override
        public void reserveBytes(long byteCount) {
            peakReservedTotalBytes = Math.max(peakReservedTotalBytes, usage.getTotalBytes() + byteCount);
            if (byteCount > maxReservedBytes) {
                throw new IllegalStateException("reservation over the limit");
            }
        }

        @Override
        public void checkUsage(Usage newUsage) {
            maxUnreservedBytes = Math.max(
                    maxUnreservedBytes,
                    newUsage.getTotalBytes() - Math.max(usage.getTotalBytes(), peakReservedTotalBytes));
            usage = newUsage;
            peakUsageBytes = Math.max(peakUsageBytes, usage.getTotalBytes());
            if (usage.getTotalBytes() > 100 << 20) {
                throw new IllegalStateException("over the limit");
            }
        }

        @Override
        public void onUpsert(byte[] truck, double probability) {
            entryCount++;
        }

        @Override
        public void onRemoval(byte[] truck) {
            entryCount++;
        }

        @Override
        public void onChangesComplete() {}

        @Override
        public void sendFilters(long subscription, byte[] difference) {}

        @Override
        public void sendInventory(StreamId stream, byte[] inventory) {}

        @Override
        public void resubscribe(StreamId stream) {}
    }
}

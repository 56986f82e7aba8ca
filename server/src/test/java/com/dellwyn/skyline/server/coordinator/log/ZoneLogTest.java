package com.dellwyn.skyline.server.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.assembly.ZoneTable;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.storage.TruckStore;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.engine.stream.ZoneLogEntry;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.QuerySpec;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.simulation.SimulatedNetwork;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One writer and one standby, with a zone so large that its checkpoint has several parts. */
final class ZoneLogTest implements Upstream {
    private static final Tile TILE = Tile.coverFace(0);
    private static final ZoneKey KEY = ZoneKeys.create(TILE, "", 0);
    private static final int SLOT_COUNT = 30_000;

    private final Simulation simulation = new Simulation(1);
    private final RandomGenerator random = simulation.getRandom();
    private final SimulatedNetwork network = new SimulatedNetwork(simulation);
    private final SimulatedProcess owner = new SimulatedProcess(simulation, 1);
    private final SimulatedProcess fallback = new SimulatedProcess(simulation, 2);
    private final TruckStore trucks = new TruckStore();
    private final ZoneAssembler assembler =
            new ZoneAssembler(new Area(TILE), 1, ZoneAssembler.Settings.DEFAULT, trucks, this);
    private final LogWriter writer =
            new LogWriter(KEY, 1, assembler, network.createChannels(owner), new CheckpointPacer(owner));

    private boolean hasMemory = true;
    private final StandbyRegistry standbys = new StandbyRegistry(fallback, (_, _) -> hasMemory);
    private List<Integer> standbyNodeIds = List.of(2);
    private long sequence;

    ZoneLogTest() {
        network.startServer(fallback, List.of(standbys));
        runTick(SLOT_COUNT);
    }

    @AfterEach
    void closeSimulation() {
        simulation.close();
    }

    @Test
    void checkpointInPartsAndLaterEntriesGiveTheOwnersTrucks() {
        runTicks(3);
        assertThat(standbys.countReadyStandbys()).isZero();

        runTicks(60);

        assertThat(standbys.countReadyStandbys()).isEqualTo(1);
        assertEqualsOwner(openReader(Set.of()));
    }

    @Test
    void standbyLearnsWithoutANewCutThatTheOwnerHasNoClients() {
        runTicks(20);
        assertThat(standbys.isServedElsewhere(KEY)).isTrue();

        writer.appendRecord(null, false);
        simulation.runFor(Duration.ofMillis(100));

        assertThat(standbys.isServedElsewhere(KEY)).isFalse();
    }

    @Test
    void standbyThatOutgrowsTheLimitIsDiscarded() {
        runTicks(20);
        assertThat(standbys.countReadyStandbys()).isEqualTo(1);

        hasMemory = false;
        standbys.trimTails();

        assertThat(standbys.countTakeoverTrucks()).isZero();
    }

    @Test
    void brokenStreamLeavesItsStandbyUntilANewCheckpointIsComplete() {
        runTicks(20);
        long lastSequence = sequence;

        network.resetConnections(1, 2);
        runTicks(3);
        assertThat(openReader(Set.of()).readEntries().getLast().cut()).containsExactly(lastSequence);

        runTicks(10);
        assertEqualsOwner(openReader(Set.of()));
    }

    @Test
    void replayBeginsAtTheOldestHeldCutOrHalfASecondBeforeTheLast() {
        runTicks(80);
        long heldSequence = sequence - 30;

        Standby.Reader reader = openReader(Set.of(List.of(heldSequence), List.of(sequence)));
        assertThat(reader.readTable().getCut()).containsExactly(heldSequence);
        reader.close();

        assertThat(openReader(Set.of()).readEntries()).hasSizeBetween(5, 6);
    }

    @Test
    void specsOutliveTheirQueriesOnlyWithinTheTail() {
        QuerySpec shared = QuerySpec.newBuilder().setThreshold(0.1).build();
        QuerySpec old = QuerySpec.newBuilder().setThreshold(0.2).build();
        QuerySpec recent = QuerySpec.newBuilder().setThreshold(0.3).build();
        List.of(shared, shared, old, recent).forEach(spec -> writer.onSpecChanged(spec, true));
        runTicks(20);
        List.of(shared, old).forEach(spec -> writer.onSpecChanged(spec, false));
        runTicks(20);
        writer.onSpecChanged(recent, false);
        runTicks(2);

        assertThat(openReader(Set.of()).listSpecs()).containsExactlyInAnyOrder(shared, recent);
    }

    @Test
    void pastMovesLeaveTheStandbyWithoutCuts() {
        runTicks(20);
        writer.onSpecChanged(createSpec(0), true);
        for (int revision = 1; revision <= 100; revision++) {
            writer.onSpecChanged(createSpec(revision - 1), false);
            writer.onSpecChanged(createSpec(revision), true);
            runIdleTick(Duration.ofMillis(100));
        }

        assertThat(standbys.findSource(KEY).orElseThrow().getTailBytes()).isLessThan(1_000);
        assertThat(openReader(Set.of(List.of(sequence))).listSpecs())
                .contains(createSpec(100))
                .hasSizeLessThan(10);
    }

    @Test
    void retentionCountsFromTheEndOfTheStream() {
        runTicks(20);
        runIdleTick(Duration.ofMinutes(1));

        writer.closeStreams(true);

        runIdleTick(Duration.ofSeconds(29));
        assertThat(standbys.findSource(KEY)).isPresent();
        runIdleTick(Duration.ofSeconds(2));
        assertThat(standbys.findSource(KEY)).isEmpty();
    }

    @Test
    void standbyIsReleasedOnlyAfterItsStreamAndItsReadersHaveEnded() {
        runTicks(20);
        standbys.discardEndedWithoutReaders(KEY);
        Standby.Reader reader = openReader(Set.of());
        writer.closeStreams(true);
        runIdleTick(Duration.ofSeconds(1));

        standbys.discardEndedWithoutReaders(KEY);
        assertThat(standbys.estimateBytes()).isPositive();

        reader.close();
        standbys.discardEndedWithoutReaders(ZoneKeys.create(TILE, "", 1));
        assertThat(standbys.estimateBytes()).isPositive();

        standbys.discardEndedWithoutReaders(KEY);
        assertThat(standbys.estimateBytes()).isZero();
    }

    @Test
    void slowReaderKeepsItsEntriesUpToTheSizeOfTheTail() {
        runTicks(20);
        Standby.Reader reader = openReader(Set.of());
        reader.readTable();
        reader.readEntries();
        runTicks(100);
        assertThat(reader.readEntries()).hasSize(100);

        for (int count = 0; count < 30; count++) {
            runTick(SLOT_COUNT);
        }

        assertThat(reader.hasGap()).isTrue();
        assertThat(reader.readEntries()).isEmpty();
    }

    @Test
    void refusedStandbyIsOfferedAgainAndAnUnneededOneIsDiscarded() {
        hasMemory = false;
        network.resetConnections(1, 2);
        runTicks(30);
        assertThat(standbys.findSource(KEY)).isEmpty();

        hasMemory = true;
        runTicks(20);
        assertThat(standbys.countReadyStandbys()).isEqualTo(1);

        standbyNodeIds = List.of();
        runTicks(60);
        assertThat(standbys.findSource(KEY)).isEmpty();
    }

    @Override
    public void sendFilters(long subscription, byte[] difference) {}

    @Override
    public void sendInventory(StreamId stream, byte[] inventory) {}

    @Override
    public void resubscribe(StreamId stream) {}

    private Standby.Reader openReader(Set<List<Long>> heldCuts) {
        return standbys.findSource(KEY).orElseThrow().openReader(heldCuts, () -> {});
    }

    private void assertEqualsOwner(Standby.Reader reader) {
        ZoneTable table = reader.readTable();
        reader.readEntries().forEach(table::applyEntry);
        assertThat(EntryCodec.encodeEntry(table.createCheckpoint())
                        .build()
                        .equals(EntryCodec.encodeEntry(assembler.createCheckpoint())
                                .build()))
                .as("the standby has the owner's cut, trucks and origins")
                .isTrue();
    }

    private static QuerySpec createSpec(int latE7) {
        return QuerySpec.newBuilder().setLatE7(latE7).build();
    }

    private void runIdleTick(Duration duration) {
        writer.appendRecord(null, true);
        simulation.runFor(duration);
        standbys.trimTails();
    }

    private void runTicks(int count) {
        for (int index = 0; index < count; index++) {
            runTick(300);
        }
    }

    private void runTick(int changeCount) {
        int[] slots = random.ints(changeCount, 0, SLOT_COUNT).distinct().toArray();
        ZoneLogEntry entry = new ZoneLogEntry(
                new long[] {++sequence},
                slots,
                Arrays.stream(slots)
                        .mapToObj(slot -> random.nextInt(5) == 0 ? null : createTruck(slot))
                        .toArray(byte[][]::new),
                Arrays.stream(slots).asLongStream().toArray());
        assembler.restoreEntry(entry);
        writer.appendRecord(entry, true);
        for (int index = 0; index < slots.length; index++) {
            trucks.put(slots[index], entry.trucks()[index]);
        }
        writer.updateStreams(standbyNodeIds, owner.getMonotonicNs());
        simulation.runFor(Duration.ofMillis(100));
        standbys.trimTails();
    }

    private byte[] createTruck(int slot) {
        byte[] id = ("T" + slot).getBytes(StandardCharsets.UTF_8);
        byte[] record = TruckRecord.allocate(id, new byte[0], Criteria.pack(random.nextInt(1_000), 0, 0), 0, 1);
        TruckRecord.setFix(record, 0, 390_000_000, -960_000_000, 1);
        return Candidate.fromRecord(record);
    }
}

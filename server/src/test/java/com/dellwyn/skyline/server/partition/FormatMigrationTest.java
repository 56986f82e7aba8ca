package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.partition.handoff.RowCollector;
import com.dellwyn.skyline.server.partition.migration.Migration;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.partition.state.RowTable;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.Snapshots;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.Command.StepCase;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.RowList;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import com.dellwyn.skyline.server.runtime.VersionRange;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays logs that released versions applied. See src/test/golden/WritePartitionLog.java. */
class FormatMigrationTest {
    /** An entry, and the snapshot that its release took after it. */
    private record Step(Command command, List<byte[]> snapshot) {}

    /** Snapshots include the results of batches, so the outcomes must be the recorded ones too. */
    @ParameterizedTest
    @CsvSource({
        "0.1.0, EXPIRE_TOMBSTONES",
        "0.2.0, EXPIRE_POSITIONS",
        "0.3.0, EXPIRE_POSITIONS",
        "0.4.0, EXPIRE_POSITIONS",
        "0.5.0, EXPIRE_POSITIONS",
        "0.6.0, EXPIRE_POSITIONS"
    })
    void replayFromAnySnapshotGivesTheStateThatTheEntriesGaveThen(String release, StepCase lastStep)
            throws IOException {
        List<Step> steps = readSteps(release);
        PartitionState fromStart = Migration.createState(0);
        PartitionState fromSnapshot = Migration.createState(0);
        for (Step step : steps) {
            PartitionState expected = Migration.restoreState(0, step.snapshot());
            for (PartitionState state : List.of(fromStart, fromSnapshot)) {
                state.apply(expected.getSequence(), step.command());
                assertThat(captureChunks(state))
                        .as("entry %d", expected.getSequence())
                        .isEqualTo(captureChunks(expected));
            }
            fromSnapshot =
                    Migration.restoreState(0, Snapshots.captureState(expected).get());
        }
        assertThat(steps)
                .extracting(step -> step.command().getStepCase())
                .containsAll(EnumSet.range(StepCase.UPDATES, lastStep));
    }

    /** Nodes of 0.7.0 apply the same entries and install these snapshots until the upgrade is finalized. */
    @Test
    void entriesOfFormatSevenGiveTheSnapshotBytesOfTheirRelease() throws IOException {
        List<Step> steps = readSteps("0.7.0");
        PartitionState state = Migration.createState(0);
        for (Step step : steps) {
            state.apply(state.getSequence() + 1, step.command());

            assertThat(List.of(captureChunks(state), captureChunks(Migration.restoreState(0, step.snapshot()))))
                    .as("entry %d", state.getSequence())
                    .containsOnly(
                            step.snapshot().stream().map(ByteString::copyFrom).toList());
        }
        assertThat(steps)
                .extracting(step -> step.command().getStepCase())
                .containsAll(EnumSet.range(StepCase.UPDATES, StepCase.RESTART))
                .contains(StepCase.RESTORE, StepCase.EXPIRE_HOLDS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"})
    void upgradeAfterAnyEntryKeepsEveryRowAndEveryRememberedRemoval(String release) throws IOException {
        for (Step step : readSteps(release)) {
            PartitionState state = Migration.restoreState(0, step.snapshot());
            List<Object> rows = streamRows(state)
                    .<Object>map(FormatMigrationTest::describeRow)
                    .toList();
            Map<ByteString, Long> removalTimesMs = findFreedRemovals(state);

            upgradeState(state, 0);
            PartitionState upgraded =
                    Snapshots.restoreState(0, Snapshots.captureState(state).get());

            assertThat(streamRows(upgraded).<Object>map(FormatMigrationTest::describeRow))
                    .containsAll(rows);
            Map<ByteString, Long> upgradedTimesMs = findFreedRemovals(upgraded);
            streamRows(upgraded).forEach(row -> upgradedTimesMs.put(Rows.getId(row), Rows.getRemovalTimeMs(row)));
            assertThat(upgradedTimesMs).containsAllEntriesOf(removalTimesMs);
        }
    }

    /** Format 6 kept 24,000 of them in its directory, and the others in rows. */
    @Test
    void expiredRemovalsBecomeRowsThatARetentionFrees() throws IOException {
        List<Step> steps = readRecording("expired-removals-0.6.0");
        SimulatedPartition partition = new SimulatedPartition(0);
        steps.forEach(step -> partition.state.apply(partition.state.getSequence() + 1, step.command()));
        assertThat(captureChunks(partition.state))
                .isEqualTo(
                        captureChunks(Migration.restoreState(0, steps.getLast().snapshot())));
        assertThat(partition.state.getTrucks().getRowCount()).isEqualTo(10);

        upgradeState(partition.state, 0);

        assertThat(streamRows(partition.state).map(RowMessages::toUpdate))
                .allMatch(
                        update -> update.getRemove() && update.getFieldTimesMs().getExpiredRemoval() == 10)
                .extracting(Update::getTruckId)
                .hasSize(24_010)
                .doesNotHaveDuplicates();
        new RowCollector(partition, new SimulatedFleet(1)).expireTombstones(Duration.ofHours(1), 1);
        assertThat(partition.state.getTrucks().getRowCount()).isZero();
        assertThat(findFreedRemovals(partition.state)).isEmpty();
    }

    @Test
    void storedEquipmentGetsTheFormThatQueriesHave() throws IOException {
        assertThat(readSteps("0.2.0").stream()
                        .flatMap(step -> streamRows(Migration.restoreState(0, step.snapshot())))
                        .map(row -> RowMessages.toUpdate(row).getEquipment()))
                .containsOnly("", "e", "ee", "\u01f0");
    }

    @Test
    void positionTtlStartsAtTheUpgrade() throws IOException {
        PartitionState state = readSteps("0.1.0").reversed().stream()
                .map(step -> Migration.restoreState(0, step.snapshot()))
                .filter(restored -> restored.getTrucks().getTruckCount() > 1)
                .findFirst()
                .orElseThrow();

        upgradeState(state, 1_000);

        assertThat(countDueTrucks(state, 1_001)).isZero();
        assertThat(countDueTrucks(state, 1_000)).isEqualTo(state.getTrucks().getTruckCount());
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"})
    void corruptEntryOrSnapshotIsRefusedOrLeavesAStateThatCanBeRestored(String release) throws IOException {
        List<Step> steps = readSteps(release);
        Set<Boolean> refusals = new HashSet<>();
        Fuzz.runSeeds(4_000, random -> {
            int stepIndex = random.nextInt(1, steps.size());
            List<byte[]> chunks = new ArrayList<>(steps.get(stepIndex - 1).snapshot());
            byte[] entry = steps.get(stepIndex).command().toByteArray();
            if (random.nextBoolean()) {
                entry = Fuzz.corruptBytes(entry, random);
            } else {
                int chunkIndex = random.nextInt(chunks.size());
                chunks.set(chunkIndex, Fuzz.corruptBytes(chunks.get(chunkIndex), random));
            }
            PartitionState state;
            Command command;
            try {
                state = Migration.restoreState(0, chunks);
                command = Migration.parseCommand(entry);
            } catch (IllegalArgumentException e) {
                refusals.add(true);
                return;
            }

            state.apply(state.getSequence() + 1, command);

            assertThat(captureChunks(Migration.restoreState(
                            0, Snapshots.captureState(state).get())))
                    .isEqualTo(captureChunks(state));
            refusals.add(false);
        });
        assertThat(refusals).containsOnly(true, false);
    }

    private static void upgradeState(PartitionState state, long elapsedMs) {
        state.apply(
                state.getSequence() + 1,
                Command.newBuilder()
                        .setFormatVersion(VersionRange.BUILD.max())
                        .setElapsedMs(elapsedMs)
                        .setUpdates(UpdateBatches.getDefaultInstance())
                        .build());
    }

    private static List<Object> describeRow(byte[] row) {
        return List.of(RowMessages.toUpdate(row), Rows.getVersion(row), Rows.getFlags(row));
    }

    /** Returns the removal times that new registrations would give the recorded trucks that have no row anywhere. */
    private static Map<ByteString, Long> findFreedRemovals(PartitionState state) {
        List<byte[]> chunks = Snapshots.captureState(state).get();
        int formatVersion =
                Snapshots.parseHeader(0, chunks, VersionRange.BUILD.max()).getFormatVersion();
        SimulatedPartition copy = new SimulatedPartition(0);
        copy.state = Migration.restoreState(0, chunks);
        copy.formatVersion = formatVersion;
        Map<ByteString, Long> timesMs = new HashMap<>();
        for (int index = 0; index < 5; index++) {
            ByteString id = ByteString.copyFromUtf8("T" + index);
            if (state.getTrucks().findSlot(id) == RowTable.NO_SLOT
                    && state.getPointers().findSlot(id) == RowTable.NO_SLOT) {
                UpdateBatch.Builder lookup = UpdateBatch.newBuilder()
                        .setSessionId(1)
                        .setNumber(index)
                        .addOperations(Operation.newBuilder().setTruckId(id).setFirstOwner(0));
                Grant grant = copy.executeBatch(lookup).getRedirects(0).getGrant();
                if (grant.hasExpiredRemovalMs()) {
                    timesMs.put(id, grant.getExpiredRemovalMs());
                }
            }
        }
        return timesMs;
    }

    private static long countDueTrucks(PartitionState state, long ttlMs) {
        return streamRows(state)
                .filter(state.createPositionExpiry(ttlMs)::isDue)
                .count();
    }

    private static Stream<byte[]> streamRows(PartitionState state) {
        RowRange rows = state.getTrucks().copyAll();
        return IntStream.range(0, rows.getSlotCount()).mapToObj(rows::getRow).filter(Objects::nonNull);
    }

    private static List<ByteString> captureChunks(PartitionState state) {
        return Snapshots.captureState(state).get().stream()
                .map(ByteString::copyFrom)
                .toList();
    }

    private static List<Step> readSteps(String release) throws IOException {
        return readRecording("partition-log-" + release);
    }

    private static List<Step> readRecording(String name) throws IOException {
        List<Step> steps = new ArrayList<>();
        try (InputStream input =
                new GZIPInputStream(FormatMigrationTest.class.getResourceAsStream("/golden/" + name + ".gz"))) {
            for (RowList step; (step = RowList.parseDelimitedFrom(input)) != null; ) {
                List<byte[]> parts =
                        step.getRowsList().stream().map(ByteString::toByteArray).toList();
                steps.add(new Step(Migration.parseCommand(parts.getFirst()), parts.subList(1, parts.size())));
            }
        }
        return steps;
    }
}

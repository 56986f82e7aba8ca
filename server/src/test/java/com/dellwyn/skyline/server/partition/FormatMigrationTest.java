package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.partition.state.Snapshots;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.Command.StepCase;
import com.dellwyn.skyline.server.proto.partition.RowList;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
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
        PartitionState fromStart = new PartitionState(0);
        PartitionState fromSnapshot = new PartitionState(0);
        for (Step step : steps) {
            PartitionState expected = Snapshots.restoreState(0, step.snapshot());
            for (PartitionState state : List.of(fromStart, fromSnapshot)) {
                state.apply(expected.getSequence(), step.command());
                assertThat(captureChunks(state))
                        .as("entry %d", expected.getSequence())
                        .isEqualTo(captureChunks(expected));
            }
            fromSnapshot =
                    Snapshots.restoreState(0, Snapshots.captureState(expected).get());
        }
        assertThat(steps)
                .extracting(step -> step.command().getStepCase())
                .containsAll(EnumSet.range(StepCase.UPDATES, lastStep));
    }

    @Test
    void storedEquipmentGetsTheFormThatQueriesHave() throws IOException {
        assertThat(readSteps("0.2.0").stream()
                        .flatMap(step -> streamRows(Snapshots.restoreState(0, step.snapshot())))
                        .map(row -> RowMessages.toUpdate(row).getEquipment()))
                .containsOnly("", "e", "ee", "\u01f0");
    }

    @Test
    void positionTtlStartsAtTheUpgrade() throws IOException {
        PartitionState state = readSteps("0.1.0").reversed().stream()
                .map(step -> Snapshots.restoreState(0, step.snapshot()))
                .filter(restored -> restored.getTrucks().getTruckCount() > 1)
                .findFirst()
                .orElseThrow();

        state.apply(
                state.getSequence() + 1,
                Command.newBuilder()
                        .setFormatVersion(Formats.VERSION)
                        .setElapsedMs(1_000)
                        .setUpdates(UpdateBatches.getDefaultInstance())
                        .build());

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
                state = Snapshots.restoreState(0, chunks);
                command = Formats.parseCommand(entry);
            } catch (IllegalArgumentException e) {
                refusals.add(true);
                return;
            }

            state.apply(state.getSequence() + 1, command);

            assertThat(captureChunks(Snapshots.restoreState(
                            0, Snapshots.captureState(state).get())))
                    .isEqualTo(captureChunks(state));
            refusals.add(false);
        });
        assertThat(refusals).containsOnly(true, false);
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
        List<Step> steps = new ArrayList<>();
        try (InputStream input = new GZIPInputStream(
                FormatMigrationTest.class.getResourceAsStream("/golden/partition-log-" + release + ".gz"))) {
            for (RowList step; (step = RowList.parseDelimitedFrom(input)) != null; ) {
                List<byte[]> parts =
                        step.getRowsList().stream().map(ByteString::toByteArray).toList();
                steps.add(new Step(Formats.parseCommand(parts.getFirst()), parts.subList(1, parts.size())));
            }
        }
        return steps;
    }
}

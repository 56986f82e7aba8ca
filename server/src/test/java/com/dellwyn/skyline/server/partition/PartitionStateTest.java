package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.fuzz.Fuzz;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.partition.export.CapturedPartition;
import com.dellwyn.skyline.server.partition.migration.Migration;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.Screenings;
import com.dellwyn.skyline.server.partition.state.Snapshots;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.Adopt;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Freeze;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.proto.partition.SnapshotHeader;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionStateTest {
    private static final ByteString ID = ByteString.copyFromUtf8("T1");

    private final SimulatedPartition partition = new SimulatedPartition(0);

    @Test
    void resentBatchReturnsItsFirstResultAlsoAfterASnapshot() {
        partition.createTruck(ID, 0);
        BatchResult first = partition.executeBatch(createUnstampedBatch(1, 1));
        partition.executeBatch(createUnstampedBatch(2, 1));
        partition.restartFromSnapshot();

        assertThat(partition.executeBatch(createUnstampedBatch(1, 1))).isEqualTo(first);
        assertThat(Rows.getVersion(partition.frames.getLast().changes().get(ID)))
                .isEqualTo(3);
    }

    @Test
    void abandonedBatchIsNotExecutedLater() {
        partition.createTruck(ID, 0);
        partition.executeBatch(createUnstampedBatch(2, 2));

        assertThat(partition.executeBatch(createUnstampedBatch(1, 1)).getOutcomesList())
                .isEmpty();
        assertThat(Rows.getVersion(partition.frames.getLast().changes().get(ID)))
                .isEqualTo(2);
    }

    @Test
    void screeningWithdrawsOnlyTheOperationsThatWouldChangeNothing() {
        partition.createTruck(ID, 0);
        Operation.Builder unknown = Operation.newBuilder().setTruckId(ByteString.copyFromUtf8("T2"));
        UpdateBatch batch = createUnstampedBatch(1, 1)
                .addOperations(
                        unknown.clone().addUpdates(FieldUpdate.newBuilder().setPrice(1)))
                .addOperations(Operation.newBuilder().setTruckId(ID))
                .addOperations(unknown)
                .build();

        Screening screening = partition.state.screenBatch(batch);
        BatchResult result = partition.executeBatch(Screenings.withdrawOperations(batch, screening).toBuilder());

        assertThat(screening.getResult().getOutcomesList()).containsExactly(Outcome.NOT_OWNER, Outcome.REDIRECTED);
        assertThat(result.getOutcomesList())
                .containsExactly(Outcome.APPLIED, Outcome.WITHDRAWN, Outcome.WITHDRAWN, Outcome.NOT_REGISTERED);
        assertThat(partition.executeBatch(batch.toBuilder().setResent(true))).isEqualTo(result);
    }

    @Test
    void directoryPartitionOfAnIdNeverChanges() {
        assertThat(TruckIds.computeHash(ByteString.copyFromUtf8("a")))
                .isEqualTo(HashCommon.murmurHash3(0xaf63dc4c8601ec8cL));
    }

    @Test
    void snapshotHoldsTheStateAtItsCaptureInBoundedChunks() {
        PartitionState state = new PartitionState(0);
        state.apply(1, createCreations(5_000, 1));
        Supplier<List<byte[]>> capture = Snapshots.captureState(state);
        RowRange expected = state.getTrucks().copyAll();
        state.apply(2, createCreations(6_000, 2));

        List<byte[]> chunks = capture.get();
        RowRange restored = Migration.restoreState(0, chunks).getTrucks().copyAll();

        assertThat(chunks).hasSizeGreaterThan(3).allMatch(chunk -> chunk.length < 1 << 20);
        assertThat(restored.getSlotCount()).isEqualTo(5_000);
        IntStream.range(0, 5_000)
                .forEach(slot -> assertThat(restored.getRow(slot)).isEqualTo(expected.getRow(slot)));
        assertThatThrownBy(() -> Migration.restoreState(0, chunks.subList(0, chunks.size() - 1)))
                .hasMessageContaining("snapshot row count");
    }

    @Test
    void removalLeavesNoByteOfTheLabels() {
        FieldUpdate removal = FieldUpdate.newBuilder().setRemove(true).build();
        partition.createTruck(ID, 0);
        partition.executeOperation(Operation.newBuilder().setTruckId(ID).addUpdates(removal));
        int rowBytes = partition.state.getTrucks().getRow(0).length;

        partition.executeOperation(Operation.newBuilder()
                .setTruckId(ID)
                .addUpdates(FieldUpdate.newBuilder().setCarrierId("acme"))
                .addUpdates(removal));

        assertThat(partition.state.getTrucks().getRow(0)).hasSize(rowBytes);
    }

    @Test
    void newerFormatVersionIsRefused() {
        byte[] entry =
                createCreations(1, 1).toBuilder().setFormatVersion(9).build().toByteArray();
        byte[] header = SnapshotHeader.newBuilder().setFormatVersion(9).build().toByteArray();

        assertThatThrownBy(() -> Migration.parseCommand(entry))
                .hasMessage("log entry has format_version 9, but this build reads 1 to 8");
        assertThatThrownBy(() -> Migration.restoreState(0, List.of(header)))
                .hasMessage("snapshot has format_version 9, but this build reads 1 to 8");
    }

    @Test
    void corruptedEntryIsRefusedByTheParserOrAppliesWithoutFailure() {
        partition.createTruck(ID, 0);
        FieldUpdate.Builder labels = FieldUpdate.newBuilder().setCarrierId("acme");
        labels.getTagsBuilder().addNames("hazmat");
        FieldUpdate.Builder hold = FieldUpdate.newBuilder();
        hold.getHoldBuilder().setHoldId(ID).setTtlMs(1);
        for (FieldUpdate.Builder update : List.of(labels, hold)) {
            partition.executeOperation(Operation.newBuilder().setTruckId(ID).addUpdates(update));
        }
        partition.commitCommand(
                Command.newBuilder().setFreeze(Freeze.newBuilder().setTarget(1).addAllTrucks(partition.listRows())));
        Command adopt = Command.newBuilder()
                .setFormatVersion(Formats.VERSION)
                .setAdopt(Adopt.newBuilder()
                        .setFreezeSequence(1)
                        .setTrucks(partition.state.getHandoffs().copyFrozenRows(1)))
                .build();
        Set<Boolean> refusals = new HashSet<>();
        Fuzz.runSeeds(20_000, random -> {
            byte[] entry =
                    Fuzz.corruptBytes((random.nextBoolean() ? adopt : createCreations(2, 1)).toByteArray(), random);
            Command command;
            try {
                command = Migration.parseCommand(entry);
            } catch (IllegalArgumentException exception) {
                refusals.add(true);
                return;
            }
            PartitionState state = Migration.createState(0);
            state.apply(1, command);
            assertIsUsable(
                    Migration.restoreState(0, Snapshots.captureState(state).get()));
            refusals.add(false);
        });
        assertThat(refusals).containsOnly(true, false);
    }

    @Test
    void corruptedSnapshotIsRefusedOrUsable() {
        partition.createTruck(ID, 0);
        partition.executeOperation(
                Operation.newBuilder().setTruckId(ByteString.copyFromUtf8("T2")).setFirstOwner(1));
        partition.commitCommand(
                Command.newBuilder().setFreeze(Freeze.newBuilder().setTarget(1).addAllTrucks(partition.listRows())));
        Set<Boolean> refusals = new HashSet<>();
        Fuzz.runSeeds(20_000, random -> {
            List<byte[]> chunks =
                    new ArrayList<>(Snapshots.captureState(partition.state).get());
            int index = random.nextInt(chunks.size());
            chunks.set(index, Fuzz.corruptBytes(chunks.get(index), random));
            PartitionState state;
            try {
                state = Migration.restoreState(0, chunks);
            } catch (IllegalArgumentException exception) {
                refusals.add(true);
                return;
            }
            assertIsUsable(state);
            refusals.add(false);
        });
        assertThat(refusals).containsOnly(true, false);
    }

    private static void assertIsUsable(PartitionState state) {
        RowRange rows = state.getTrucks().copyAll();
        // A snapshot may name free slots, which have no row.
        assertThat(IntStream.range(0, rows.getSlotCount())
                        .mapToObj(rows::getRow)
                        .filter(Objects::nonNull))
                .hasSize(state.getTrucks().getRowCount())
                .allMatch(row -> Messages.toTruck(row).getFixesCount() <= TruckRecord.MAX_FIX_COUNT);
        assertThat(new CapturedPartition(state, CapturedPartition.summarizeState(state))
                        .getSummary()
                        .getTruckCount())
                .isLessThanOrEqualTo(rows.getSlotCount());
    }

    private static Command createCreations(int truckCount, int batchNumber) {
        UpdateBatch.Builder batch = UpdateBatch.newBuilder().setNumber(batchNumber);
        for (int index = 0; index < truckCount; index++) {
            batch.addOperations(Operation.newBuilder()
                    .setTruckId(ByteString.copyFromUtf8("T" + index))
                    .setGrant(Grant.newBuilder().setOwnershipNumber(1))
                    .addUpdates(TestUpdates.createStoredTruck(0).toBuilder()
                            .setFixes(TestUpdates.encodeFixes(1 + index % 32, 0))));
        }
        return Command.newBuilder()
                .setFormatVersion(Formats.VERSION)
                .setUpdates(UpdateBatches.newBuilder().addBatches(batch))
                .build();
    }

    private static UpdateBatch.Builder createUnstampedBatch(long number, long firstPendingNumber) {
        return UpdateBatch.newBuilder()
                .setSessionId(7)
                .setNumber(number)
                .setFirstPendingNumber(firstPendingNumber)
                .addOperations(Operation.newBuilder()
                        .setTruckId(ID)
                        .addUpdates(FieldUpdate.newBuilder().setPrice(5)));
    }
}

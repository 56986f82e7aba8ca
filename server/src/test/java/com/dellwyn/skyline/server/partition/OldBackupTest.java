package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.partition.export.CapturedPartition;
import com.dellwyn.skyline.server.partition.handoff.LeaderTasks;
import com.dellwyn.skyline.server.partition.handoff.RowCollector;
import com.dellwyn.skyline.server.partition.routing.UpdateValidator;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.simulation.SimulatedProcess;
import com.dellwyn.skyline.server.simulation.Simulation;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup is imported some time after its truck was removed. */
class OldBackupTest {
    private static final FieldUpdate TRUCK = TestUpdates.createStoredTruck(-90);
    private static final FieldUpdate REMOVAL =
            FieldUpdate.newBuilder().setRemove(true).build();
    private static final FieldUpdate NEWER_POSITION =
            FieldUpdate.newBuilder().setFixes(TRUCK.getFixes()).setTimeMs(900).build();
    private static final List<FieldUpdate> PARTIAL_UPDATES = List.of(
            TRUCK.toBuilder().clearPrice().build(),
            FieldUpdate.newBuilder().setPrice(7_000).build());

    private SimulatedPartition partition = new SimulatedPartition(0);

    @Test
    void removalHoldsWhileItsTombstoneLasts() {
        assertRemovalHoldsAfter(Duration.ofHours(10));
    }

    @Test
    void removalHoldsAfterItsTombstoneHasExpired() {
        assertRemovalHoldsAfter(Duration.ofHours(50));
    }

    @Test
    void expiredRemovalRemovesNoTruckThatPartialUpdatesCreated() {
        applyUpdate(TRUCK.toBuilder().setAvailable(false).build());
        Update truck = exportRow();
        applyUpdate(REMOVAL);
        Update removal = exportRow();
        expireTombstones();
        PARTIAL_UPDATES.forEach(this::applyUpdate);
        Update expected = exportRow();

        // The second round has a cluster that was restored from the newest backup.
        for (int round = 0; round < 2; round++) {
            assertThat(importRow(removal)).isEqualTo(Outcome.SUPERSEDED);
            assertThat(importRow(truck)).isEqualTo(Outcome.SUPERSEDED);
            assertThat(exportRow()).isEqualTo(expected);
            assertThat(partition.state.getTrucks().getTruckCount()).isOne();
            partition = new SimulatedPartition(0);
            importRow(expected);
        }
        applyUpdate(REMOVAL);
        PARTIAL_UPDATES.forEach(this::applyUpdate);
        assertThat(partition.state.getTrucks().getTruckCount()).isZero();
    }

    @Test
    void valuesOfAnExpiredTombstoneCompleteNoTruck() {
        applyUpdate(REMOVAL);
        PARTIAL_UPDATES.forEach(this::applyUpdate);
        Update removal = exportRow();
        expireTombstones();

        assertThat(importRow(removal)).isEqualTo(Outcome.SUPERSEDED);
        assertThat(partition.state.getTrucks().getRowCount()).isZero();
    }

    @Test
    @ExpectedToFail(
            value =
                    "a deleted incomplete truck leaves no times, so a backup restores a value that an update had replaced",
            withExceptions = AssertionError.class)
    void replacedValueOfADeletedIncompleteTruckCompletesNoTruck() {
        applyUpdate(FieldUpdate.newBuilder().setPrice(2_000).build());
        Update backup = exportRow();
        applyUpdate(FieldUpdate.newBuilder().setPrice(3_000).build());
        expireTombstones();

        importRow(backup);
        partition.nowMs = 1_000;
        applyUpdate(PARTIAL_UPDATES.getFirst());

        assertThat(exportRow().getPricePerMile()).isNotEqualTo(2);
    }

    /** An empty cluster took the truck's positions, and deleted them before the restore. */
    @Test
    void lostTruckIsRestoredAlthoughItsNewerPartialValuesWereDeleted() {
        applyUpdate(FieldUpdate.newBuilder()
                .setFixes(TRUCK.getFixes())
                .setTimeMs(900)
                .build());
        expireTombstones();

        importRow(createExportedTruck("T", 5));

        assertThat(partition.state.getTrucks().getTruckCount()).isOne();
    }

    /** An empty cluster took and deleted only a position, so no update replaced a value of the backup. */
    @Test
    void lostIncompleteTruckIsRestoredAlthoughItsNewerPositionWasDeleted() {
        Update backup = loseIncompleteTruck();
        applyUpdate(NEWER_POSITION);
        expireTombstones();

        assertBackupRestoresItsValues(backup);
    }

    /** The late price is older than that of the backup, so it did not replace that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostIncompleteTruckIsRestoredAlthoughAnOlderPriceWasDeletedToo(boolean deletesTwice) {
        Update backup = loseIncompleteTruck();
        applyUpdate(FieldUpdate.newBuilder().setPrice(1).setTimeMs(5).build());
        if (deletesTwice) {
            expireTombstones();
        }
        applyUpdate(NEWER_POSITION);
        expireTombstones();

        assertBackupRestoresItsValues(backup);
    }

    /** Returns the backup of a truck without a position, and replaces the partition with an empty one. */
    private Update loseIncompleteTruck() {
        applyUpdate(
                TRUCK.toBuilder().clearFixes().setAvailable(false).setTimeMs(10).build());
        Update backup = exportRow();
        partition = new SimulatedPartition(0);
        partition.nowMs = 1_000;
        return backup;
    }

    private void assertBackupRestoresItsValues(Update backup) {
        applyUpdate(NEWER_POSITION.toBuilder().setTimeMs(1_000).build());

        assertThat(importRow(backup)).isEqualTo(Outcome.APPLIED);
        assertThat(partition.state.getTrucks().getTruckCount()).isOne();
        assertThat(exportRow())
                .returns(backup.getPricePerMile(), Update::getPricePerMile)
                .returns(true, Update::hasAvailable)
                .returns(false, Update::getAvailable);
    }

    @Test
    void lostTruckIsRestoredAlthoughAnotherWasRemovedLater() {
        applyUpdate(REMOVAL.toBuilder().setTimeMs(900).build());
        expireTombstones();

        assertThat(importRow(createExportedTruck("lost", 5))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void backupFromBeforeARemovalThatFormatFiveEvictedIsRefused() {
        int truckCount = 25_500;
        partition.formatVersion = 5;
        expireRemovals(truckCount);
        assertThat(partition.state.getTrucks().getRowCount()).isZero();
        partition.formatVersion = Formats.VERSION;

        assertThat(partition.state.captureExpiredRemovals())
                .extracting(Rows::getRemovalTimeMs)
                .hasSize(truckCount - 2_000)
                .allMatch(timeMs -> timeMs >= 2_010);
        assertThat(importRow(createExportedTruck("T0", 5))).isEqualTo(Outcome.BACKUP_TOO_OLD);
        assertThat(importRow(createExportedTruck("T25000", 5))).isEqualTo(Outcome.SUPERSEDED);
        applyUpdate("T1", FieldUpdate.newBuilder().setPrice(1).setTimeMs(50_000).build());
        assertThat(importRow(createExportedTruck("T1", 5))).isEqualTo(Outcome.BACKUP_TOO_OLD);
        assertThat(partition.state.getTrucks().getTruckCount()).isZero();
        assertThat(importRow(createExportedTruck("lost", 3_000))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    @ExpectedToFail(value = "format 5 kept no id of an evicted removal", withExceptions = AssertionError.class)
    void removalThatFormatFiveEvictedHoldsInAClusterThatWasRestoredSince() {
        partition.formatVersion = 5;
        applyUpdate("T0", TRUCK.toBuilder().setTimeMs(5).build());
        Update backup = exportRow();
        expireRemovals(24_001);
        partition.formatVersion = Formats.VERSION;
        restoreCluster(exportFleet());

        importRow(backup);

        assertThat(partition.state.getTrucks().getTruckCount()).isZero();
    }

    @Test
    void removalsBeyondTheTableHoldAndLoseNoTruckInAClusterThatWasRestoredSince() {
        int truckCount = 25_500;
        expireRemovals(truckCount);
        List<Update> backup = exportFleet();
        assertThat(backup)
                .hasSize(truckCount)
                .allMatch(line -> line.getFieldTimesMs().hasExpiredRemoval());

        for (int round = 0; round < 2; round++) {
            for (String truckId : List.of("T0", "T23999", "T24000", "T25499")) {
                assertThat(importRow(createExportedTruck(truckId, 5))).isEqualTo(Outcome.SUPERSEDED);
            }
            assertThat(importRow(createExportedTruck("lost", 5))).isEqualTo(Outcome.APPLIED);
            assertThat(partition.state.getTrucks().getTruckCount()).isOne();

            restoreCluster(backup);
            scanAfter(Duration.ofMillis(1));
            assertThat(Set.copyOf(exportFleet()).equals(Set.copyOf(backup))).isTrue();
        }
    }

    @Test
    void removalBeyondTheTableIsProposedOnceAndTakesUpdatesLikeAnyOther() {
        expireRemovals(24_001);
        partition.advanceAge(Duration.ofHours(50));
        long sequence = partition.state.getSequence();
        new RowCollector(partition, new SimulatedFleet(1)).expireTombstones(1);
        assertThat(partition.state.getSequence()).isEqualTo(sequence);
        List<String> truckIds = List.of("T0", "T24000");

        // A price expires as in an incomplete truck, so the second round starts from the removal again.
        partition.nowMs = 100_000;
        truckIds.forEach(truckId -> applyUpdate(truckId, PARTIAL_UPDATES.getLast()));
        scanAfter(Duration.ofHours(50));
        partition.nowMs = 200_000;
        truckIds.forEach(truckId -> applyUpdate(truckId, PARTIAL_UPDATES.getFirst()));
        assertThat(partition.state.getTrucks().getTruckCount()).isZero();
        truckIds.forEach(truckId -> applyUpdate(truckId, PARTIAL_UPDATES.getLast()));
        assertThat(partition.state.getTrucks().getTruckCount()).isEqualTo(2);

        truckIds.forEach(truckId -> applyUpdate(truckId, REMOVAL));
        scanAfter(Duration.ofHours(50));
        assertThat(partition.state.getTrucks().getRowCount()).isOne();
        assertThat(exportFleet())
                .filteredOn(line -> truckIds.contains(line.getTruckId()))
                .extracting(line -> line.getFieldTimesMs().getExpiredRemoval())
                .containsExactly(200_002L, 200_002L);
    }

    @Test
    void expiredRemovalHoldsInAClusterThatWasRestoredSince() {
        applyUpdate(TRUCK);
        Update truck = exportRow();
        applyUpdate(REMOVAL);
        expireTombstones();
        List<Update> newBackup = exportFleet();

        // Each cluster is restored from the backup of the previous one.
        for (int round = 0; round < 3; round++) {
            partition = new SimulatedPartition(0);
            newBackup.forEach(this::importRow);
            assertThat(importRow(truck)).isEqualTo(Outcome.SUPERSEDED);
            assertThat(exportFleet()).isEqualTo(newBackup);

            expireTombstonesAfter(Duration.ofMillis(1));

            assertThat(importRow(truck)).isEqualTo(Outcome.SUPERSEDED);
            assertThat(exportFleet()).isEqualTo(newBackup);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void exportedExpiredRemovalKeepsNoPartialUpdatesFromCreatingTheTruck(int earlierUpdateCount) {
        applyUpdate(REMOVAL);
        expireTombstones();
        Update removal = exportFleet().getFirst();
        partition = new SimulatedPartition(0);
        partition.nowMs = 1_000;

        PARTIAL_UPDATES.subList(0, earlierUpdateCount).forEach(this::applyUpdate);
        importRow(removal);
        PARTIAL_UPDATES.subList(earlierUpdateCount, 2).forEach(this::applyUpdate);

        assertThat(exportFleet()).singleElement().returns(false, Update::getRemove);
        assertThat(partition.state.getTrucks().getTruckCount()).isOne();
    }

    @Test
    void ownExpiredRemovalChangesNothingAndLeavesNoRegistration() {
        applyUpdate(REMOVAL);
        expireTombstones();
        long byteCount = partition.state.getByteCount();
        List<Update> backup = exportFleet();

        for (int round = 0; round < 1_000; round++) {
            assertThat(importRow(backup.getFirst())).isEqualTo(Outcome.SUPERSEDED);
            expireTombstonesAfter(Duration.ofMillis(1));
        }

        assertThat(partition.state.getByteCount()).isEqualTo(byteCount);
        assertThat(exportFleet()).isEqualTo(backup);
    }

    /** An expiry changes no time, so the two lines tie. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiryOfAPositionIsRestoredInEitherOrder(boolean importsNewerFirst) {
        applyUpdate(TRUCK);
        Update older = exportRow();
        Update newer = older.toBuilder().setExpired(true).build();
        partition = new SimulatedPartition(0);

        (importsNewerFirst ? List.of(newer, older) : List.of(older, newer)).forEach(this::importRow);

        assertThat(exportRow()).isEqualTo(newer);
        assertThat(partition.frames.getLast().trucks()).isEmpty();
        assertThat(importRow(newer)).isEqualTo(Outcome.SUPERSEDED);
    }

    @Test
    void exportedExpiryExpiresNoOtherPosition() {
        applyUpdate(TRUCK.toBuilder().setTimeMs(5).build());
        Update expired = exportRow().toBuilder().setExpired(true).build();
        for (FieldUpdate.Builder stored : List.of(
                TRUCK.toBuilder().setTimeMs(6),
                TestUpdates.createStoredTruck(-91).toBuilder().setTimeMs(5))) {
            partition = new SimulatedPartition(0);
            applyUpdate(stored.build());

            assertThat(importRow(expired)).isEqualTo(Outcome.SUPERSEDED);
            assertThat(exportRow().getExpired()).isFalse();
        }
    }

    @Test
    void importedExpiredRemovalsLoseTheirRowsBeforeTheNextRegularScan() {
        expireRemovals(100);
        List<Update> backup = exportFleet();
        partition = new SimulatedPartition(0);
        RowCollector collector = new RowCollector(partition, new SimulatedFleet(1));
        collector.expireTombstones(1);

        backup.forEach(this::importRow);
        partition.advanceAge(Duration.ofMillis(1));
        collector.expireImportedRemovals(1);

        assertThat(partition.state.getTrucks().getRowCount()).isZero();
        assertThat(partition.state.getDueTombstoneFlag()).isFalse();
        assertThat(exportFleet()).containsExactlyInAnyOrderElementsOf(backup);
    }

    @Test
    void leaderDeletesTheRowsOfImportedExpiredRemovalsWithinSeconds() {
        expireRemovals(100);
        List<Update> backup = exportFleet();
        partition = new SimulatedPartition(0);
        try (Simulation simulation = new Simulation(1)) {
            LeaderTasks tasks = new LeaderTasks(
                    partition,
                    new SimulatedFleet(1),
                    _ -> true,
                    () -> TestUpdates.createView(List.of(List.of(1)), 0),
                    Duration.ZERO,
                    () -> false,
                    () -> 0,
                    new SimulatedProcess(simulation, 1));
            tasks.startTasks();
            simulation.runFor(Duration.ofSeconds(5));

            backup.forEach(this::importRow);
            partition.advanceAge(Duration.ofMillis(1));
            assertThat(partition.state.getTrucks().getRowCount()).isEqualTo(100);
            simulation.runFor(Duration.ofSeconds(2));

            assertThat(partition.state.getTrucks().getRowCount()).isZero();
            tasks.stopTasks();
        }
    }

    /** The first row then has a negative stored age. */
    @Test
    void wrongTimeOfAnExpiredRemovalIsLoweredByTheRetentionInANewPartition() {
        long hourMs = Duration.ofHours(1).toMillis();
        partition.nowMs = 60 * hourMs;
        partition.executeOperation(Operation.newBuilder()
                .setTruckId(ByteString.copyFromUtf8("T"))
                .setGrant(Grant.newBuilder().setEpoch(1).setExpiredRemovalMs(1_000 * hourMs))
                .addUpdates(FieldUpdate.newBuilder().setPrice(1).setTimeMs(60 * hourMs)));
        partition.restartFromSnapshot();

        assertThat(exportRow().getFieldTimesMs().getExpiredRemoval()).isEqualTo(36 * hourMs);
    }

    @Test
    void expiredRemovalWithAWrongTimeIsLoweredToNoEarlierThanItWasApplied() {
        long hourMs = Duration.ofHours(1).toMillis();
        partition.advanceAge(Duration.ofHours(10));
        partition.nowMs = 1_000 * hourMs;
        applyUpdate(REMOVAL);
        partition.nowMs = 60 * hourMs;
        expireTombstones();
        applyUpdate(FieldUpdate.newBuilder().setPrice(1).setTimeMs(60 * hourMs).build());

        applyUpdate(TRUCK.toBuilder().setTimeMs(9 * hourMs).build());

        assertThat(exportRow().getPricePerMile()).isEqualTo(0.001);
        assertThat(partition.state.getTrucks().getTruckCount()).isZero();
    }

    @Test
    void lineWithAnUpperBoundUndoesNoUpdateBelowIt() {
        Update.Builder line = createExportedTruck("T", 120_000).toBuilder();
        line.getFieldTimesMsBuilder().setUpperBound(120_000);
        applyUpdatesBelowATrackersTime();
        Update expected = exportRow();

        assertThat(importRow(line.build())).isEqualTo(Outcome.SUPERSEDED);
        assertThat(exportRow()).isEqualTo(expected);
        applyUpdate(REMOVAL.toBuilder().setTimeMs(3_000).build());
        assertThat(importRow(line.build())).isEqualTo(Outcome.SUPERSEDED);
        assertThat(partition.state.getTrucks().getTruckCount()).isZero();
    }

    @Test
    void lineWithAnUpperBoundCompletesATruckAndReplacesAnOlderOne() {
        Update.Builder line = createExportedTruck("T", 120_000).toBuilder().setPricePerMile(3);
        line.getFieldTimesMsBuilder().setUpperBound(120_000);
        for (FieldUpdate.Builder stored : List.of(
                TRUCK.toBuilder().setTimeMs(119_999),
                FieldUpdate.newBuilder().setFixes(TRUCK.getFixes()).setTimeMs(130_000))) {
            partition = new SimulatedPartition(0);
            applyUpdate(stored.build());

            assertThat(importRow(line.build())).isEqualTo(Outcome.APPLIED);
            assertThat(partition.state.getTrucks().getTruckCount()).isOne();
            assertThat(exportRow().getPricePerMile()).isEqualTo(3);
        }
    }

    /** Without {@code --old-export}, {@code import} sets {@code must_be_newest} in a line that may be of version 0.1.0. */
    @Test
    void lineWithoutFieldTimesUndoesNoUpdate() {
        Update.Builder line = createExportedTruck("T", 120_000).toBuilder()
                .clearFieldTimesMs()
                .setMustBeNewest(true);
        applyUpdatesBelowATrackersTime();
        Update expected = exportRow();

        assertThat(importRow(line.build())).isEqualTo(Outcome.NOT_NEWEST);
        assertThat(exportRow()).isEqualTo(expected);

        line.setObservedAtMs(120_001);
        assertThat(importRow(line.build())).isEqualTo(Outcome.APPLIED);
        assertThat(importRow(line.build())).isEqualTo(Outcome.SUPERSEDED);
    }

    /** Removes truck T0 at the time 10, T1 at 11, and so on. */
    private void expireRemovals(int truckCount) {
        List<Operation.Builder> operations = IntStream.range(0, truckCount)
                .mapToObj(index -> Operation.newBuilder().setTruckId(ByteString.copyFromUtf8("T" + index)))
                .toList();
        UpdateBatch.Builder removals = UpdateBatch.newBuilder().setSessionId(1);
        for (int index = 0; index < truckCount; index++) {
            removals.addOperations(operations
                    .get(index)
                    .setGrant(Grant.newBuilder().setEpoch(1).setSequence(partition.state.getSequence()))
                    .addUpdates(REMOVAL.toBuilder().setTimeMs(index + 10)));
        }
        partition.executeBatch(removals);
        scanAfter(Duration.ofHours(50));
    }

    private void applyUpdatesBelowATrackersTime() {
        applyUpdate(TRUCK.toBuilder().setTimeMs(1_000).build());
        applyUpdate(FieldUpdate.newBuilder()
                .setFixes(TRUCK.getFixes())
                .setTimeMs(120_000)
                .build());
        applyUpdate(FieldUpdate.newBuilder().setPrice(9_000).setTimeMs(2_000).build());
    }

    private static Update createExportedTruck(String truckId, long timeMs) {
        Update.Builder truck = TestUpdates.createTruck(truckId, 0).setObservedAtMs(timeMs);
        truck.getFieldTimesMsBuilder().setFullUpdate(timeMs);
        return truck.build();
    }

    /** Replaces the partition with a new one that has imported {@code backup}. */
    private void restoreCluster(List<Update> backup) {
        UpdateBatch.Builder lines = UpdateBatch.newBuilder().setSessionId(1);
        backup.forEach(line -> lines.addOperations(Operation.newBuilder()
                .setTruckId(line.getTruckIdBytes())
                .setGrant(Grant.newBuilder().setEpoch(1))
                .addUpdates(UpdateValidator.validateUpdate(line))));
        partition = new SimulatedPartition(0);
        partition.executeBatch(lines);
    }

    private List<Update> exportFleet() {
        return SimulatedFleet.exportRows(List.of(new CapturedPartition(partition.state))).orElseThrow().stream()
                .map(RowMessages::toUpdate)
                .toList();
    }

    private void expireTombstones() {
        expireTombstonesAfter(Duration.ofHours(50));
    }

    private void expireTombstonesAfter(Duration delay) {
        scanAfter(delay);
        assertThat(partition.state.getTrucks().getRowCount()).isZero();
    }

    private void scanAfter(Duration delay) {
        partition.advanceAge(delay);
        new RowCollector(partition, new SimulatedFleet(1)).expireTombstones(1);
        partition.restartFromSnapshot();
    }

    private Update exportRow() {
        return RowMessages.toUpdate(partition.state.getTrucks().getRow(0));
    }

    private Outcome importRow(Update exported) {
        return applyUpdate(exported.getTruckId(), UpdateValidator.validateUpdate(exported));
    }

    private void assertRemovalHoldsAfter(Duration delay) {
        applyUpdate(TestUpdates.createStoredTruck(-90));
        FieldUpdate backup = UpdateValidator.validateUpdate(
                RowMessages.toUpdate(partition.state.getTrucks().getRow(0)));
        applyUpdate(FieldUpdate.newBuilder().setRemove(true).build());
        partition.advanceAge(delay);
        new RowCollector(partition, new SimulatedFleet(1)).expireTombstones(1);

        applyUpdate(backup);

        assertThat(partition.state.getTrucks().getTruckCount()).isZero();
    }

    private void applyUpdate(FieldUpdate update) {
        applyUpdate("T", update);
    }

    private Outcome applyUpdate(String truckId, FieldUpdate update) {
        Operation.Builder operation = Operation.newBuilder().setTruckId(ByteString.copyFromUtf8(truckId));
        Grant grant = partition
                .executeOperation(operation.clone().setFirstOwner(0))
                .getRedirects(0)
                .getGrant();
        return partition
                .executeOperation(operation.setGrant(grant).addUpdates(update))
                .getOutcomes(0);
    }
}

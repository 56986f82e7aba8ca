package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.partition.routing.UpdateValidator;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A partition whose only clock is wrong for a while. */
class WrongClockTest {
    private static final long NOW_MS = 1_700_000_000_000L;
    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final FieldUpdate TRUCK = TestUpdates.createStoredTruck(-90);
    private static final FieldUpdate REMOVAL =
            FieldUpdate.newBuilder().setRemove(true).build();

    private final SimulatedPartition partition = new SimulatedPartition(0);

    @Test
    void timeFromAClockThatWasAheadBlocksOnlyOlderUpdates() {
        applyUpdate(partition, NOW_MS, createPrice(1, NOW_MS));
        applyUpdate(partition, NOW_MS + DAY_MS, REMOVAL);
        applyUpdate(partition, NOW_MS + DAY_MS, TRUCK);
        partition.advanceAge(Duration.ofSeconds(10));

        assertThat(applyUpdate(partition, NOW_MS + 20_000, createPrice(2, NOW_MS + 9_000)))
                .isEqualTo(Outcome.SUPERSEDED);
        partition.restartFromSnapshot();
        assertThat(applyUpdate(partition, NOW_MS + 20_000, createPrice(3, NOW_MS + 11_000)))
                .isEqualTo(Outcome.APPLIED);
        assertThat(exportRow(partition).getRemove()).isFalse();
        applyUpdate(
                partition,
                NOW_MS + 20_000,
                REMOVAL.toBuilder().setTimeMs(NOW_MS + 12_000).build());
        assertThat(exportRow(partition).getRemove()).isTrue();
    }

    @Test
    void clockThatIsBehindLowersNoTimeOfAClient() {
        applyUpdate(partition, NOW_MS, createPrice(1, NOW_MS));
        applyUpdate(partition, NOW_MS + 5, TRUCK);

        assertThat(applyUpdate(partition, NOW_MS - DAY_MS, createPrice(2, NOW_MS - DAY_MS + 9)))
                .isEqualTo(Outcome.SUPERSEDED);
        assertThat(applyUpdate(partition, NOW_MS + 9, createPrice(1, NOW_MS))).isEqualTo(Outcome.SUPERSEDED);
    }

    @Test
    void backupWithWrongTimesRestoresWholeAndUndoesNoLaterUpdate() {
        applyUpdate(partition, NOW_MS + DAY_MS, REMOVAL);
        applyUpdate(partition, NOW_MS + DAY_MS, TRUCK);
        FieldUpdate backup = UpdateValidator.validateUpdate(exportRow(partition));
        SimulatedPartition restored = new SimulatedPartition(0);
        SimulatedPartition live = new SimulatedPartition(0);

        applyUpdate(restored, NOW_MS, backup);
        assertThat(exportRow(restored)).isEqualTo(exportRow(partition));
        applyUpdate(restored, NOW_MS, createPrice(7_000, NOW_MS + 100));
        assertThat(applyUpdate(restored, NOW_MS, backup)).isEqualTo(Outcome.SUPERSEDED);
        applyUpdate(live, NOW_MS, createPrice(7_000, NOW_MS + 100));
        applyUpdate(live, NOW_MS, backup);

        assertThat(exportRow(restored).getPricePerMile()).isEqualTo(7);
        assertThat(exportRow(live).getPricePerMile()).isEqualTo(7);
        assertThat(live.frames.getLast().trucks()).hasSize(1);
    }

    @Test
    void timeFromAClockThatWasAMinuteAheadBlocksNoUpdate() {
        applyUpdate(partition, NOW_MS + 60_000, TRUCK);
        partition.advanceAge(Duration.ofSeconds(1));

        assertThat(applyUpdate(partition, NOW_MS + 1_000, createPrice(2, NOW_MS + 1_000)))
                .isEqualTo(Outcome.APPLIED);
    }

    @Test
    void backupWithWrongTimesUndoesNoUpdateAfterTheClockHasReachedThem() {
        applyUpdate(partition, NOW_MS + DAY_MS, TRUCK);
        FieldUpdate backup = UpdateValidator.validateUpdate(exportRow(partition));
        applyUpdate(partition, NOW_MS, createPrice(7_000, NOW_MS + 100));

        applyUpdate(partition, NOW_MS + DAY_MS, backup);

        assertThat(exportRow(partition).getPricePerMile()).isEqualTo(7);
    }

    /** The same log results if the clock is right and the price is a minute late. */
    @Test
    @ExpectedToFail(
            value = "while the only clock is ahead, its times supersede a tracker's",
            withExceptions = AssertionError.class)
    void clockThatIsStillAheadBlocksNoUpdate() {
        applyUpdate(partition, NOW_MS + 60_000, TRUCK);
        partition.advanceAge(Duration.ofSeconds(1));

        assertThat(applyUpdate(partition, NOW_MS + 61_000, createPrice(2, NOW_MS + 1_000)))
                .isEqualTo(Outcome.APPLIED);
    }

    /** The clock steps back by a minute, 10 s after it assigned a time. The offsets are from the present clock. */
    @ParameterizedTest
    @CsvSource({"-11000, SUPERSEDED", "-9000, APPLIED", "20000, APPLIED", "40000, SUPERSEDED", "51000, APPLIED"})
    void stepLowersATimeOnlyForALaterUpdateThatAgreesWithThePresentClock(long offsetMs, Outcome expected) {
        applyUpdate(partition, NOW_MS + 50_000, TRUCK);
        partition.advanceAge(Duration.ofSeconds(10));
        partition.restartFromSnapshot();

        assertThat(applyUpdate(partition, NOW_MS, createPrice(2, NOW_MS + offsetMs)))
                .isEqualTo(expected);
    }

    @Test
    void lateUpdateLowersNoTimeWithoutAStepAndNoTimeOfATracker() {
        applyUpdate(partition, NOW_MS, TRUCK);
        partition.advanceAge(Duration.ofSeconds(10));
        assertThat(applyUpdate(partition, NOW_MS + 10_000, createPrice(2, NOW_MS - 1)))
                .isEqualTo(Outcome.SUPERSEDED);

        applyUpdate(partition, NOW_MS + 10_000, createPrice(3, NOW_MS + 200_000));
        applyUpdate(partition, NOW_MS + 10_000, TRUCK);

        assertThat(applyUpdate(partition, NOW_MS + 11_000, createPrice(4, NOW_MS + 11_000)))
                .isEqualTo(Outcome.SUPERSEDED);
    }

    /** Both backups have wrong times, and the row no longer has those of the first when it is corrected. */
    @ParameterizedTest
    @CsvSource({"60000, true", "60000, false", "340000, true", "340000, false", "86400000, true", "86400000, false"})
    void noBackupFromBeforeACorrectionUndoesARemovalOrAReturn(long leadMs, boolean endsRemoved) {
        applyUpdate(partition, NOW_MS + leadMs, TRUCK);
        Update truck = exportRow(partition);
        applyUpdate(partition, NOW_MS + leadMs + 5, REMOVAL);
        Update removal = exportRow(partition);
        applyUpdate(
                partition,
                NOW_MS + 10,
                (endsRemoved ? REMOVAL : TRUCK)
                        .toBuilder().setTimeMs(NOW_MS + 100).build());
        Update expected = exportRow(partition);
        assertThat(expected.getRemove()).isEqualTo(endsRemoved);
        SimulatedPartition restored = new SimulatedPartition(0);
        importRow(restored, NOW_MS + 200, expected);

        for (SimulatedPartition target : List.of(partition, restored)) {
            target.restartFromSnapshot();
            for (long delayMs : new long[] {200, leadMs - 1_000, 2 * leadMs}) {
                assertThat(importRow(target, NOW_MS + delayMs, truck)).isEqualTo(Outcome.SUPERSEDED);
                assertThat(importRow(target, NOW_MS + delayMs, removal)).isEqualTo(Outcome.SUPERSEDED);
            }
            assertThat(exportRow(target)).isEqualTo(expected);
        }
    }

    @Test
    void backupFromAfterACorrectionRestoresLostUpdates() {
        SimulatedPartition copy = new SimulatedPartition(0);
        for (SimulatedPartition target : List.of(partition, copy)) {
            applyUpdate(target, NOW_MS + DAY_MS, TRUCK);
            applyUpdate(target, NOW_MS, createPrice(7_000, NOW_MS + 100));
        }
        applyUpdate(partition, NOW_MS + 200, createPrice(8_000, NOW_MS + 200));

        importRow(copy, NOW_MS + 300, exportRow(partition));

        assertThat(exportRow(copy).getPricePerMile()).isEqualTo(8);
    }

    @Test
    void secondImportUndoesNoUpdateThatPrecededTheFirst() {
        applyUpdate(partition, NOW_MS + DAY_MS, TRUCK);
        SimulatedPartition live = new SimulatedPartition(0);
        applyUpdate(live, NOW_MS, TRUCK.toBuilder().setPrice(7_000).build());

        importRow(live, NOW_MS, exportRow(partition));
        importRow(live, NOW_MS + DAY_MS, exportRow(partition));

        assertThat(exportRow(live).getPricePerMile()).isEqualTo(7);
    }

    /** The restored cluster takes an update between the two imports, at a time below the fence of the newer backup. */
    @ParameterizedTest
    @CsvSource({"120000", "86400000"})
    void newerBackupReplacesImportedWrongTimesButNoLiveUpdate(long leadMs) {
        applyUpdate(partition, NOW_MS + leadMs, TRUCK);
        Update older = exportRow(partition);
        applyUpdate(partition, NOW_MS, createPrice(7_000, NOW_MS + 100));
        applyUpdate(
                partition,
                NOW_MS + 200,
                FieldUpdate.newBuilder().setAvailable(true).build());
        SimulatedPartition restored = new SimulatedPartition(0);
        importRow(restored, NOW_MS + 300, older);
        applyUpdate(
                restored,
                NOW_MS + 400,
                FieldUpdate.newBuilder().setAvailable(false).build());
        restored.restartFromSnapshot();

        assertThat(importRow(restored, NOW_MS + 500, exportRow(partition))).isEqualTo(Outcome.APPLIED);

        assertThat(exportRow(restored).getPricePerMile()).isEqualTo(7);
        assertThat(exportRow(restored).getAvailable()).isFalse();
    }

    /** The copy of the disks first runs after its wrong time. Its row is the same if a correct clock assigned that time. */
    @Test
    @ExpectedToFail(
            value = "a backup from after a correction loses to wrong times that the clock passed before the copy ran",
            withExceptions = AssertionError.class)
    void backupFromAfterACorrectionRestoresLostUpdatesInACopyFromBeforeIt() {
        SimulatedPartition copy = new SimulatedPartition(0);
        applyUpdate(partition, NOW_MS + 120_000, TRUCK);
        applyUpdate(copy, NOW_MS + 120_000, TRUCK);
        applyUpdate(partition, NOW_MS, createPrice(7_000, NOW_MS + 100));

        importRow(copy, NOW_MS + DAY_MS, exportRow(partition));

        assertThat(exportRow(copy).getPricePerMile()).isEqualTo(7);
    }

    @Test
    @ExpectedToFail(
            value = "a wrong time in a backup that is at most 5 minutes ahead counts as a tracker's",
            withExceptions = AssertionError.class)
    void backupFromAClockThatWasTwoMinutesAheadUndoesNoUpdateInARestoredCluster() {
        applyUpdate(partition, NOW_MS + 120_000, TRUCK);
        SimulatedPartition restored = new SimulatedPartition(0);
        applyUpdate(restored, NOW_MS + 10_000, createPrice(7_000, NOW_MS + 10_000));

        importRow(restored, NOW_MS + 20_000, exportRow(partition));

        assertThat(exportRow(restored).getPricePerMile()).isEqualTo(7);
    }

    /** The line equals that of a wrong server clock, but this time must supersede the price in every order of arrival. */
    @Test
    void backupOfATrackerThatWasTwoMinutesAheadHasTheEffectOfItsUpdate() {
        SimulatedPartition wrongClock = new SimulatedPartition(0);
        applyUpdate(wrongClock, NOW_MS + 120_000, TRUCK);
        applyUpdate(
                partition, NOW_MS, TRUCK.toBuilder().setTimeMs(NOW_MS + 120_000).build());
        Update backup = exportRow(partition);
        SimulatedPartition restored = new SimulatedPartition(0);
        for (SimulatedPartition target : List.of(partition, restored)) {
            applyUpdate(target, NOW_MS + 10_000, createPrice(7_000, NOW_MS + 10_000));
        }

        importRow(restored, NOW_MS + 20_000, backup);

        assertThat(backup).isEqualTo(exportRow(wrongClock));
        assertThat(exportRow(restored)).isEqualTo(exportRow(partition));
    }

    @Test
    void backupFromAfterASecondCorrectionRestoresLostUpdates() {
        assertBackupRestoresUpdateAfterSecondCorrection(DAY_MS, 2 * DAY_MS);
    }

    @Test
    @ExpectedToFail(
            value = "a second wrong time is not marked if it is below the first",
            withExceptions = AssertionError.class)
    void backupFromAfterASecondCorrectionOfALowerTimeRestoresLostUpdates() {
        assertBackupRestoresUpdateAfterSecondCorrection(2 * DAY_MS, DAY_MS);
    }

    /** The disks are copied while the clock is wrong for the second time. */
    private void assertBackupRestoresUpdateAfterSecondCorrection(long firstLeadMs, long secondLeadMs) {
        SimulatedPartition copy = new SimulatedPartition(0);
        for (SimulatedPartition target : List.of(partition, copy)) {
            applyUpdate(target, NOW_MS + firstLeadMs, TRUCK);
            applyUpdate(target, NOW_MS, createPrice(6_000, NOW_MS + 100));
            applyUpdate(target, NOW_MS + secondLeadMs, TRUCK);
        }
        applyUpdate(partition, NOW_MS + 10_000, createPrice(7_000, NOW_MS + 10_100));

        importRow(copy, NOW_MS + 60_000, exportRow(partition));

        assertThat(exportRow(copy).getPricePerMile()).isEqualTo(7);
    }

    private static Outcome importRow(SimulatedPartition target, long clockMs, Update exported) {
        return applyUpdate(target, clockMs, UpdateValidator.validateUpdate(exported));
    }

    private static Outcome applyUpdate(SimulatedPartition target, long clockMs, FieldUpdate update) {
        target.nowMs = clockMs;
        Operation.Builder operation =
                Operation.newBuilder().setTruckId(ByteString.copyFromUtf8("T")).addUpdates(update);
        return target.executeOperation(operation.setGrant(Grant.newBuilder().setEpoch(1)))
                .getOutcomes(0);
    }

    private static FieldUpdate createPrice(int price, long timeMs) {
        return FieldUpdate.newBuilder().setPrice(price).setTimeMs(timeMs).build();
    }

    private static Update exportRow(SimulatedPartition source) {
        return RowMessages.toUpdate(source.state.getTrucks().getRow(0));
    }
}

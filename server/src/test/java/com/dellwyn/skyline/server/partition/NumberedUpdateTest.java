package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.partition.handoff.RowCollector;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An update with a number applies once, and never after a later one of its writer. */
class NumberedUpdateTest {
    private final SimulatedFleet fleet = new SimulatedFleet(3);
    private final SimulatedPartition source = fleet.partitions.get(0);
    private final SimulatedPartition target = fleet.partitions.get(1);

    /** The {@code first_sent_at_ms} of the next updates. */
    private long sendTimeMs = 1;

    @Test
    void retryDoesNotUndoAnotherWritersUpdateAfterARestartOrAHandoff() {
        assertThat(applyUpdate(source, "A", 1, 0, 0)).isEqualTo(Outcome.APPLIED);
        assertThat(applyUpdate(source, "A", 2, 0, 0)).isEqualTo(Outcome.APPLIED);
        source.advanceAge(Duration.ofMinutes(50));
        source.restartFromSnapshot();
        assertThat(applyUpdate(source, "A", 1, 0, 0)).isEqualTo(Outcome.SUPERSEDED);

        target.advanceAge(Duration.ofDays(9));
        new HandoffProtocol(source, fleet).moveTrucks(1, source.listRows());
        target.advanceAge(Duration.ofMinutes(50));

        assertThat(applyUpdate(target, "A", 1, 0, 0)).isEqualTo(Outcome.SUPERSEDED);
        sendTimeMs = 2;
        assertThat(applyUpdate(target, "A", 1, 1, 0)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void delayedAttemptYieldsOnlyToALaterUpdateOfItsOwnTruck() {
        applyUpdate(source, "A", 1, 2, 0);

        assertThat(applyUpdate(source, "A", 1, 1, 0)).isEqualTo(Outcome.SUPERSEDED);
        assertThat(applyUpdate(source, "B", 1, 0, 0)).isEqualTo(Outcome.APPLIED);
    }

    /** The update of truck B raises the floor above the abandoned number, which a handoff of A would not copy. */
    @Test
    void timedUpdateAppliesAndCancelsAnAbandonedUpdateForGood() {
        sendTimeMs = 1;
        applyUpdate(source, "B", 1, 6, 6);
        Operation.Builder timed = createOperation("A", 1, 5, 7);
        timed.getUpdatesBuilder(0).setTimeMs(1);

        assertThat(source.executeOperation(timed).getOutcomes(0)).isEqualTo(Outcome.APPLIED);

        source.restartFromSnapshot();
        moveTruck("A", source, 1);
        assertThat(applyUpdate(target, "A", 1, 5, 5)).isEqualTo(Outcome.FORGOTTEN);
        target.advanceAge(Duration.ofHours(2));
        assertThat(applyUpdate(target, "A", 1, 5, 5)).isEqualTo(Outcome.SEND_TIME_REFUSED);
        timed.getUpdatesBuilder(0).setTimeMs(2);
        assertThat(target.executeOperation(timed).getOutcomes(0)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void floorReplacesAcknowledgedNumbersAndExpiresWithItsWriter() {
        for (int number = 0; number < 100; number++) {
            applyUpdate(source, "T" + number, 1, number, number);
        }
        source.advanceAge(Duration.ofSeconds(2));
        assertThat(source.state.getWriters().getByteCount()).isLessThan(300);

        new HandoffProtocol(source, fleet).moveTrucks(1, source.listRows().subList(0, 1));
        assertThat(applyUpdate(target, "T0", 1, 0, 0)).isEqualTo(Outcome.FORGOTTEN);

        target.advanceAge(Duration.ofMinutes(61));
        assertThat(target.state.getWriters().getByteCount()).isZero();
    }

    @Test
    void attemptThatIsDelayedForTwoHoursDoesNotApplyAgain() {
        sendTimeMs = 1;
        assertThat(applyUpdate(source, "A", 1, 0, 0)).isEqualTo(Outcome.APPLIED);
        source.advanceAge(Duration.ofHours(2));
        assertThat(getWriterByteCount(source)).isZero();
        assertThat(applyUpdate(source, "A", 1, 0, 0)).isEqualTo(Outcome.SEND_TIME_REFUSED);

        source.restartFromSnapshot();
        moveTruck("A", source, 1);

        assertThat(applyUpdate(target, "A", 1, 0, 0)).isEqualTo(Outcome.SEND_TIME_REFUSED);
    }

    /** Such an attempt would equal the first one of a new writer once its writer is evicted. The gateway refuses it too. */
    @Test
    void attemptWithoutASendTimeNeverApplies() {
        Operation.Builder attempt = createOperation("A", 1, 0, 0);
        attempt.getUpdatesBuilder(0).getIdBuilder().clearFirstSentAtMs();

        assertThat(source.executeOperation(attempt).getOutcomes(0)).isEqualTo(Outcome.SEND_TIME_REFUSED);
        assertThat(getWriterByteCount(source)).isZero();
    }

    @Test
    void attemptThatIsDelayedBehindManyWritersDoesNotApplyAgain() {
        sendTimeMs = 1;
        applyUpdate(source, "A", 0, 0, 0);
        source.advanceAge(Duration.ofSeconds(2));
        sendTimeMs = 2_000;
        UpdateBatch.Builder batch = UpdateBatch.newBuilder().setSessionId(1);
        for (int writerId = 1; writerId <= 20_000; writerId++) {
            batch.addOperations(createOperation("A", writerId, 0, 0));
        }
        source.executeBatch(batch);
        source.advanceAge(Duration.ofSeconds(2));

        assertThat(applyUpdate(source, "A", 0, 1, 1)).isEqualTo(Outcome.APPLIED);
        sendTimeMs = 1;
        assertThat(applyUpdate(source, "B", 0, 0, 0)).isEqualTo(Outcome.SEND_TIME_REFUSED);
        assertThat(applyUpdate(source, "A", 0, 0, 0)).isNotEqualTo(Outcome.APPLIED);
    }

    /** The clock was a day ahead when it raised the watermark. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1_000, 86_400_000, 200_000_000})
    void refusalStopsTheLaterUpdatesOfItsTruckAndReturnsAnAcceptedTime(long refusedMs) {
        source.nowMs = 86_400_000;
        sendTimeMs = source.nowMs;
        applyUpdate(source, "A", 1, 0, 0);
        source.nowMs = 1_000;
        source.advanceAge(Duration.ofHours(2));
        sendTimeMs = refusedMs;

        BatchResult result =
                source.executeOperation(createOperation("A", 2, 0, 0).addUpdates(TestUpdates.createStoredTruck(0)));

        assertThat(result.getOutcomesList()).containsExactly(Outcome.SEND_TIME_REFUSED, Outcome.SEND_TIME_REFUSED);
        sendTimeMs = result.getAcceptedSendTimeMs();
        assertThat(applyUpdate(source, "A", 2, 0, 0)).isEqualTo(Outcome.APPLIED);
    }

    /** The client learned the time before the clock was corrected, and cannot change it after a failed attempt. */
    @ParameterizedTest
    @ValueSource(longs = {60_000, 3_600_000, 36_000_000})
    void sendTimeFromBeforeAClockCorrectionAppliesOnce(long leadMs) {
        sendTimeMs = leadMs;
        assertThat(applyUpdate(source, "A", 1, 0, 0)).isEqualTo(Outcome.APPLIED);
        assertThat(applyUpdate(source, "A", 1, 0, 0)).isEqualTo(Outcome.SUPERSEDED);
        source.advanceAge(Duration.ofHours(2));

        assertThat(applyUpdate(source, "A", 1, 0, 0)).isEqualTo(Outcome.SEND_TIME_REFUSED);
    }

    @Test
    @ExpectedToFail(
            value = "a first_sent_at_ms that is 12 hours above every time in the log is refused",
            withExceptions = AssertionError.class)
    void sendTimeFromBeforeAClockCorrectionOfADayApplies() {
        sendTimeMs = Duration.ofDays(1).toMillis();

        assertThat(applyUpdate(source, "A", 1, 0, 0)).isEqualTo(Outcome.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendTimeOfACarrierRefusesNoOtherWriter(boolean isTimed) {
        source.nowMs = Duration.ofDays(1_000).toMillis();
        sendTimeMs = source.nowMs;
        Operation.Builder creation = createOperation("A", 1, 0, 0);
        creation.getUpdatesBuilder(0).setCarrierId("C");
        source.executeOperation(creation);
        sendTimeMs = source.nowMs + Duration.ofHours(11).toMillis();
        Operation.Builder ofCarrier = createOperation("A", 2, 0, 0);
        ofCarrier.getUpdatesBuilder(0).setRequiredCarrierId("C");
        if (isTimed) {
            ofCarrier.getUpdatesBuilder(0).setTimeMs(source.nowMs + 1);
        }

        Outcome outcome = source.executeOperation(ofCarrier).getOutcomes(0);
        source.nowMs += Duration.ofHours(2).toMillis();
        source.advanceAge(Duration.ofHours(2));

        sendTimeMs = source.nowMs;
        assertThat(applyUpdate(source, "B", 3, 0, 0)).isEqualTo(Outcome.APPLIED);
        assertThat(outcome).isEqualTo(isTimed ? Outcome.APPLIED : Outcome.SEND_TIME_REFUSED);
    }

    @ParameterizedTest
    @ValueSource(ints = {-400, -1, 1, 400})
    void retryAppliesOnceAfterTheClockHasStepped(int stepDays) {
        source.nowMs = Duration.ofDays(1_000).toMillis();
        source.advanceAge(Duration.ofSeconds(1));
        sendTimeMs = source.nowMs;
        source.nowMs += Duration.ofDays(stepDays).toMillis();
        source.restartFromSnapshot();

        assertThat(applyUpdate(source, "A", 1, 0, 0)).isEqualTo(Outcome.APPLIED);
        assertThat(applyUpdate(source, "A", 1, 0, 0)).isEqualTo(Outcome.SUPERSEDED);
        source.advanceAge(Duration.ofHours(2));
        assertThat(applyUpdate(source, "A", 1, 0, 0)).isEqualTo(Outcome.SEND_TIME_REFUSED);
    }

    /** The writer stays active, so it is never evicted. The clocks either run or stand still. */
    @ParameterizedTest
    @CsvSource({"0, 30, 7", "1800000, 30, 7", "0, 1, 7", "60000, 1, 7", "0, 1, 6"})
    void attemptThatOutlastsATombstoneCreatesNoTruckInAnotherPartition(
            long clockStepMs, int stepMinutes, int formatVersion) {
        source.formatVersion = formatVersion;
        sendTimeMs = 1;
        Operation.Builder attempt =
                createOperation("A", 1, 0, 0).setGrant(Grant.newBuilder().setOwnershipNumber(1));
        attempt.getUpdatesBuilder(0).clearPrice();
        assertThat(source.executeOperation(attempt).getOutcomes(0)).isEqualTo(Outcome.APPLIED);
        for (int number = 1; number <= 49; number++) {
            source.nowMs += clockStepMs;
            source.advanceAge(Duration.ofMinutes(stepMinutes));
            sendTimeMs = 1 + number + source.nowMs;
            assertThat(applyUpdate(source, "B", 1, number, 0)).isEqualTo(Outcome.APPLIED);
        }
        fleet.upgradePartitions();
        new RowCollector(source, fleet).expireTombstones(Duration.ofMinutes(48L * stepMinutes), 1);
        source.restartFromSnapshot();
        target.nowMs = source.nowMs;
        Grant grant = source.executeOperation(
                        Operation.newBuilder().setTruckId(attempt.getTruckId()).setFirstOwner(1))
                .getRedirects(0)
                .getGrant();

        assertThat(target.executeOperation(attempt.setGrant(grant)).getOutcomes(0))
                .isEqualTo(Outcome.SEND_TIME_REFUSED);
        // A freed row does not make the later attempts of its writer fail. The upgrade refuses all earlier ones.
        assertThat(applyUpdate(target, "C", 1, 50, 0))
                .isEqualTo(formatVersion >= Formats.VERSION ? Outcome.APPLIED : Outcome.SEND_TIME_REFUSED);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 64, 66, 200})
    void finishedUpdateDoesNotApplyAgainAfterSeveralHandoffsAndRestarts(int truckCount) {
        updateTrucks(1, truckCount);
        SimulatedPartition owner = source;
        for (int nextOwner : new int[] {1, 2, 0, 2}) {
            owner.advanceAge(Duration.ofMinutes(2));
            owner.restartFromSnapshot();
            moveTruck("T0", owner, nextOwner);
            owner = fleet.partitions.get(nextOwner);

            assertThat(applyUpdate(owner, "T0", 1, 0, 0)).isEqualTo(Outcome.FORGOTTEN);
            assertThat(applyUpdate(source, "T1", 1, 1, 1)).isNotEqualTo(Outcome.APPLIED);
        }
    }

    @Test
    void handoffMovesOnlyTheWritersOfItsTrucks() {
        for (int writerId = 0; writerId < 100; writerId++) {
            applyUpdate(source, "T" + writerId % 10, writerId, 0, 0);
            applyUpdate(source, "T" + writerId % 10, writerId, 1, 1);
        }
        source.advanceAge(Duration.ofMinutes(2));
        long byteCount = getWriterByteCount(source);

        moveTruck("T3", source, 1);

        assertThat(getWriterByteCount(target)).isEqualTo(byteCount / 10);
        assertThat(getWriterByteCount(source)).isEqualTo(byteCount * 9 / 10);
        assertThat(applyUpdate(target, "T3", 13, 0, 0)).isEqualTo(Outcome.FORGOTTEN);
        assertThat(applyUpdate(target, "T3", 13, 1, 1)).isEqualTo(Outcome.SUPERSEDED);
    }

    @Test
    void formerOwnerFreesAWriterOfFewTrucks() {
        assertFormerOwnerFreesWriter(10);
    }

    @Test
    void thousandsOfBulkWritersTakeBoundedMemoryAndRepeatNoUpdate() {
        int writerCount = 3_000;
        for (int writerId = 1; writerId <= writerCount; writerId++) {
            sendTimeMs = writerId;
            applyBulkUpdates(writerId);
        }
        source.advanceAge(Duration.ofSeconds(2));
        source.advanceAge(Duration.ofSeconds(2));
        assertThat(getWriterByteCount(source)).isLessThan(2_000 * 300);
        source.advanceAge(Duration.ofMinutes(2));

        moveTruck("T0", source, 1);
        moveTruck("T0", target, 2);

        assertThat(fleet.partitions).allMatch(partition -> getWriterByteCount(partition) < 256 * 300);
        for (int writerId = 1; writerId <= writerCount; writerId += 7) {
            sendTimeMs = writerId;
            assertThat(applyUpdate(fleet.partitions.get(2), "T0", writerId, 0, 0))
                    .isNotEqualTo(Outcome.APPLIED);
        }
    }

    /** Updates more trucks than a writer keeps exact numbers for. */
    private void applyBulkUpdates(int writerId) {
        UpdateBatch.Builder batch =
                UpdateBatch.newBuilder().setSessionId(1).setNumber(writerId).setFirstPendingNumber(writerId);
        for (int number = 0; number < 66; number++) {
            batch.addOperations(createOperation("T" + number, writerId, number, number));
        }
        source.executeBatch(batch);
    }

    @Test
    void nodeWithoutMemoryRefusesNewWritersBeyondTheReserve() {
        applyUpdate(source, "A", 0, 0, 0);
        for (int writerId = 1; writerId < 1_000; writerId++) {
            assertThat(applyWithoutGrowth(writerId, 0)).isEqualTo(Outcome.APPLIED);
        }
        long byteCount = getWriterByteCount(source);

        assertThat(applyWithoutGrowth(1_000, 0)).isEqualTo(Outcome.NO_MEMORY);
        assertThat(applyWithoutGrowth(7, 1)).isEqualTo(Outcome.APPLIED);
        assertThat(getWriterByteCount(source)).isEqualTo(byteCount);
        assertThat(applyUpdate(source, "A", 1_000, 0, 0)).isEqualTo(Outcome.APPLIED);
    }

    private void assertFormerOwnerFreesWriter(int truckCount) {
        updateTrucks(1, truckCount);
        source.advanceAge(Duration.ofMinutes(2));

        moveTruck("T0", source, 1);
        moveTruck("T0", target, 2);

        assertThat(getWriterByteCount(target)).isZero();
    }

    /** Updates {@code truckCount} trucks in the source, each after the acknowledgement of the previous one. */
    private void updateTrucks(long writerId, int truckCount) {
        for (int number = 0; number < truckCount; number++) {
            applyUpdate(source, "T" + number, writerId, number, number);
        }
    }

    private void moveTruck(String truckId, SimulatedPartition owner, int nextOwner) {
        new HandoffProtocol(owner, fleet)
                .moveTrucks(nextOwner, owner.state.findOwnedTrucks(List.of(ByteString.copyFromUtf8(truckId))));
    }

    private Outcome applyWithoutGrowth(long writerId, long number) {
        long batchNumber = source.state.getSequence();
        return source.executeBatch(UpdateBatch.newBuilder()
                        .setSessionId(1)
                        .setNumber(batchNumber)
                        .setFirstPendingNumber(batchNumber)
                        .setForbidsGrowth(true)
                        .addOperations(createOperation("A", writerId, number, number)))
                .getOutcomes(0);
    }

    private static long getWriterByteCount(SimulatedPartition partition) {
        return partition.state.getWriters().getByteCount();
    }

    private Outcome applyUpdate(
            SimulatedPartition partition, String truckId, long writerId, long number, long firstPendingNumber) {
        return partition
                .executeOperation(createOperation(truckId, writerId, number, firstPendingNumber))
                .getOutcomes(0);
    }

    private Operation.Builder createOperation(String truckId, long writerId, long number, long firstPendingNumber) {
        UpdateId.Builder id =
                UpdateId.newBuilder().setWriterId(writerId).setNumber(number).setFirstPendingNumber(firstPendingNumber);
        id.setFirstSentAtMs(sendTimeMs);
        return Operation.newBuilder()
                .setTruckId(ByteString.copyFromUtf8(truckId))
                .setGrant(Grant.newBuilder().setOwnershipNumber(1))
                .addUpdates(TestUpdates.createStoredTruck(0).toBuilder().setId(id));
    }
}

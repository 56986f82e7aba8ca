package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.google.protobuf.ByteString;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No carrier blocks or overrides another sender. Each truck starts with the carrier of its own name. */
class CarrierIsolationTest {
    private static final long START_MS = Duration.ofDays(1_000).toMillis();
    private static final long LEAD_MS = 290_000;
    private static final String OPERATOR = "";

    private final SimulatedFleet fleet = new SimulatedFleet(2);
    private SimulatedPartition owner = fleet.partitions.get(0);

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void futureTimesEndWithTheTransferOrRemoval(boolean isTimed, boolean isRemoved) {
        createTrucks();
        applyUpdate("A", createPrice("A", 1).setTimeMs(owner.nowMs + LEAD_MS));
        applyUpdate("A", FieldUpdate.newBuilder().setRating(3));
        owner.restartFromSnapshot();
        moveTrucks();

        if (isRemoved) {
            applyUpdate("A", setTimeIf(FieldUpdate.newBuilder().setRemove(true), isTimed));
            applyUpdate(
                    "A", setTimeIf(TestUpdates.createStoredTruck(0).toBuilder().setCarrierId("B"), isTimed));
        } else {
            applyUpdate("A", setTimeIf(FieldUpdate.newBuilder().setCarrierId("B"), isTimed));
        }

        assertThat(applyUpdate("A", setTimeIf(createPrice("B", 2), true))).isEqualTo(Outcome.APPLIED);
        assertThat(applyUpdate("A", setTimeIf(FieldUpdate.newBuilder().setRating(4), true)))
                .isEqualTo(Outcome.APPLIED);
        assertThat(readPrice("A")).isEqualTo(2);
    }

    @Test
    void futureTimesOrderTheUpdatesOfTheirCarrier() {
        createTrucks();
        long timeMs = owner.nowMs + LEAD_MS;
        applyUpdate("A", createPrice("A", 2).setTimeMs(timeMs));
        applyUpdate("A", setTimeIf(FieldUpdate.newBuilder().setCarrierId("A"), true));
        applyUpdate("A", FieldUpdate.newBuilder().setCarrierId("B").setTimeMs(1));

        assertThat(applyUpdate("A", createPrice("A", 1).setTimeMs(timeMs - 1))).isEqualTo(Outcome.SUPERSEDED);
        assertThat(applyUpdate("A", setTimeIf(createPrice("A", 1), true))).isEqualTo(Outcome.SUPERSEDED);
    }

    @Test
    void transferKeepsTheFutureTimesOfTheOperator() {
        createTrucks();
        long timeMs = owner.nowMs + LEAD_MS / 2;
        applyUpdate("A", FieldUpdate.newBuilder().setRating(3).setTimeMs(timeMs));
        applyUpdate("A", createPrice("A", 1).setTimeMs(owner.nowMs + LEAD_MS));
        applyUpdate("A", setTimeIf(FieldUpdate.newBuilder().setCarrierId("B"), true));

        assertThat(applyUpdate("A", FieldUpdate.newBuilder().setRating(4).setTimeMs(timeMs - 1)))
                .isEqualTo(Outcome.SUPERSEDED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"B", OPERATOR})
    void writerIdOfAnotherSenderBlocksNothing(String sender) {
        createTrucks();
        applyUpdate("B", createPrice(sender, 1).setId(createId(7, 0)));

        applyUpdate("A", createPrice("A", 1).setId(createId(7, 1L << 50)));

        assertThat(applyUpdate("B", createPrice(sender, 2).setId(createId(7, 1))))
                .isEqualTo(Outcome.APPLIED);
    }

    @ParameterizedTest
    @CsvSource({"7, 8", "8, 7", "8, 8"})
    void retryAppliesOnceAcrossFormats(int firstFormat, int secondFormat) {
        owner.formatVersion = firstFormat;
        fleet.partitions.get(1).formatVersion = secondFormat;
        createTrucks();
        FieldUpdate.Builder update = createPrice("A", 1).setId(createId(7, 0));
        assertThat(applyUpdate("A", update)).isEqualTo(Outcome.APPLIED);

        moveTrucks();

        assertThat(applyUpdate("A", update)).isEqualTo(Outcome.SUPERSEDED);
        assertThat(applyUpdate("A", createPrice("A", 2).setId(createId(7, 1)))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void floodOfWritersEvictsOnlyThoseOfItsCarrier() {
        createTrucks();
        FieldUpdate.Builder ofOperator = createPrice(OPERATOR, 1).setId(createId(1, 0));
        FieldUpdate.Builder ofOtherCarrier = createPrice("B", 2).setId(createId(2, 0));
        FieldUpdate.Builder evicted = createPrice("A", 3).setId(createId(3, 0));
        applyUpdate("B", ofOtherCarrier);
        applyUpdate("A", evicted);
        Operation.Builder flood = createOperation("A");
        for (int writerId = 100; writerId < 20_200; writerId++) {
            flood.addUpdates(createPrice("A", 4).setId(createId(writerId, 0)));
        }

        owner.executeOperation(flood);
        advanceTime(Duration.ofSeconds(2));
        owner.restartFromSnapshot();
        moveTrucks();

        assertThat(applyUpdate("B", ofOperator)).isEqualTo(Outcome.APPLIED);
        assertThat(applyUpdate("B", ofOtherCarrier)).isEqualTo(Outcome.SUPERSEDED);
        assertThat(applyUpdate("A", evicted)).isEqualTo(Outcome.SEND_TIME_REFUSED);
        assertThat(applyUpdate("A", createPrice("A", 5).setId(createId(3, 1)))).isEqualTo(Outcome.APPLIED);
        advanceTime(Duration.ofHours(2));
        assertThat(owner.state.getWriters().getByteCount()).isZero();
        assertThat(applyUpdate("A", evicted)).isEqualTo(Outcome.SEND_TIME_REFUSED);
    }

    private void createTrucks() {
        fleet.partitions.forEach(partition -> partition.nowMs = START_MS);
        for (String truckId : new String[] {"A", "B"}) {
            applyUpdate(truckId, TestUpdates.createStoredTruck(0).toBuilder().setCarrierId(truckId));
        }
    }

    private void moveTrucks() {
        new HandoffProtocol(owner, fleet).moveTrucks(1, owner.listRows());
        owner = fleet.partitions.get(1);
    }

    private void advanceTime(Duration duration) {
        for (SimulatedPartition partition : fleet.partitions) {
            partition.nowMs += duration.toMillis();
            partition.advanceAge(duration);
        }
    }

    /** Lets 10 ms pass after the update. */
    private Outcome applyUpdate(String truckId, FieldUpdate.Builder update) {
        Outcome outcome = owner.executeOperation(createOperation(truckId).addUpdates(update))
                .getOutcomes(0);
        advanceTime(Duration.ofMillis(10));
        return outcome;
    }

    private int readPrice(String truckId) {
        byte[] row = owner.frames.getLast().trucks().get(ByteString.copyFromUtf8(truckId));
        return Criteria.getPrice(TruckRecord.getCriteria(row));
    }

    private FieldUpdate.Builder setTimeIf(FieldUpdate.Builder update, boolean isTimed) {
        return isTimed ? update.setTimeMs(owner.nowMs) : update;
    }

    private UpdateId.Builder createId(long writerId, long number) {
        return UpdateId.newBuilder()
                .setWriterId(writerId)
                .setNumber(number)
                .setFirstPendingNumber(number)
                .setFirstSentAtMs(owner.nowMs);
    }

    private static FieldUpdate.Builder createPrice(String sender, int price) {
        FieldUpdate.Builder update = FieldUpdate.newBuilder().setPrice(price);
        return sender.equals(OPERATOR) ? update : update.setRequiredCarrierId(sender);
    }

    private static Operation.Builder createOperation(String truckId) {
        return Operation.newBuilder()
                .setTruckId(ByteString.copyFromUtf8(truckId))
                .setGrant(Grant.newBuilder().setOwnershipNumber(1));
    }
}

package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.UpdateId;
import com.google.protobuf.ByteString;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An update with a number applies once, and never after a later one of its writer. */
class NumberedUpdateTest {
    private final SimulatedFleet fleet = new SimulatedFleet(2);
    private final SimulatedPartition source = fleet.partitions.get(0);
    private final SimulatedPartition target = fleet.partitions.get(1);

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
        assertThat(applyUpdate(target, "A", 1, 1, 0)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void delayedAttemptYieldsOnlyToALaterUpdateOfItsOwnTruck() {
        applyUpdate(source, "A", 1, 2, 0);

        assertThat(applyUpdate(source, "A", 1, 1, 0)).isEqualTo(Outcome.SUPERSEDED);
        assertThat(applyUpdate(source, "B", 1, 0, 0)).isEqualTo(Outcome.APPLIED);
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
    @ExpectedToFail(
            value = "an attempt that is delayed beyond its writer's retention applies again",
            withExceptions = AssertionError.class)
    void attemptThatIsDelayedForTwoHoursDoesNotApplyAgain() {
        applyUpdate(source, "A", 1, 0, 0);
        source.advanceAge(Duration.ofHours(2));

        assertThat(applyUpdate(source, "A", 1, 0, 0)).isNotEqualTo(Outcome.APPLIED);
    }

    private static Outcome applyUpdate(
            SimulatedPartition partition, String truckId, long writerId, long number, long firstPendingNumber) {
        UpdateId.Builder id =
                UpdateId.newBuilder().setWriterId(writerId).setNumber(number).setFirstPendingNumber(firstPendingNumber);
        return partition
                .executeOperation(Operation.newBuilder()
                        .setTruckId(ByteString.copyFromUtf8(truckId))
                        .setGrant(Grant.newBuilder().setEpoch(1))
                        .addUpdates(TestUpdates.createStoredTruck(0).toBuilder().setId(id)))
                .getOutcomes(0);
    }
}

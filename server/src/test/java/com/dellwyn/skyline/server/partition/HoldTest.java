package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.partition.handoff.GrantCollector;
import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.partition.handoff.RowCollector;
import com.dellwyn.skyline.server.partition.state.RowExtensions;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.ClockStatus;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ExpireHolds;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.HoldCommand;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.Restart;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The rules of holds in a partition's log. HoldSimulationTest runs them in a cluster with faults. */
class HoldTest {
    private static final ByteString ID = ByteString.copyFromUtf8("T");
    private static final String OK = "OK";
    private static final FieldUpdate.Builder REMOVAL = FieldUpdate.newBuilder().setRemove(true);

    private final SimulatedFleet fleet = new SimulatedFleet(2);
    private final SimulatedPartition other = fleet.partitions.get(1 - TruckIds.findDirectory(ID, 2));
    private final SimulatedPartition directory = fleet.partitions.get(TruckIds.findDirectory(ID, 2));
    private SimulatedPartition owner = directory;
    private boolean forbidsGrowth;

    @Test
    void heldTruckLeavesTheAnswersAndReturnsAsItWas() {
        owner.createTruck(ID, 0);
        int rowBytes = getRow().length;

        assertThat(sendCommand(createHold("a"))).isEqualTo(OK);
        assertThat(sendCommand(createHold("a"))).isEqualTo(OK);
        assertThat(sendCommand(createHold("b"))).isEqualTo("TRUCK_HELD");
        assertThat(sendCommand(createRelease("b"))).isEqualTo(OK);
        assertThat(isInAnswers()).isFalse();
        assertThat(Rows.getVersion(owner.frames.getLast().changes().get(ID))).isEqualTo(2);

        assertThat(sendCommand(createRelease("a"))).isEqualTo(OK);
        assertThat(sendCommand(createRelease("a"))).isEqualTo(OK);
        assertThat(isInAnswers()).isTrue();
        assertThat(getRow()).hasSize(rowBytes);
        assertThat(Rows.getVersion(getRow())).isEqualTo(3);
        assertThat(sendCommand(createHold("a"))).isEqualTo("ID_ENDED");
        assertThat(sendCommand(createHold("b"))).isEqualTo("ID_ENDED");
        assertThat(sendCommand(createHold("c"))).isEqualTo(OK);
    }

    @Test
    void onlyANewHoldChecksTheTruck() {
        assertThat(sendCommand(createHold("a"))).isEqualTo("TRUCK_ABSENT");
        applyUpdate(TestUpdates.createStoredTruck(0).toBuilder()
                .clearPrice()
                .setAvailable(false)
                .setExpired(true));
        assertThat(sendCommand(createHold("a"))).isEqualTo("TRUCK_ABSENT");
        applyUpdate(FieldUpdate.newBuilder().setPrice(2_100));
        assertThat(sendCommand(createHold("a"))).isEqualTo("TRUCK_UNAVAILABLE");
        applyUpdate(FieldUpdate.newBuilder().setAvailable(true));
        assertThat(sendCommand(createHold("a"))).isEqualTo("POSITION_EXPIRED");
        applyUpdate(FieldUpdate.newBuilder().setFixes(TestUpdates.encodeFixes(1, 0)));
        assertThat(sendCommand(createHold("a").setMaxPrice(2_099))).isEqualTo("PRICE_EXCEEDED");
        assertThat(sendCommand(createHold("a").setMaxPrice(2_100))).isEqualTo(OK);

        applyUpdate(FieldUpdate.newBuilder().setPrice(9_000).setAvailable(false));

        assertThat(sendCommand(createHold("a").setMaxPrice(2_100))).isEqualTo(OK);
    }

    @Test
    void repeatedRequestOnlyMovesTheEndLater() {
        owner.createTruck(ID, 0);
        sendCommand(createHold("a").setTtlMs(10_000));
        sendCommand(createHold("a").setTtlMs(1));
        assertThat(isHeldAfter(Duration.ofSeconds(10))).isTrue();
        sendCommand(createHold("a").setTtlMs(5_000));
        assertThat(isHeldAfter(Duration.ofSeconds(5))).isTrue();
        assertThat(isHeldAfter(Duration.ofMillis(1))).isFalse();
        assertThat(sendCommand(createHold("a"))).isEqualTo("ID_ENDED");

        sendCommand(createHold("b").setTtlMs(10_000));
        sendCommand(createHold("b"));
        sendCommand(createHold("b").setTtlMs(10_000));
        assertThat(isHeldAfter(Duration.ofDays(1_000))).isTrue();
    }

    @Test
    void requestEndsAHoldThatIsDueBeforeItIsDecided() {
        owner.createTruck(ID, 0);
        sendCommand(createHold("a").setTtlMs(1_000));
        owner.advanceAge(Duration.ofSeconds(2));

        assertThat(sendCommand(createHold("a"))).isEqualTo("ID_ENDED");
        assertThat(isInAnswers()).isTrue();
    }

    @Test
    void onlyItsSubjectOrAnAdminChangesAHold() {
        owner.createTruck(ID, 0);
        sendCommand(createHold("a").setTtlMs(1_000));
        ByteString otherSubject = ByteString.copyFromUtf8("stranger");

        assertThat(sendCommand(createHold("a").setSubject(otherSubject))).isEqualTo("OTHER_SUBJECT");
        assertThat(sendCommand(createRelease("a").setSubject(otherSubject))).isEqualTo("OTHER_SUBJECT");
        assertThat(sendCommand(createHold("a").setSubject(otherSubject).setAdmin(true)))
                .isEqualTo(OK);
        assertThat(sendCommand(createHold("a"))).isEqualTo(OK);
        assertThat(sendCommand(createRelease("a").setSubject(otherSubject).setAdmin(true)))
                .isEqualTo(OK);
        assertThat(isInAnswers()).isTrue();
    }

    @Test
    void noUpdateAndNoRetentionEndsAHold() {
        owner.createTruck(ID, 0);
        ByteString longName = ByteString.copyFromUtf8("n".repeat(RowExtensions.MAX_SUBJECT_BYTES));
        HoldCommand.Builder hold =
                createHold("i".repeat(RowExtensions.MAX_HOLD_ID_BYTES)).setSubject(longName);
        sendCommand(hold);
        Random random = new Random(1);
        for (int step = 0; step < 300; step++) {
            applyUpdate(TestUpdates.addRandomLabels(TestUpdates.createRandomUpdate(random, step), random).toBuilder());
        }
        applyUpdate(REMOVAL);
        assertThat(isHeldAfter(Duration.ofDays(9))).isTrue();
        assertThat(sendCommand(hold)).isEqualTo(OK);

        applyUpdate(TestUpdates.createStoredTruck(0).toBuilder());

        assertThat(isInAnswers()).isFalse();
        assertThat(sendCommand(createHold("b"))).isEqualTo("TRUCK_HELD");
    }

    @Test
    void retentionWaitsForTheEndedIdsOfARemovedTruck() {
        owner.createTruck(ID, 0);
        sendCommand(createHold("a"));
        applyUpdate(REMOVAL);
        sendCommand(createRelease("a"));

        var _ = isHeldAfter(Duration.ofHours(1));
        assertThat(owner.listRows()).hasSize(1);
        var _ = isHeldAfter(Duration.ofMinutes(1));
        assertThat(owner.listRows()).isEmpty();
    }

    @Test
    void handoffCarriesTheRemainingTimeAndTheEndedIds() {
        other.advanceAge(Duration.ofDays(9));
        owner.createTruck(ID, 0);
        sendCommand(createRelease("ended"));
        sendCommand(createHold("a").setTtlMs(60_000));
        owner.advanceAge(Duration.ofSeconds(20));

        // The source fails after the adoption, which it then repeats at another age.
        fleet.crashCountdown = 3;
        assertThatThrownBy(() -> moveTruck(other)).isInstanceOf(StatusRuntimeException.class);
        assertThat(other.listRows()).hasSize(1);
        assertThat(sendCommand(createHold("b"))).isEqualTo("IN_HANDOFF");
        other.advanceAge(Duration.ofSeconds(10));
        fleet.finishHandoffs(directory.getPartition());
        owner = other;

        assertThat(directory.state.getHolds().copyEndedIds(List.of(ID))).isEmpty();
        assertThat(isHeldAfter(Duration.ofSeconds(30))).isTrue();
        assertThat(isHeldAfter(Duration.ofMillis(1))).isFalse();
        var _ = isHeldAfter(Duration.ofMinutes(58));
        assertThat(sendCommand(createHold("ended"))).isEqualTo("ID_ENDED");
    }

    @Test
    void holdOfAFrozenTruckEndsAtItsNextOwner() {
        owner.createTruck(ID, 0);
        sendCommand(createHold("a").setTtlMs(1_000));
        fleet.crashCountdown = 2;
        assertThatThrownBy(() -> moveTruck(other)).isInstanceOf(StatusRuntimeException.class);
        assertThat(isHeldAfter(Duration.ofSeconds(5))).isTrue();

        fleet.finishHandoffs(directory.getPartition());
        owner = other;

        assertThat(isHeldAfter(Duration.ZERO)).isFalse();
    }

    @Test
    void releaseForAnUnknownTruckEndsItsIdAndLeavesNothingAfterAnHour() {
        assertThat(sendCommand(createRelease("a"))).isEqualTo(OK);
        var _ = isHeldAfter(Duration.ofMinutes(61));
        assertThat(owner.state.getPointers().getRowCount()).isZero();
        assertThat(owner.listRows()).isEmpty();

        sendCommand(createRelease("b"));
        applyUpdate(TestUpdates.createStoredTruck(0).toBuilder());
        assertThat(sendCommand(createHold("b"))).isEqualTo("ID_ENDED");
        var _ = isHeldAfter(Duration.ofMinutes(61));
        assertThat(isInAnswers()).isTrue();
    }

    @Test
    void truckWithTooManyEndedIdsTakesEveryReleaseAndNoNewHoldForAnHour() {
        owner.createTruck(ID, 0);
        sendCommand(createHold("a"));
        IntStream.range(0, 2_000).forEach(index -> sendCommand(createRelease("early-" + index)));
        long byteCount = owner.state.getByteCount();
        owner.advanceAge(Duration.ofMinutes(30));
        assertThat(sendCommand(createRelease("late"))).isEqualTo(OK);
        assertThat(owner.state.getByteCount()).isEqualTo(byteCount);
        assertThat(sendCommand(createHold("a"))).isEqualTo(OK);
        assertThat(sendCommand(createRelease("a"))).isEqualTo(OK);
        moveTruck(other);

        var _ = isHeldAfter(Duration.ofHours(1));
        assertThat(sendCommand(createHold("late"))).isEqualTo("TOO_MANY_ENDED_IDS");
        var _ = isHeldAfter(Duration.ofMinutes(1));
        assertThat(sendCommand(createHold("b"))).isEqualTo(OK);
    }

    @Test
    void releasesInAdvanceBlockNoOtherSubject() {
        owner.createTruck(ID, 0);
        ByteString otherSubject = ByteString.copyFromUtf8("other");
        IntStream.range(0, 2_100)
                .forEach(index -> sendCommand(createRelease("id-" + index).setSubject(otherSubject)));
        sendCommand(createRelease("of-admin").setSubject(otherSubject).setAdmin(true));
        moveTruck(other);

        assertThat(sendCommand(createHold("id-0").setSubject(otherSubject))).isEqualTo("ID_ENDED");
        assertThat(sendCommand(createHold("id-2099").setSubject(otherSubject))).isEqualTo("TOO_MANY_ENDED_IDS");
        assertThat(sendCommand(createHold("of-admin"))).isEqualTo("ID_ENDED");
        assertThat(sendCommand(createHold("id-0"))).isEqualTo(OK);
    }

    @Test
    @ExpectedToFail(
            value = "the holds that have begun and ended count toward one limit for all subjects",
            withExceptions = AssertionError.class)
    void endedHoldsOfOneSubjectBlockNoOther() {
        owner.createTruck(ID, 0);
        for (int index = 0; index < 2_000; index++) {
            sendCommand(createHold("id-" + index));
            sendCommand(createRelease("id-" + index));
        }

        assertThat(sendCommand(createHold("a").setSubject(ByteString.copyFromUtf8("other"))))
                .isEqualTo(OK);
    }

    @Test
    void releasesForUnknownTrucksTakeBoundedMemory() {
        SimulatedPartition partition = new SimulatedFleet(1).partitions.getFirst();
        GrantCollector collector = new GrantCollector(partition, fleet);
        for (int index = 0; index < 5_000; index++) {
            Operation.Builder operation = Operation.newBuilder().setTruckId(ByteString.copyFromUtf8("T" + index));
            Grant grant = partition
                    .executeOperation(operation.clone().setFirstOwner(0))
                    .getRedirects(0)
                    .getGrant();
            BatchResult result = partition.executeOperation(operation
                    .setGrant(grant)
                    .addUpdates(FieldUpdate.newBuilder().setHold(createRelease("a"))));
            assertThat(result.getOutcomes(0)).isEqualTo(index < 1_000 ? Outcome.APPLIED : Outcome.HOLD_REFUSED);
        }

        collector.collectGrants(1);

        assertThat(partition.state.getPointers().getRowCount()).isEqualTo(1_000);
    }

    @Test
    void nodeWithoutMemoryRefusesOnlyNewHolds() {
        owner.createTruck(ID, 0);
        sendCommand(createHold("a"));
        forbidsGrowth = true;

        assertThat(sendCommand(createHold("a"))).isEqualTo(OK);
        assertThat(sendCommand(createRelease("a"))).isEqualTo(OK);
        assertThat(sendCommand(createRelease("b"))).isEqualTo(OK);
        assertThat(sendCommand(createHold("c"))).isEqualTo("MEMORY_EXHAUSTED");
        forbidsGrowth = false;
        assertThat(sendCommand(createHold("b"))).isNotEqualTo(OK);
    }

    @Test
    void clockCountsOnlyForTheDowntimeBeforeARestart() {
        owner.createTruck(ID, 0);
        sendCommand(createHold("a").setTtlMs(60_000));
        Command.Builder idleEntry = Command.newBuilder().setUpdates(UpdateBatches.getDefaultInstance());
        Command.Builder restart = Command.newBuilder().setRestart(Restart.getDefaultInstance());
        commitAfterStep(Duration.ZERO, idleEntry, ClockStatus.CLOCK_STATUS_CONFIRMED);
        commitAfterStep(Duration.ofDays(1), idleEntry, ClockStatus.CLOCK_STATUS_CONFIRMED);
        commitAfterStep(Duration.ofSeconds(42), restart, ClockStatus.CLOCK_STATUS_CONFIRMED);

        assertThat(isHeldAfter(Duration.ofSeconds(20))).isTrue();
        assertThat(isHeldAfter(Duration.ofMillis(1))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"begins", "is extended", "is adopted"})
    void downtimeDoesNotCountForAHoldThatFollowsItUnderAnUnconfirmedClock(String event) {
        owner.createTruck(ID, 0);
        SimulatedPartition lastOwner = event.equals("is adopted") ? other : directory;
        if (!event.equals("begins")) {
            sendCommand(createHold("a").setTtlMs(event.equals("is adopted") ? 90_000 : 1_000));
        }
        Command.Builder restart = Command.newBuilder().setRestart(Restart.getDefaultInstance());
        lastOwner.commitCommand(restart.setClockStatus(ClockStatus.CLOCK_STATUS_CONFIRMED));
        lastOwner.nowMs += 70_000;
        lastOwner.commitCommand(restart.setClockStatus(ClockStatus.CLOCK_STATUS_UNCONFIRMED));
        if (lastOwner == owner) {
            sendCommand(createHold("a").setTtlMs(90_000));
        } else {
            moveTruck(lastOwner);
        }

        commitAfterStep(Duration.ZERO, restart, ClockStatus.CLOCK_STATUS_CONFIRMED);

        assertThat(isHeldAfter(Duration.ofSeconds(90))).isTrue();
    }

    private void commitAfterStep(Duration clockStep, Command.Builder command, ClockStatus status) {
        owner.nowMs += clockStep.toMillis();
        owner.restartFromSnapshot();
        owner.commitCommand(command.setClockStatus(status));
    }

    /** Also restarts the owner, and frees what a retention of a second allows. */
    private boolean isHeldAfter(Duration delay) {
        owner.restartFromSnapshot();
        owner.advanceAge(delay);
        owner.commitCommand(Command.newBuilder().setExpireHolds(ExpireHolds.getDefaultInstance()));
        new RowCollector(owner, fleet).expireTombstones(Duration.ofSeconds(1), 2);
        return !owner.listRows().isEmpty() && Rows.isHeld(getRow());
    }

    private void moveTruck(SimulatedPartition target) {
        new HandoffProtocol(fleet.createLeader(owner.getPartition()), fleet)
                .moveTrucks(target.getPartition(), owner.listRows());
        owner = target;
    }

    private boolean isInAnswers() {
        return owner.frames.getLast().trucks().containsKey(ID);
    }

    private byte[] getRow() {
        return owner.state.getTrucks().getRow(0);
    }

    private static HoldCommand.Builder createHold(String holdId) {
        return HoldCommand.newBuilder()
                .setHoldId(ByteString.copyFromUtf8(holdId))
                .setSubject(ByteString.copyFromUtf8("owner"));
    }

    private static HoldCommand.Builder createRelease(String holdId) {
        return createHold(holdId).setRelease(true);
    }

    /** Returns {@link #OK}, or the name of the refusal or the outcome. */
    @CanIgnoreReturnValue
    private String sendCommand(HoldCommand.Builder command) {
        BatchResult result = applyUpdate(FieldUpdate.newBuilder().setHold(command));
        return switch (result.getOutcomes(0)) {
            case APPLIED -> OK;
            case HOLD_REFUSED -> result.getHoldRefusalsOrThrow(0).name();
            default -> result.getOutcomes(0).name();
        };
    }

    @CanIgnoreReturnValue
    private BatchResult applyUpdate(FieldUpdate.Builder update) {
        Operation.Builder operation = Operation.newBuilder().setTruckId(ID);
        Grant grant = directory
                .executeOperation(operation.clone().setFirstOwner(owner.getPartition()))
                .getRedirects(0)
                .getGrant();
        long number = owner.state.getSequence();
        return owner.executeBatch(UpdateBatch.newBuilder()
                .setSessionId(1)
                .setNumber(number)
                .setFirstPendingNumber(number)
                .setForbidsGrowth(forbidsGrowth)
                .addOperations(operation.setGrant(grant).addUpdates(update)));
    }
}

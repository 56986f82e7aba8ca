package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.partition.handoff.RowCollector;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ExpirePositions;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Freeze;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.google.protobuf.ByteString;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PositionExpiryTest {
    private static final ByteString ID = ByteString.copyFromUtf8("T1");
    private static final Duration TTL = Duration.ofHours(10);
    private static final FieldUpdate CRITERIA =
            TestUpdates.createStoredTruck(0).toBuilder().clearFixes().build();

    private final SimulatedFleet fleet = new SimulatedFleet(2);
    private final SimulatedPartition source = fleet.partitions.get(0);
    private final SimulatedPartition target = fleet.partitions.get(1);

    @Test
    void onlyANewerPositionPostponesOrEndsTheExpiry() {
        source.nowMs = 100;
        source.createTruck(ID, 0);
        assertThat(isActiveAfter(source, 9)).isTrue();
        applyUpdate(createPosition());
        assertThat(isActiveAfter(source, 9)).isTrue();
        applyUpdate(FieldUpdate.newBuilder().setPrice(7));
        applyUpdate(createPosition().setTimeMs(1));

        assertThat(isActiveAfter(source, 1)).isFalse();
        applyUpdate(FieldUpdate.newBuilder().setPrice(8).setAvailable(true));
        assertThat(isActiveAfter(source, 20)).isFalse();
        assertThat(source.expiredIds).containsExactly(ID);
        applyUpdate(createPosition());
        assertThat(isActiveAfter(source, 9)).isTrue();
    }

    @Test
    void timeWithoutAPositionCarriesOverToAPartitionOfAnotherAge() {
        source.advanceAge(Duration.ofHours(500));
        source.createTruck(ID, 0);
        source.advanceAge(Duration.ofHours(6));

        new HandoffProtocol(source, fleet).moveTrucks(1, source.listRows());
        target.restartFromSnapshot();

        assertThat(isActiveAfter(target, 3)).isTrue();
        assertThat(isActiveAfter(target, 1)).isFalse();
    }

    @Test
    void proposedExpirySparesATruckThatHasMovedSinceOrIsFrozen() {
        source.createTruck(ID, 0);
        source.advanceAge(TTL);
        Command.Builder expiry = Command.newBuilder()
                .setExpirePositions(ExpirePositions.newBuilder()
                        .addAllTrucks(source.listRows())
                        .setTtlMs(TTL.toMillis()));

        applyUpdate(createPosition());
        source.commitCommand(expiry);
        source.advanceAge(TTL);
        source.commitCommand(
                Command.newBuilder().setFreeze(Freeze.newBuilder().setTarget(1).addAllTrucks(source.listRows())));
        source.commitCommand(expiry);

        assertThat(source.expiredIds).isEmpty();
    }

    @Test
    void ttlCountsWhileTheTruckIsIncompleteAlsoAcrossAHandoff() {
        storeOnlyAPosition();
        source.advanceAge(Duration.ofHours(6));
        new HandoffProtocol(source, fleet).moveTrucks(1, source.listRows());
        target.executeOperation(Operation.newBuilder().setTruckId(ID).addUpdates(CRITERIA));

        assertThat(isActiveAfter(target, 3)).isTrue();
        assertThat(isActiveAfter(target, 1)).isFalse();
    }

    @Test
    void truckThatIsCompletedPastItsTtlIsNeverActive() {
        storeOnlyAPosition();
        source.advanceAge(TTL);
        source.commitCommand(
                TestUpdates.createCommand(Formats.VERSION, 2, ID, CRITERIA).setPositionTtlMs(TTL.toMillis()));

        assertThat(Rows.getFlags(source.state.getTrucks().getRow(0))).isEqualTo(Rows.EXPIRED_FLAG);
        assertThat(source.frames).allMatch(frame -> frame.trucks().isEmpty());
    }

    private void storeOnlyAPosition() {
        source.commitCommand(TestUpdates.createCommand(
                Formats.VERSION, 1, ID, createPosition().build()));
    }

    private boolean isActiveAfter(SimulatedPartition partition, int hourCount) {
        partition.advanceAge(Duration.ofHours(hourCount));
        new RowCollector(partition, fleet).expirePositions(TTL, false);
        return partition.frames.getLast().trucks().containsKey(ID);
    }

    private void applyUpdate(FieldUpdate.Builder update) {
        source.executeOperation(Operation.newBuilder().setTruckId(ID).addUpdates(update));
    }

    private static FieldUpdate.Builder createPosition() {
        return FieldUpdate.newBuilder().setFixes(TestUpdates.encodeFixes(1, 1));
    }
}

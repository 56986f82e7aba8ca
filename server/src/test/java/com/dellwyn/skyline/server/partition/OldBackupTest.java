package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.partition.handoff.RowCollector;
import com.dellwyn.skyline.server.partition.routing.UpdateValidator;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.google.protobuf.ByteString;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup is imported some time after its truck was removed. */
class OldBackupTest {
    private final SimulatedPartition partition = new SimulatedPartition(0);

    @Test
    void removalHoldsWhileItsTombstoneLasts() {
        assertRemovalHoldsAfter(Duration.ofHours(10));
    }

    @Test
    @ExpectedToFail(
            value = "a backup restores a truck whose tombstone has expired",
            withExceptions = AssertionError.class)
    void removalHoldsAfterItsTombstoneHasExpired() {
        assertRemovalHoldsAfter(Duration.ofHours(50));
    }

    private void assertRemovalHoldsAfter(Duration delay) {
        applyUpdate(TestUpdates.createStoredTruck(-90));
        FieldUpdate backup = UpdateValidator.validateUpdate(
                RowMessages.toUpdate(partition.state.getTrucks().getRow(0)), 0);
        applyUpdate(FieldUpdate.newBuilder().setRemove(true).build());
        partition.advanceAge(delay);
        new RowCollector(partition, new SimulatedFleet(1)).expireTombstones(1);

        applyUpdate(backup);

        assertThat(partition.state.getTrucks().getTruckCount()).isZero();
    }

    private void applyUpdate(FieldUpdate update) {
        Operation.Builder operation = Operation.newBuilder().setTruckId(ByteString.copyFromUtf8("T"));
        Grant grant = partition
                .executeOperation(operation.clone().setFirstOwner(0))
                .getRedirects(0)
                .getGrant();
        partition.executeOperation(operation.setGrant(grant).addUpdates(update));
    }
}

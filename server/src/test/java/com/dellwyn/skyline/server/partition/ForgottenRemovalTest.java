package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.partition.handoff.RowCollector;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.Redirect;
import com.dellwyn.skyline.server.proto.partition.RestoredRow;
import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A backup fills a running cluster, which no longer has the row of a truck that it removed since. */
class ForgottenRemovalTest {
    private static final FieldUpdate TRUCK = TestUpdates.createStoredTruck(0);
    private static final FieldUpdate.Builder POSITION =
            FieldUpdate.newBuilder().setFixes(TRUCK.getFixes()).setTimeMs(50_000);

    private final SimulatedFleet fleet = new SimulatedFleet(3);
    private final SimulatedPartition directory = fleet.partitions.get(0);

    /** Format 5 evicts the oldest 2,000 of these, which have the times 10 to 2,009. */
    @Test
    void backupFromBeforeARemovalThatFormatFiveEvictedIsRefused() {
        directory.formatVersion = 5;
        freeRemovals(25_500);
        fleet.partitions.get(1).formatVersion = 6;
        applyUpdate(1, "T2", POSITION);
        fleet.upgradePartitions();
        fleet.partitions.forEach(SimulatedPartition::restartFromSnapshot);

        assertThat(restoreTruck(1, "T2", 5)).isEqualTo(Outcome.BACKUP_TOO_OLD);
        assertThat(restoreTruck(0, "T25000", 5)).isEqualTo(Outcome.SUPERSEDED);
        assertOnlyNewerRowsAreRestored(2_009);
    }

    @Test
    void backupFromBeforeARemovalThatTheRetentionFreedIsRefused() {
        freeRemovals(100);
        directory.restartFromSnapshot();

        assertOnlyNewerRowsAreRestored(109);
    }

    private void assertOnlyNewerRowsAreRestored(long boundMs) {
        assertThat(restoreTruck(0, "T0", 5)).isEqualTo(Outcome.BACKUP_TOO_OLD);
        // The tracker of a removed truck reports again, and the incomplete row changes its owner.
        applyUpdate(1, "T1", POSITION);
        SimulatedPartition owner = fleet.partitions.get(1);
        new HandoffProtocol(owner, fleet).moveTrucks(2, owner.listRows());
        fleet.partitions.get(2).restartFromSnapshot();
        Operation.Builder withoutGrant =
                Operation.newBuilder().setTruckId(ByteString.copyFromUtf8("T1")).addUpdates(createRow(boundMs));
        assertThat(fleet.partitions.get(2).executeOperation(withoutGrant).getOutcomes(0))
                .isEqualTo(Outcome.BACKUP_TOO_OLD);
        assertThat(fleet.partitions)
                .allMatch(partition -> partition.state.getTrucks().getTruckCount() == 0);

        assertThat(restoreTruck(1, "lost", boundMs + 1)).isEqualTo(Outcome.APPLIED);
    }

    /** Removes truck T0 at the time 10, T1 at 11, and so on. */
    private void freeRemovals(int truckCount) {
        UpdateBatch.Builder batch = UpdateBatch.newBuilder().setSessionId(1);
        for (int index = 0; index < truckCount; index++) {
            batch.addOperationsBuilder()
                    .setTruckId(ByteString.copyFromUtf8("T" + index))
                    .setGrant(Grant.newBuilder().setOwnershipNumber(1))
                    .addUpdates(FieldUpdate.newBuilder().setRemove(true).setTimeMs(index + 10));
        }
        directory.executeBatch(batch);
        directory.advanceAge(Duration.ofHours(50));
        new RowCollector(directory, fleet).expireTombstones(Duration.ofHours(24), 1);
        assertThat(directory.listRows()).isEmpty();
    }

    private static FieldUpdate.Builder createRow(long timeMs) {
        FieldUpdate.Builder row = TRUCK.toBuilder().setTimeMs(timeMs).setRestored(RestoredRow.getDefaultInstance());
        row.getTimesBuilder()
                .addAllFieldMs(Collections.nCopies(6, timeMs))
                .setFullUpdateMs(timeMs)
                .setRemovalMs(-1);
        return row;
    }

    private Outcome restoreTruck(int owner, String truckId, long timeMs) {
        return applyUpdate(owner, truckId, createRow(timeMs));
    }

    private Outcome applyUpdate(int owner, String truckId, FieldUpdate.Builder update) {
        Operation.Builder operation = Operation.newBuilder().setTruckId(ByteString.copyFromUtf8(truckId));
        Redirect redirect = directory
                .executeOperation(operation.clone().setFirstOwner(owner))
                .getRedirects(0);
        return fleet.partitions
                .get(redirect.getOwner())
                .executeOperation(operation.setGrant(redirect.getGrant()).addUpdates(update))
                .getOutcomes(0);
    }
}

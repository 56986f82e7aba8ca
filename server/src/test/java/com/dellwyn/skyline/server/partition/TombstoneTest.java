package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.handoff.HandoffPlanner;
import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.partition.handoff.RowCollector;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ExpireTombstones;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A removed or incomplete truck keeps its row, unless a retention frees it. */
class TombstoneTest {
    private static final ByteString ID = ByteString.copyFromUtf8("T");
    private static final Duration RETENTION = Duration.ofHours(3);
    private static final FieldUpdate TRUCK = TestUpdates.createStoredTruck(0);
    private static final FieldUpdate REMOVAL =
            FieldUpdate.newBuilder().setRemove(true).build();

    private final SimulatedFleet fleet = new SimulatedFleet(2);
    private final SimulatedPartition directory = fleet.partitions.get(TruckIds.findDirectory(ID, 2));
    private final SimulatedPartition other = fleet.partitions.get(1 - directory.getPartition());

    @Test
    void removalHoldsForYearsWithoutARetention() {
        applyUpdate(directory, REMOVAL.toBuilder().setTimeMs(10).build());

        scanAfter(Duration.ofDays(1_000), Duration.ZERO);

        assertThat(applyUpdate(directory, TRUCK.toBuilder().setTimeMs(10).build()))
                .isEqualTo(Outcome.SUPERSEDED);
        applyUpdate(directory, TRUCK.toBuilder().clearPrice().build());
        applyUpdate(directory, FieldUpdate.newBuilder().setPrice(7).build());
        assertThat(directory.state.getTrucks().getTruckCount()).isZero();
    }

    @Test
    void incompleteTruckKeepsItsValuesAndTheirTimesForYears() {
        applyUpdate(
                directory,
                FieldUpdate.newBuilder().setPrice(3_000).setTimeMs(20).build());

        scanAfter(Duration.ofDays(1_000), Duration.ZERO);

        applyUpdate(
                directory,
                FieldUpdate.newBuilder().setPrice(2_000).setTimeMs(10).build());
        applyUpdate(directory, TRUCK.toBuilder().clearPrice().build());
        assertThat(directory.state.getTrucks().getTruckCount()).isOne();
        assertThat(RowMessages.toUpdate(directory.state.getTrucks().getRow(0)).getPricePerMile())
                .isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retentionFreesTheRowByThePartitionsAgeAndTheVersionContinues(boolean isRemoved) {
        applyUpdate(directory, TRUCK.toBuilder().clearPrice().build());
        directory.advanceAge(RETENTION);
        applyUpdate(
                directory,
                isRemoved ? REMOVAL : FieldUpdate.newBuilder().setRating(1).build());
        directory.nowMs = Duration.ofDays(1_000).toMillis();

        scanAfter(RETENTION, RETENTION);
        assertThat(directory.listRows()).hasSize(1);
        scanAfter(Duration.ofMillis(1), RETENTION);
        assertThat(directory.listRows()).isEmpty();
        assertThat(directory.state.getPointers().getRowCount()).isZero();

        assertThat(applyUpdate(other, TRUCK)).isEqualTo(Outcome.APPLIED);
        assertThat(Rows.getVersion(other.state.getTrucks().getRow(0))).isEqualTo(3);
    }

    @Test
    void rowPastTheRetentionMovesToItsDirectoryWhichFreesItAtOnce() {
        applyUpdate(other, REMOVAL);
        other.advanceAge(RETENTION.plusMillis(1));
        ClusterView view = TestUpdates.createView(List.of(List.of(1), List.of(1)), 0);
        assertThat(new HandoffPlanner(other, Duration.ZERO).planHandoff(view, Set.of()))
                .isEmpty();

        HandoffPlanner.Plan plan =
                new HandoffPlanner(other, RETENTION).planHandoff(view, Set.of()).orElseThrow();
        new HandoffProtocol(other, fleet).moveTrucks(plan.target(), plan.trucks());
        assertThat(directory.listRows()).hasSize(1);
        scanAfter(Duration.ZERO, RETENTION);

        assertThat(fleet.partitions).allMatch(partition -> partition.listRows().isEmpty());
    }

    @Test
    void proposedExpirySparesARowThatWasUpdatedSince() {
        applyUpdate(directory, REMOVAL);
        directory.advanceAge(RETENTION.plusMillis(1));
        ExpireTombstones.Builder expiry =
                ExpireTombstones.newBuilder().addAllTrucks(directory.listRows()).setRetentionMs(RETENTION.toMillis());

        applyUpdate(directory, FieldUpdate.newBuilder().setPrice(7).build());
        directory.commitCommand(Command.newBuilder().setExpireTombstones(expiry));

        assertThat(directory.listRows()).hasSize(1);
    }

    private void scanAfter(Duration delay, Duration retention) {
        directory.advanceAge(delay);
        new RowCollector(directory, fleet).expireTombstones(retention, 2);
        directory.restartFromSnapshot();
    }

    private Outcome applyUpdate(SimulatedPartition owner, FieldUpdate update) {
        Operation.Builder operation = Operation.newBuilder().setTruckId(ID);
        Grant grant = directory
                .executeOperation(operation.clone().setFirstOwner(owner.getPartition()))
                .getRedirects(0)
                .getGrant();
        return owner.executeOperation(operation.setGrant(grant).addUpdates(update))
                .getOutcomes(0);
    }
}

package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.export.CapturedPartition;
import com.dellwyn.skyline.server.partition.handoff.HandoffPlanner;
import com.dellwyn.skyline.server.partition.handoff.HandoffProtocol;
import com.dellwyn.skyline.server.partition.handoff.RemotePartitions;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HandoffTest {
    private static final ByteString ID = ByteString.copyFromUtf8("T1");
    private static final ClusterView VIEW = TestUpdates.createView(List.of(List.of(1), List.of(1)), 0);

    private final SimulatedFleet fleet = new SimulatedFleet(2);
    private final SimulatedPartition source = fleet.partitions.get(0);
    private final SimulatedPartition target = fleet.partitions.get(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
    void newLeaderFinishesAHandoffThatCrashedAtAnyStep(int crashPoint) {
        source.createTruck(ID, TestUpdates.getLongitude(1));
        long createdSequence = source.state.getSequence();
        List<CapturedPartition> before = fleet.capturePartitions();
        fleet.crashCountdown = crashPoint;
        assertThatThrownBy(() -> new HandoffProtocol(fleet.createLeader(0), fleet).moveTrucks(1, source.listRows()))
                .isInstanceOf(StatusRuntimeException.class);
        fleet.partitions.forEach(SimulatedPartition::restartFromSnapshot);

        boolean isAdopted = crashPoint >= 3;
        boolean isSettled = crashPoint == 7;
        assertThat(updatePrice(source)).isIn(Outcome.IN_HANDOFF, Outcome.REDIRECTED);
        assertThat(updatePrice(target))
                .isEqualTo(isSettled ? Outcome.APPLIED : isAdopted ? Outcome.IN_HANDOFF : Outcome.NOT_OWNER);
        List<CapturedPartition> during = fleet.capturePartitions();
        assertThat(SimulatedFleet.exportIds(during)).contains(List.of(ID));
        assertThat(SimulatedFleet.exportIds(List.of(before.get(0), during.get(1)))
                        .isEmpty())
                .isEqualTo(isAdopted);

        fleet.finishHandoffs(0);

        assertThat(updatePrice(source)).isEqualTo(Outcome.REDIRECTED);
        assertThat(updatePrice(target)).isEqualTo(Outcome.APPLIED);
        assertThat(Rows.getVersion(target.frames.getLast().changes().get(ID))).isEqualTo(isSettled ? 3 : 2);
        for (long first = createdSequence; first <= source.state.getSequence(); first++) {
            for (long second = 0; second <= target.state.getSequence(); second++) {
                fleet.assertCutIsConsistent(new long[] {first, second});
            }
        }
    }

    /** The trucks that arrive before the first region map take the first slots. */
    @Test
    void backlogLastsForAWholeCycleIfItsTrucksAreInAdjacentSlots() {
        for (int index = 0; index < 2100; index++) {
            source.createTruck(ByteString.copyFromUtf8("T" + index), TestUpdates.getLongitude(index < 200 ? 1 : 0));
        }
        HandoffPlanner planner = new HandoffPlanner(source, Duration.ZERO);
        for (int scan = 0; scan < 8; scan++) {
            assertThat(planner.planHandoff(VIEW, Set.of(1))).isEmpty();
            assertThat(planner.hasBacklog()).as("after scan %d", scan).isTrue();
        }

        for (int scan = 0; scan < 40; scan++) {
            planner.planHandoff(VIEW, Set.of())
                    .ifPresent(plan -> new HandoffProtocol(fleet.createLeader(0), fleet).moveTrucks(1, plan.trucks()));
        }
        assertThat(target.state.getTrucks().getTruckCount()).isEqualTo(200);
        assertThat(planner.hasBacklog()).isFalse();
    }

    /** With 0 lost entries the freeze sequence repeats, and otherwise it falls. */
    @ParameterizedTest
    @CsvSource({"0, 3", "0, 7", "5, 3", "5, 7"})
    void sourceWithATruncatedLogKeepsATruckThatTheTargetDidNotAdopt(int lostEntryCount, int crashPoint) {
        source.createTruck(ByteString.copyFromUtf8("early"), TestUpdates.getLongitude(1));
        IntStream.range(0, lostEntryCount).forEach(_ -> source.advanceAge(Duration.ZERO));
        fleet.crashCountdown = crashPoint;
        assertThatThrownBy(() -> new HandoffProtocol(fleet.createLeader(0), fleet).moveTrucks(1, source.listRows()))
                .hasMessage("UNAVAILABLE");
        SimulatedPartition emptied = new SimulatedPartition(0);
        emptied.createTruck(ID, TestUpdates.getLongitude(1));

        assertThatThrownBy(() -> new HandoffProtocol(emptied, fleet).moveTrucks(1, emptied.listRows()))
                .hasMessageStartingWith("ABORTED: the target does not store the trucks");

        assertThat(emptied.listRows()).extracting(Ownership::getTruckId).containsExactly(ID);
    }

    @Test
    void targetWithoutAQuorumCausesNoFreeze() {
        source.createTruck(ID, TestUpdates.getLongitude(1));
        RemotePartitions unreachable = new RemotePartitions() {
            @Override
            public void requireQuorum(int partition) {
                throw Status.UNAVAILABLE.asRuntimeException();
            }

            @Override
            public long commitStep(int partition, Command.Builder step) {
                throw Status.UNAVAILABLE.asRuntimeException();
            }
        };

        assertThatThrownBy(() -> new HandoffProtocol(source, unreachable).moveTrucks(1, source.listRows()))
                .isInstanceOf(StatusRuntimeException.class);

        assertThat(updatePrice(source)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void plannerKeepsATruckThatIsJustAcrossTheBorder() {
        source.createTruck(ByteString.copyFromUtf8("inside"), -91.1);
        source.createTruck(ByteString.copyFromUtf8("170 m across"), -90.998);
        source.createTruck(ID, -90.98);

        HandoffPlanner.Plan plan = new HandoffPlanner(source, Duration.ZERO)
                .planHandoff(VIEW, Set.of())
                .orElseThrow();

        assertThat(plan.target()).isEqualTo(1);
        assertThat(plan.trucks()).extracting(Ownership::getTruckId).containsExactly(ID);
    }

    @Test
    void plannerLimitsABatchAndSkipsABusyTarget() {
        IntStream.range(0, 100)
                .forEach(
                        index -> source.createTruck(ByteString.copyFromUtf8("T" + index), TestUpdates.getLongitude(1)));
        HandoffPlanner planner = new HandoffPlanner(source, Duration.ZERO);

        assertThat(planner.planHandoff(VIEW, Set.of(1))).isEmpty();
        assertThat(planner.planHandoff(VIEW, Set.of()).orElseThrow().trucks()).hasSize(64);
    }

    @Test
    void plannerDelaysASmallBatchForAtMost30Scans() {
        IntStream.range(0, 600).forEach(index -> source.createTruck(ByteString.copyFromUtf8("T" + index), -91.1));
        source.createTruck(ID, -90.98);
        HandoffPlanner planner = new HandoffPlanner(source, Duration.ZERO);

        IntStream.range(0, 30)
                .forEach(_ -> assertThat(planner.planHandoff(VIEW, Set.of())).isEmpty());
        assertThat(planner.planHandoff(VIEW, Set.of()).orElseThrow().trucks()).hasSize(1);
    }

    private static Outcome updatePrice(SimulatedPartition partition) {
        return partition
                .executeOperation(Operation.newBuilder()
                        .setTruckId(ID)
                        .addUpdates(FieldUpdate.newBuilder().setPrice(7)))
                .getOutcomes(0);
    }
}

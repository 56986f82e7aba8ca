package com.dellwyn.skyline.server.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.partition.handoff.GrantCollector;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.Redirect;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The registrations of trucks whose updates were all refused. */
class UnusedGrantTest {
    private static final int PARTITION_COUNT = 3;
    private static final ByteString ID = ByteString.copyFromUtf8("T");

    private final SimulatedFleet fleet = new SimulatedFleet(PARTITION_COUNT);
    private final List<GrantCollector> collectors = IntStream.range(0, PARTITION_COUNT)
            .mapToObj(partition -> new GrantCollector(fleet.createLeader(partition), fleet))
            .toList();

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1, 2, 3, 4, 5, 6, 7})
    void refusedUpdatesLeaveNothingWhicheverStepFails(int crashCountdown) {
        collectGrants();
        for (int index = 0; index < 100; index++) {
            var _ = fleet.sendRefusedUpdate(ByteString.copyFromUtf8("T" + index), index % PARTITION_COUNT);
        }
        fleet.crashCountdown = crashCountdown;

        collectGrants();

        assertThat(fleet.partitions)
                .allMatch(partition -> partition.state.getPointers().getRowCount() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void revokedGrantCreatesNoTruck(int firstOwner) {
        Redirect redirect = fleet.sendRefusedUpdate(ID, firstOwner);

        collectGrants();

        assertThat(createTruck(redirect)).isEqualTo(Outcome.NOT_OWNER);
        assertThat(createTruck(fleet.sendRefusedUpdate(ID, firstOwner))).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void registrationOfATruckThatWasCreatedLaterStays() {
        int owner = (TruckIds.findDirectory(ID, PARTITION_COUNT) + 1) % PARTITION_COUNT;
        assertThat(createTruck(fleet.sendRefusedUpdate(ID, owner))).isEqualTo(Outcome.APPLIED);

        collectGrants();

        assertThat(fleet.sendRefusedUpdate(ID, (owner + 1) % PARTITION_COUNT).getOwner())
                .isEqualTo(owner);
    }

    private Outcome createTruck(Redirect redirect) {
        return fleet.partitions
                .get(redirect.getOwner())
                .executeOperation(Operation.newBuilder()
                        .setTruckId(ID)
                        .setGrant(redirect.getGrant())
                        .addUpdates(TestUpdates.createStoredTruck(0)))
                .getOutcomes(0);
    }

    private void collectGrants() {
        for (int round = 0; round < 3; round++) {
            collectors.forEach(collector -> collector.collectGrants(PARTITION_COUNT));
        }
    }
}

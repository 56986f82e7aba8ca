package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.PartitionStatus;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class DelayedNodeTest {
    private static final Duration PUBLIC_PORT_TIMEOUT = Duration.ofSeconds(60);

    @ParameterizedTest
    @ValueSource(ints = {200, 550, 900, 1_500})
    void delayedNodeLosesItsLeadershipsUntilTheDelayEnds(int oneWayDelayMs) {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            operator.storeFleet(1);
            operator.runFor(2);
            int delayedId = listLeaders(operator, 1).getFirst();
            int gatewayId = delayedId % 3 + 1;

            for (int step = 1; step <= 10; step++) {
                operator.cluster.network.setNodeDelay(delayedId, Duration.ofMillis(oneWayDelayMs * step / 10));
                operator.runFor(1);
            }
            operator.runFor(20);

            for (int second = 0; second < 40; second++) {
                assertThat(listLeaders(operator, gatewayId)).doesNotContain(delayedId);
                assertThat(operator.tryStoreFleet(gatewayId)).isTrue();
                operator.runFor(1);
            }
            operator.cluster.network.setNodeDelay(delayedId, Duration.ZERO);
            operator.waitUntil("three voters", () -> operator.cluster.findPendingWork() == null);
        });
    }

    @Test
    void leadersStayIfAllNodesAreDelayed() {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            operator.runFor(30);
            List<Integer> expected = listLeaders(operator, 1);

            for (int delayMs = 50; delayMs <= 200; delayMs += 50) {
                for (int nodeId = 1; nodeId <= 3; nodeId++) {
                    operator.cluster.network.setNodeDelay(nodeId, Duration.ofMillis(delayMs));
                }
                operator.runFor(1);
            }

            for (int second = 0; second < 30; second++) {
                assertThat(listLeaders(operator, 1)).isEqualTo(expected);
                operator.runFor(1);
            }
        });
    }

    @Test
    void everyGatewayAcknowledgesUpdatesIfAllLinksAreSlow() {
        runOnSlowLinks(1_200, DelayedNodeTest::checkUpdates);
    }

    /** A gateway that does not know a truck's owner needs up to four round trips. */
    @Test
    void updatesAreAcknowledgedIfTheirRoundTripsExceedTheTimeoutsOfFastLinks() {
        runOnSlowLinks(1_800, operator -> {
            operator.setRequestTimeout(Duration.ofMillis(4 * 1_800 + 500));
            checkUpdates(operator);
        });
    }

    @Test
    void everyGatewayCreatesAndReadsTrucksIfAllLinksAreSlow() {
        runOnSlowLinks(3_000, operator -> {
            operator.setRequestTimeout(PUBLIC_PORT_TIMEOUT);
            checkNewTrucks(operator);
            checkReads(operator);
        });
    }

    @Test
    @ExpectedToFail(value = "the leader timeout grows to at most 4.8 s", withExceptions = AssertionError.class)
    void updatesAreAcknowledgedIfARoundTripExceedsFiveSeconds() {
        runOnSlowLinks(5_200, operator -> {
            operator.setRequestTimeout(PUBLIC_PORT_TIMEOUT);
            checkNewTrucks(operator);
        });
    }

    @Test
    @ExpectedToFail(value = "the leader timeout grows to at most 4.8 s", withExceptions = AssertionError.class)
    void readsAreAnsweredIfARoundTripExceedsFiveSeconds() {
        runOnSlowLinks(5_200, operator -> {
            operator.setRequestTimeout(PUBLIC_PORT_TIMEOUT);
            checkReads(operator);
        });
    }

    private static void runOnSlowLinks(int roundTripMs, Consumer<OperatedCluster> scenario) {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            operator.storeFleet(1);
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                operator.cluster.network.setNodeDelay(nodeId, Duration.ofMillis(roundTripMs / 2));
            }
            operator.runFor(30);
            scenario.accept(operator);
        });
    }

    private static void checkUpdates(OperatedCluster operator) {
        for (int requestIndex = 0; requestIndex < 15; requestIndex++) {
            assertThat(operator.tryStoreFleet(requestIndex % 3 + 1)).isTrue();
        }
    }

    /** A new truck needs a commit in its directory, and then one in its region. */
    private static void checkNewTrucks(OperatedCluster operator) {
        for (int gatewayId = 1; gatewayId <= 3; gatewayId++) {
            UpdateRequest.Builder request = UpdateRequest.newBuilder();
            for (int lon = -120; lon < -70; lon += 5) {
                request.addUpdates(Update.newBuilder()
                        .setTruckId("new-" + gatewayId + lon)
                        .addFixes(Fix.newBuilder().setLat(40).setLon(lon)));
            }
            assertThat(operator.sendRequest(gatewayId, SkylineGrpc.getApplyUpdatesMethod(), request.build()))
                    .hasValueSatisfying(
                            response -> assertThat(response.getResultsList()).allMatch(UpdateResult::getApplied));
        }
    }

    private static void checkReads(OperatedCluster operator) {
        for (int gatewayId = 1; gatewayId <= 3; gatewayId++) {
            GetTruckRequest truck = GetTruckRequest.newBuilder()
                    .setTruckId(FleetGenerator.formatTruckId(gatewayId))
                    .build();
            SkylineRequest query = SkylineRequest.newBuilder()
                    .setPickup(Pickup.newBuilder().setLat(40).setLon(-90))
                    .setThreshold(0.5)
                    .build();
            assertThat(operator.sendRequest(gatewayId, SkylineGrpc.getGetTruckMethod(), truck))
                    .isPresent();
            assertThat(operator.sendRequest(gatewayId, SkylineGrpc.getQuerySkylineMethod(), query))
                    .isPresent();
            assertThat(operator.sendRequest(
                            gatewayId, SkylineGrpc.getGetChangesMethod(), ChangesRequest.getDefaultInstance()))
                    .isPresent();
            assertThat(operator.sendRequest(
                            gatewayId, SkylineGrpc.getExportFleetMethod(), ExportRequest.getDefaultInstance()))
                    .isPresent();
        }
    }

    static List<Integer> listLeaders(OperatedCluster operator, int gatewayId) {
        return operator.getStatus(gatewayId).getPartitionsList().stream()
                .map(PartitionStatus::getLeader)
                .toList();
    }
}

package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.PartitionStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class DelayedNodeTest {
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
        checkUpdatesOnSlowLinks(Duration.ofMillis(1_200));
    }

    @Test
    @ExpectedToFail(
            value = "An attempt has 3 s for its two round trips, although its request has 5 s",
            withExceptions = AssertionError.class)
    void updatesAreAcknowledgedIfTwoRoundTripsFitTheRequestTimeout() {
        checkUpdatesOnSlowLinks(Duration.ofMillis(1_800));
    }

    private static void checkUpdatesOnSlowLinks(Duration roundTrip) {
        OperatedCluster.runSeeds(3, operator -> {
            operator.cluster.start();
            operator.storeFleet(1);
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
                operator.cluster.network.setNodeDelay(nodeId, roundTrip.dividedBy(2));
            }
            operator.runFor(30);

            for (int requestIndex = 0; requestIndex < 15; requestIndex++) {
                assertThat(operator.tryStoreFleet(requestIndex % 3 + 1)).isTrue();
            }
        });
    }

    private static List<Integer> listLeaders(OperatedCluster operator, int gatewayId) {
        return operator.getStatus(gatewayId).getPartitionsList().stream()
                .map(PartitionStatus::getLeader)
                .toList();
    }
}

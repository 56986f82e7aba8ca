package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.StatusRequest;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.server.proto.ClusterHealth;
import com.dellwyn.skyline.server.proto.LatestReportRequest;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The messages that monitoring causes. */
final class StatusCostTest {
    private static final int NODE_COUNT = 16;
    private static final int STORM_SECONDS = 4;

    private final Multiset<Class<?>> messageTypes = HashMultiset.create();

    @Test
    void stormOfStatusRequestsCausesFewCallsAndNoSurveyOfTheNodes() {
        SeedRunner.runSeed(1, simulation -> {
            OperatedCluster operator = new OperatedCluster(simulation, NODE_COUNT);
            operator.cluster.start();
            operator.runFor(2);
            operator.cluster.network.setObserver((_, _, message) -> messageTypes.add(message.getClass()));
            simulation.repeat(
                    Duration.ofMillis(20),
                    () -> IntStream.rangeClosed(1, NODE_COUNT).forEach(nodeId -> {
                        var _ = operator.cluster
                                .getNode(nodeId)
                                .agent
                                .getAdmin()
                                .getStatus();
                    }));
            operator.runFor(STORM_SECONDS);
            assertThat(messageTypes.count(StatusRequest.class)).isBetween(1, 8 * STORM_SECONDS * NODE_COUNT);

            operator.cluster.network.setResponseDelay(
                    response -> response instanceof StatusResponse ? Duration.ofSeconds(5) : Duration.ZERO);
            operator.runFor(STORM_SECONDS);
            assertThat(messageTypes.count(LatestReportRequest.class)).isZero();
        });
    }

    @Test
    void healthReachesEveryNodeWithoutAStatusRequest() {
        SeedRunner.runSeed(1, simulation -> {
            OperatedCluster operator = new OperatedCluster(simulation, 3);
            operator.cluster.start();
            operator.cluster.network.setObserver((_, _, message) -> messageTypes.add(message.getClass()));
            var admin = operator.cluster.getNode(1).agent.getAdmin();
            operator.runFor(5);
            assertThat(admin.getClusterLoad().hasHealth()).isTrue();
            assertThat(admin.getClusterLoad().getHealth()).isEqualTo(ClusterHealth.getDefaultInstance());

            operator.killNodes(List.of(3));
            operator.runFor(10);
            ClusterHealth health = admin.getClusterLoad().getHealth();
            assertThat(health.getUnreachableNodeCount()).isOne();
            assertThat(health.getDegradedPartitionCount())
                    .isEqualTo(operator.cluster.getLatestView().getPartitionCount());
            assertThat(health.getLeaderlessPartitionCount()).isZero();

            operator.killNodes(List.of(2));
            operator.runFor(5);
            assertThat(admin.getClusterLoad().hasHealth()).isFalse();
            assertThat(messageTypes.count(StatusRequest.class)).isZero();
        });
    }
}

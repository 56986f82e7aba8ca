package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.fault.FaultKind;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.gateway.watch.Reachability;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway without a replica of a partition loses that partition's leader. No leadership moves for a loss of only their link. */
final class LostLeaderLinkTest {
    private static final int NODE_COUNT = 6;

    /** Well before the gateway's last confirmation expires. */
    private static final Duration DETECTION_TIME = Duration.ofMillis(1_400);

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final FailoverScenario scenario =
            new FailoverScenario(simulation, FaultKind.NONE, NODE_COUNT, new Violations());
    private final SimulatedCluster cluster = scenario.run.cluster;
    private int leaderId;
    private int gatewayId;

    @BeforeEach
    void startLoad() {
        scenario.startLoad();
        var status = cluster.getNode(1).agent.getAdmin().getStatus();
        assertThat(simulation.runUntil(status::isDone, Duration.ofSeconds(1))).isTrue();
        leaderId = status.join().getPartitions(0).getLeader();
        List<Integer> replicaIds = cluster.getLatestView().getReplicaNodeIds(0);
        gatewayId = IntStream.rangeClosed(1, NODE_COUNT)
                .filter(nodeId -> !replicaIds.contains(nodeId))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void gatewayReportsTheLossOfItsLink() {
        cluster.network.blockLink(gatewayId, leaderId);
        cluster.network.blockLink(leaderId, gatewayId);

        assertThat(simulation.runUntil(this::isGatewayCutOff, DETECTION_TIME)).isTrue();
    }

    @Test
    void gatewayDoesNotReportAPauseOfTheLeader() {
        cluster.getNode(leaderId).process.setPaused(true);

        assertThat(simulation.runUntil(this::isGatewayCutOff, Duration.ofSeconds(4)))
                .isFalse();
    }

    @Test
    void gatewayDoesNotReportTheEndOfTheLeader() {
        cluster.machines.get(leaderId - 1).stop(false);

        assertThat(simulation.runUntil(this::isGatewayCutOff, Duration.ofSeconds(4)))
                .isFalse();
    }

    private boolean isGatewayCutOff() {
        return cluster.getNode(gatewayId).getGateway().checkReachability() == Reachability.INCOMPLETE;
    }
}

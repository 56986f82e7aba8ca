package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No process ends here, and each outage is shorter than the 10 s for which a zone keeps its cuts. */
final class IsolatedGatewayResumeTest {
    private static final int NODE_COUNT = 3;

    @AutoClose
    private final Simulation simulation = new Simulation(1);

    private final ClusterRun run =
            new ClusterRun(simulation, ClusterSettings.createSmall(NODE_COUNT), new Violations());

    @BeforeEach
    void subscribeOnEveryGateway() {
        run.startLoad(Duration.ofMillis(40));
        run.cluster.machines.forEach(
                machine -> run.watchers.add(new WatchClient(run.clients, machine.getNodeId(), 20, true)));
        simulation.runFor(Duration.ofSeconds(12));
    }

    @Test
    void queriesResumeAfterReconnects() {
        long startNs = simulation.getTimeNs();
        run.watchers.forEach(watcher -> watcher.closeConnection("the client reconnects"));
        simulation.runFor(Duration.ofSeconds(4));

        assertThat(countResetsSince(startNs)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "both sides of a partition publish cuts that the other lacks",
            withExceptions = AssertionError.class)
    void queriesResumeAfterNetworkPartitions() {
        long startNs = simulation.getTimeNs();
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
            for (int peerId = nodeId % NODE_COUNT + 1; peerId != nodeId; peerId = peerId % NODE_COUNT + 1) {
                run.cluster.network.blockLink(nodeId, peerId);
                run.cluster.network.blockLink(peerId, nodeId);
            }
            simulation.runFor(Duration.ofSeconds(4));
            run.cluster.network.healLinks();
            simulation.runFor(Duration.ofSeconds(8));
        }

        assertThat(countResetsSince(startNs)).isZero();
    }

    private long countResetsSince(long startNs) {
        return run.watchers.stream()
                .flatMap(watcher -> watcher.queries.values().stream())
                .flatMap(query -> query.resets.stream())
                .filter(reset -> reset.timeNs() > startNs)
                .count();
    }
}

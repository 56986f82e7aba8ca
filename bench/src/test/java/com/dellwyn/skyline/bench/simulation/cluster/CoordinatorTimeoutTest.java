package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Bounds, from both sides, how long a gateway keeps the answer stream of a silent coordinator. */
final class CoordinatorTimeoutTest {
    private static final int GATEWAY_ID = 1;
    private static final int COORDINATOR_ID = 2;

    /** Enough for every coordinator to serve some. */
    private static final int QUERY_COUNT = 40;

    private static final Duration MIN_TIMEOUT = Duration.ofMillis(650);

    /** A ping after 200 ms, its timeout of 700 ms, and the ticks of the liveness service and the gateway. */
    private static final Duration MAX_TIMEOUT = Duration.ofMillis(1_100);

    @Test
    void gatewayLeavesASilentCoordinatorAfterItsTimeout() {
        assertThat(SeedRunner.findViolations(2, CoordinatorTimeoutTest::pauseCoordinator))
                .isEmpty();
    }

    private static void pauseCoordinator(Simulation simulation) {
        ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(3), new Violations());
        run.startLoad(Duration.ofMillis(200));
        run.watchers.add(new WatchClient(run.clients, GATEWAY_ID, QUERY_COUNT, true));
        simulation.runFor(Duration.ofSeconds(2));
        ClusterNode gateway = run.cluster.getNode(GATEWAY_ID);
        BooleanSupplier hasFailure = () -> gateway.getCount("skyline.gateway.coordinator.failures") > 0;

        run.cluster.getNode(COORDINATOR_ID).process.setPaused(true);

        assertThat(simulation.runUntil(hasFailure, MIN_TIMEOUT))
                .as("a failure within %s", MIN_TIMEOUT)
                .isFalse();
        assertThat(simulation.runUntil(hasFailure, MAX_TIMEOUT.minus(MIN_TIMEOUT)))
                .as("a failure within %s", MAX_TIMEOUT)
                .isTrue();
    }
}

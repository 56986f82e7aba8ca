package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A gateway that can send but not receive forwards moves, and loses their answers. */
final class LostMoveResumeTest {
    @Test
    void clientResumesThroughAMoveWhoseAnswerWasLost() {
        assertThat(SeedRunner.findViolations(4, 4, LostMoveResumeTest::runScenario))
                .isEmpty();
    }

    private static void runScenario(Simulation simulation) {
        Violations violations = new Violations();
        ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(3), violations);
        run.startLoad(Duration.ofMillis(40));
        WatchClient client = new WatchClient(run.clients, 1, 20, true);
        client.enableReachabilityChecks();
        simulation.runFor(Duration.ofSeconds(5));
        moveQueries(simulation, client, 0.3);

        run.cluster.network.blockLink(2, 1);
        run.cluster.network.blockLink(3, 1);
        simulation.runFor(Duration.ofMillis(100));
        moveQueries(simulation, client, 0.02);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(client.getGatewayId()).isNotEqualTo(1);
        assertThat(client.queries.values().stream().filter(query -> !query.hasWindow()))
                .isNotEmpty()
                .allMatch(query -> query.wholeAnswerCount == 1);
        run.watchers.add(client);
        run.cluster.network.healLinks();
        run.awaitRecovery();
        run.checkHistory(false);
        assertThat(violations.getDescriptions()).isEmpty();
    }

    private static void moveQueries(Simulation simulation, WatchClient client, double threshold) {
        client.queries.values().forEach(query -> client.sendMove(query.createThresholdMove(threshold)));
        simulation.runFor(Duration.ofMillis(300));
    }
}

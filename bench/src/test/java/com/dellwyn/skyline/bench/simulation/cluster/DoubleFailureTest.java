package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Two of three nodes fail under load before either is suspended, and only one returns. */
final class DoubleFailureTest {
    @Test
    void forcedRecoveryWithTwoIntactDisksKeepsAllPromises() {
        assertThat(SeedRunner.findViolations(3, DoubleFailureTest::runForcedRecovery))
                .isEmpty();
    }

    private static void runForcedRecovery(Simulation simulation) {
        Violations violations = new Violations();
        ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(3), violations);
        run.feeds.readAcrossRecoveries();
        run.startLoad(Duration.ofMillis(80));
        SimulatedMachine returning = run.cluster.machines.get(1);
        SimulatedMachine lost = run.cluster.machines.get(2);
        simulation.runFor(simulation.drawDuration(2_000, 4_000));

        lost.stop(true);
        simulation.runFor(simulation.drawDuration(1, 3_000));
        returning.stop(true);
        returning.start();
        long outageStartNs = simulation.getTimeNs();
        simulation.runFor(Duration.ofSeconds(21));
        // The response to an earlier request can take seconds, because it waits for that request's other updates.
        assertThat(run.clients.history.writes)
                .filteredOn(write -> write.sentNs() >= outageStartNs)
                .isNotEmpty()
                .noneMatch(write -> write.isAcknowledged());
        long[] outageCut = run.requests.getAcknowledgedCut();

        run.cluster.recoverNodes(run.cluster.listRunningIds());
        simulation.runFor(Duration.ofSeconds(5));
        for (int partition = 0; partition < outageCut.length; partition++) {
            assertThat(run.requests.getAcknowledgedCut()[partition]).isGreaterThan(outageCut[partition]);
        }

        lost.emptyDisk();
        lost.start();
        run.awaitRecovery();
        run.checkHistory(true);
        assertThat(violations.getDescriptions()).isEmpty();
    }
}

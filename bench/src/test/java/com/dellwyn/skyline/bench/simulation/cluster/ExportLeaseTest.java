package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ExportLeaseTest {
    private static final int MAX_EXPORT_COUNT = 8;

    @Test
    void exportsOfAKilledGatewayExpireAndAnIdleExportOfALiveGatewayContinues() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = new SimulatedCluster(simulation, ClusterSettings.createSmall(3));
            cluster.start();
            Fleet killedGateway = cluster.getNode(1).getFleet();
            Fleet liveGateway = cluster.getNode(3).getFleet();
            Fleet.Export<ExportPage> idleExport =
                    runUntilDone(simulation, liveGateway.openExport()).join();
            for (int index = 1; index < MAX_EXPORT_COUNT; index++) {
                assertThat(runUntilDone(simulation, killedGateway.openExport())).isCompleted();
            }
            assertThat(runUntilDone(simulation, liveGateway.openExport()).exceptionNow())
                    .hasMessageContaining("8 exports are open");

            cluster.machines.getFirst().stop(false);
            simulation.runFor(Duration.ofSeconds(16));
            idleExport.close();

            // Closing idleExport alone would admit only one of these.
            Fleet.Export<ExportPage> nextExport =
                    runUntilDone(simulation, liveGateway.openExport()).join();
            assertThat(runUntilDone(simulation, liveGateway.openExport())).isCompleted();
            simulation.runFor(Duration.ofSeconds(40));
            assertThat(runUntilDone(simulation, nextExport.readPage()).join()).isPresent();
        });
    }

    private static <T> CompletableFuture<T> runUntilDone(Simulation simulation, CompletableFuture<T> future) {
        simulation.requireWithin(
                Duration.ofSeconds(30), "no response", () -> future.isDone() ? null : "a call is pending");
        return future;
    }
}

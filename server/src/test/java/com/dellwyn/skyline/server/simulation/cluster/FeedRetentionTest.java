package com.dellwyn.skyline.server.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Replaces all replicas by way of snapshots, as fast as the cluster permits, and then reads the whole change feed. */
final class FeedRetentionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int PARTITION_COUNT = 2;

    @Test
    void feedSurvivesTheLossOfEachDiskOnceThePreviousNodeIsReady() {
        assertThat(SeedRunner.findViolations(12, FeedRetentionTest::replaceAllDisks))
                .isEmpty();
    }

    private static void replaceAllDisks(Simulation simulation) {
        SimulatedCluster cluster =
                new SimulatedCluster(simulation, new ClusterNode.Settings(3, PARTITION_COUNT, 600, 32));
        FleetWorkload workload = new FleetWorkload(simulation, 10, PARTITION_COUNT);
        cluster.start();
        for (int round = 0; round < 100; round++) {
            var unused = workload.writeTrucks(cluster.listServingNodes().getFirst().fleet, workload.trucks);
            simulation.runFor(Duration.ofMillis(100));
        }
        for (SimulatedMachine machine : cluster.machines) {
            machine.stop(false);
            machine.loseDisk();
            machine.start();
            simulation.requireWithin(TIMEOUT, "no rejoin", cluster::findPendingWork);
        }
        ClusterNode gateway = cluster.listServingNodes().getFirst();
        CompletableFuture<Void> read = CompletableFuture.runAsync(
                () -> {
                    while (!workload.readFeeds(gateway.fleet)) {
                        simulation.log("the read of the feeds is repeated");
                    }
                },
                gateway.process::startVirtualThread);
        simulation.requireWithin(TIMEOUT, "no feed", () -> read.isDone() ? null : "the read fails");
        read.join();
    }
}

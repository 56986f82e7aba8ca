package com.dellwyn.skyline.server.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Replaces all replicas by way of snapshots, as fast as the cluster permits, and then reads the whole change feed. */
final class FeedRetentionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int PARTITION_COUNT = 2;

    @Test
    void feedSurvivesTheDrainOfEveryReplica() {
        assertThat(SeedRunner.findViolations(8, FeedRetentionTest::drainAllReplicas))
                .isEmpty();
    }

    /** A directory at the path of the first feed segment keeps the new replicas of partition 0 from copying it. */
    private static void drainAllReplicas(Simulation simulation) {
        SimulatedCluster cluster =
                new SimulatedCluster(simulation, new ClusterNode.Settings(6, PARTITION_COUNT, 600, 32));
        FleetWorkload workload = startAndWriteTrucks(simulation, cluster);
        ClusterNode gateway = cluster.listServingNodes().getFirst();
        List<Integer> drainedIds = gateway.views.get().getReplicaNodeIds(0);
        List<Path> blockedSegments = cluster.machines.stream()
                .filter(machine -> !drainedIds.contains(machine.getNodeId()))
                .map(machine -> machine.getDisk().getDirectory().resolve("feed/0/0.v2.feed"))
                .toList();
        drainedIds.forEach(nodeId -> {
            var unused = gateway.agent.getAdmin().drainNode(nodeId);
        });
        try {
            for (int elapsedMs = 0; elapsedMs < 20_000; elapsedMs++) {
                simulation.runFor(Duration.ofMillis(1));
                for (Path segment : blockedSegments) {
                    if (Files.exists(segment.getParent()) && !Files.exists(segment)) {
                        Files.createDirectory(segment);
                    }
                }
            }
            assertThat(blockedSegments).anyMatch(Files::isDirectory);
            for (Path segment : blockedSegments) {
                if (Files.isDirectory(segment)) {
                    Files.delete(segment);
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        simulation.requireWithin(
                TIMEOUT,
                "no drain",
                () -> Collections.disjoint(drainedIds, gateway.views.get().getReplicaNodeIds(0))
                        ? cluster.findPendingWork()
                        : "a drained node has a replica");
        checkFeeds(simulation, cluster, workload);
    }

    private static FleetWorkload startAndWriteTrucks(Simulation simulation, SimulatedCluster cluster) {
        FleetWorkload workload = new FleetWorkload(simulation, 10, PARTITION_COUNT);
        cluster.start();
        for (int round = 0; round < 100; round++) {
            var unused = workload.writeTrucks(cluster.listServingNodes().getFirst().fleet, workload.trucks);
            simulation.runFor(Duration.ofMillis(100));
        }
        return workload;
    }

    private static void checkFeeds(Simulation simulation, SimulatedCluster cluster, FleetWorkload workload) {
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

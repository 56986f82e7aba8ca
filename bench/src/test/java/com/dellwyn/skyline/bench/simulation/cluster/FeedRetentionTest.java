package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replaces all replicas by way of snapshots, as fast as the cluster permits, and then reads the whole change feed. */
final class FeedRetentionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Test
    void feedSurvivesTheDrainOfEveryReplica() {
        assertThat(SeedRunner.findViolations(8, FeedRetentionTest::drainAllReplicas))
                .isEmpty();
    }

    /** A directory at the path of the first feed segment keeps the new replicas of partition 0 from copying it. */
    private static void drainAllReplicas(Simulation simulation) {
        ClusterRun run = startAndWriteTrucks(simulation, 6);
        SimulatedCluster cluster = run.cluster;
        ClusterNode gateway = cluster.getNode(1);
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
        checkFeeds(run);
    }

    private static ClusterRun startAndWriteTrucks(Simulation simulation, int nodeCount) {
        ClusterRun run = new ClusterRun(simulation, ClusterSettings.createSmall(nodeCount), new Violations());
        run.cluster.start();
        for (int round = 0; round < 100; round++) {
            run.requests.writeUpdates(IntStream.range(0, 10)
                    .mapToObj(run.clients.generator::createFullUpdate)
                    .toList());
            simulation.runFor(Duration.ofMillis(100));
        }
        return run;
    }

    private static void checkFeeds(ClusterRun run) {
        run.checkHistory(true);
        assertThat(run.clients.violations.getDescriptions()).isEmpty();
    }
}

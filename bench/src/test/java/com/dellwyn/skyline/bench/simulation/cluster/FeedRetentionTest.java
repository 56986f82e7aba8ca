package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.partition.feed.ChangeFeed;
import com.dellwyn.skyline.server.partition.feed.FeedBlocks;
import com.dellwyn.skyline.server.partition.feed.FeedFiles;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Makes replicas catch up by way of snapshots, removes other copies, and then reads the whole change feed. */
final class FeedRetentionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int REPLACEMENT_DELAY_SECONDS = 20;
    private static final int INITIAL_ROUND_COUNT = 20;

    @Test
    void feedSurvivesTheDrainOfEveryReplica() {
        assertThat(SeedRunner.findViolations(8, FeedRetentionTest::drainAllReplicas))
                .isEmpty();
    }

    @Test
    void nodeIsReadyOnlyWithItsChangeFeed() {
        assertThat(SeedRunner.findViolations(1, FeedRetentionTest::replaceEveryDisk))
                .isEmpty();
    }

    @Test
    void snapshotKeepsTheChangesOfAcknowledgedEntries() {
        assertThat(SeedRunner.findViolations(1, FeedRetentionTest::installSnapshotOverUnappliedEntries))
                .isEmpty();
    }

    @Test
    void moveKeepsADownReplicaThatHasTheOnlyCopyOfARange() {
        assertThat(SeedRunner.findViolations(1, simulation -> replaceLastHolder(simulation, false)))
                .isEmpty();
    }

    @Test
    void drainGivesUpTheRangeOfADownReplica() {
        assertThat(SeedRunner.findViolations(1, simulation -> replaceLastHolder(simulation, true)))
                .isEmpty();
    }

    @Test
    void logKeepsTheEntriesThatNoFeedCouldWrite() {
        assertThat(SeedRunner.findViolations(2, FeedRetentionTest::restartWithUnwrittenFeeds))
                .isEmpty();
    }

    @Test
    void nodeIsReadyOnlyAfterItHasCopiedItsFeedOverASlowLink() {
        assertThat(SeedRunner.findViolations(1, FeedRetentionTest::replaceEveryDiskOverSlowLinks))
                .isEmpty();
    }

    @Test
    void corruptBlockIsRepairedWithoutARead() {
        assertThat(SeedRunner.findViolations(1, FeedRetentionTest::corruptEveryCopyInTurn))
                .isEmpty();
    }

    private static void corruptEveryCopyInTurn(Simulation simulation) {
        ClusterRun run = startOnePartition(simulation, 3);
        for (SimulatedMachine machine : run.cluster.machines) {
            Path segment = getFeedFiles(run, machine).getPath(0);
            try {
                byte[] bytes = Files.readAllBytes(segment);
                bytes[bytes.length / 2] ^= 1;
                Files.write(segment, bytes);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
            simulation.runFor(Duration.ofSeconds(15));
        }
        checkFeeds(run);
    }

    private static void replaceEveryDiskOverSlowLinks(Simulation simulation) {
        ClusterRun run = startOnePartition(simulation, 3);
        writeTrucks(run, 80);
        run.cluster.network.setResponseDelay(message -> Duration.ofSeconds(
                message instanceof FeedPage page && !page.getBlocks().isEmpty() ? 3 : 0));
        for (SimulatedMachine machine : run.cluster.machines) {
            machine.stop(false);
            machine.emptyDisk();
            machine.start();
            simulation.requireWithin(TIMEOUT, "no rejoin", run.cluster::findPendingWork);
        }
        run.cluster.network.setResponseDelay(_ -> Duration.ZERO);
        checkFeeds(run);
    }

    /** Snapshots become due while only the feeds cannot be written, and then every process loses its queue. */
    private static void restartWithUnwrittenFeeds(Simulation simulation) {
        ClusterRun run = startOnePartition(simulation, 3);
        run.cluster.machines.forEach(machine -> machine.getDisk().setFeedFull(true));
        writeTrucks(run, 80);
        run.cluster.machines.forEach(machine -> machine.stop(false));
        run.cluster.machines.forEach(SimulatedMachine::start);
        simulation.requireWithin(TIMEOUT, "no rejoin", run.cluster::findPendingWork);
        checkFeeds(run);
    }

    /** Each node cannot store its copy of the feed for a while, and the next disk is emptied as soon as it is ready. */
    private static void replaceEveryDisk(Simulation simulation) {
        ClusterRun run = startAndWriteTrucks(simulation, 3);
        for (SimulatedMachine machine : run.cluster.machines) {
            machine.stop(false);
            machine.emptyDisk();
            machine.start();
            Path segment = getFeedFiles(run, machine).getPath(0);
            for (int stepCount = 0; !Files.exists(segment.getParent()) && stepCount < 100_000; stepCount++) {
                simulation.runFor(Duration.ofNanos(100_000));
            }
            try {
                Files.createDirectory(segment);
                assertThat(simulation.runUntil(
                                () -> run.cluster.hasRejoined(machine.getNodeId()), Duration.ofSeconds(5)))
                        .isFalse();
                Files.delete(segment);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
            simulation.requireWithin(TIMEOUT, "no rejoin", run.cluster::findPendingWork);
        }
        checkFeeds(run);
    }

    /**
     * A follower stores entries whose commit it never learns, and later installs a snapshot over them. It must have their
     * changes by then, because it acknowledged them. The background repair is made to find nothing.
     */
    private static void installSnapshotOverUnappliedEntries(Simulation simulation) {
        ClusterRun run = startOnePartition(simulation, 3);
        SimulatedCluster cluster = run.cluster;
        List<Integer> nodeIds = cluster.getLatestView().getReplicaNodeIds(0);
        int leaderId = nodeIds.get(0);
        int followerId = nodeIds.get(1);
        int otherId = nodeIds.get(2);
        var isAppendSent = new AtomicBoolean();
        cluster.network.setObserver((fromId, toId, message) -> isAppendSent.compareAndSet(
                false,
                fromId == leaderId && toId == followerId && message.toString().contains("truck-0")));
        run.requests.writeUpdates(List.of(run.clients.generator.createFullUpdate(0)));
        assertThat(simulation.runUntil(isAppendSent::get, TIMEOUT)).isTrue();
        cluster.network.blockLink(followerId, leaderId);
        cluster.network.blockLink(otherId, leaderId);
        simulation.runFor(Duration.ofMillis(50));
        cluster.network.blockLink(leaderId, followerId);
        // Otherwise the leadership would pass to the node that reaches both.
        cluster.network.blockLink(otherId, followerId);
        cluster.network.blockLink(followerId, otherId);
        cluster.network.unblockLink(otherId, leaderId);
        writeTrucks(run, 150);

        ClusterNode follower = cluster.getNode(followerId);
        assertThat(follower.hasInstalledSnapshot()).isFalse();
        hideFeedPages(cluster, follower::hasInstalledSnapshot);
        cluster.network.resetConnections(leaderId, followerId);
        cluster.network.healLinks();
        assertThat(simulation.runUntil(follower::hasInstalledSnapshot, TIMEOUT)).isTrue();

        try {
            var feed = new ChangeFeed(
                    getFeedFiles(run, cluster.machines.get(followerId - 1)),
                    () -> 0,
                    Disk.SYSTEM,
                    Duration.ofMinutes(10));
            List<Change> changes = new ArrayList<>();
            FeedPage page = feed.readPage(0, Long.MAX_VALUE);
            for (;
                    page.getCoverage() == FeedPage.Coverage.COVERED;
                    page = feed.readPage(page.getThrough(), Long.MAX_VALUE)) {
                changes.addAll(FeedBlocks.decodePage(page, 0).getChangesList());
            }
            assertThat(changes)
                    .filteredOn(change -> change.getTruckId().equals("truck-0"))
                    .hasSizeGreaterThan(INITIAL_ROUND_COUNT);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** A lagging replica has not yet copied a range when one holder is down and the other loses its disk. */
    private static void replaceLastHolder(Simulation simulation, boolean drains) {
        ClusterRun run = startOnePartition(simulation, 4);
        SimulatedCluster cluster = run.cluster;
        List<SimulatedMachine> replicas = cluster.getLatestView().getReplicaNodeIds(0).stream()
                .map(nodeId -> cluster.machines.get(nodeId - 1))
                .toList();
        SimulatedMachine lagging = replicas.get(0);
        SimulatedMachine down = replicas.get(1);
        SimulatedMachine emptied = replicas.get(2);
        lagging.stop(false);
        writeTrucks(run, 80);
        hideFeedPages(cluster, () -> true);
        lagging.start();
        simulation.requireWithin(TIMEOUT, "no rejoin", cluster::findPendingWork);

        assertThat(cluster.getNode(lagging.getNodeId()).hasInstalledSnapshot()).isTrue();
        down.stop(false);
        simulation.runFor(Duration.ofSeconds(14));
        emptied.stop(false);
        emptied.emptyDisk();
        cluster.network.setResponseFilter(UnaryOperator.identity());
        emptied.start();
        assertThat(simulation.runUntil(
                        () -> !cluster.getLatestView()
                                .getPlacement(0)
                                .getTargetNodeIdsList()
                                .contains(down.getNodeId()),
                        TIMEOUT))
                .isTrue();
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getLatestView().getPlacement(0).getLeavingNodeIdsList())
                .containsExactly(down.getNodeId());
        if (drains) {
            var unused = cluster.getNode(lagging.getNodeId()).agent.getAdmin().drainNode(down.getNodeId());
        } else {
            down.start();
        }
        assertThat(simulation.runUntil(
                        () -> cluster.getLatestView().getPlacement(0).getLeavingNodeIdsCount() == 0, TIMEOUT))
                .isTrue();
        if (!drains) {
            checkFeeds(run);
        }
    }

    /** Has the effect of a copy that is too slow to store anything before the next fault. */
    private static void hideFeedPages(SimulatedCluster cluster, BooleanSupplier isActive) {
        FeedPage missing =
                FeedPage.newBuilder().setCoverage(FeedPage.Coverage.MISSING).build();
        cluster.network.setResponseFilter(
                message -> message instanceof FeedPage && isActive.getAsBoolean() ? missing : message);
    }

    /** A directory at the path of the first feed segment keeps the new replicas of partition 0 from copying it. */
    private static void drainAllReplicas(Simulation simulation) {
        ClusterRun run = startAndWriteTrucks(simulation, 6);
        SimulatedCluster cluster = run.cluster;
        ClusterNode gateway = cluster.getNode(1);
        List<Integer> drainedIds = gateway.views.get().getReplicaNodeIds(0);
        List<Path> blockedSegments = cluster.machines.stream()
                .filter(machine -> !drainedIds.contains(machine.getNodeId()))
                .map(machine -> getFeedFiles(run, machine).getPath(0))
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
        writeTrucks(run, 100);
        return run;
    }

    private static ClusterRun startOnePartition(Simulation simulation, int nodeCount) {
        var settings = new ClusterSettings(nodeCount, 1, REPLACEMENT_DELAY_SECONDS, 32, 2, 0, Duration.ofMillis(1));
        ClusterRun run = new ClusterRun(simulation, settings, new Violations());
        run.cluster.start();
        writeTrucks(run, INITIAL_ROUND_COUNT);
        simulation.runFor(Duration.ofSeconds(1));
        return run;
    }

    private static void writeTrucks(ClusterRun run, int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            run.requests.writeUpdates(IntStream.range(0, 10)
                    .mapToObj(run.clients.generator::createFullUpdate)
                    .toList());
            run.clients.simulation.runFor(Duration.ofMillis(100));
        }
    }

    private static void checkFeeds(ClusterRun run) {
        run.checkHistory(true);
        assertThat(run.clients.violations.getDescriptions()).isEmpty();
    }

    private static FeedFiles getFeedFiles(ClusterRun run, SimulatedMachine machine) {
        return new FeedFiles(
                machine.getDisk().getDirectory().resolve("feed/0"),
                run.cluster.getLatestView().getClusterId(),
                0);
    }
}

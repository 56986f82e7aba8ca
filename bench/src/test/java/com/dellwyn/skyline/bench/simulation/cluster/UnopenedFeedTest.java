package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.SimulatedMachine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node that cannot create the feed directory of one partition. */
final class UnopenedFeedTest {
    @Test
    void nodeReportsTheCauseAndRejoinsAfterTheRepair() {
        SeedRunner.runSeed(1, simulation -> {
            SimulatedCluster cluster = new SimulatedCluster(simulation, ClusterSettings.createSmall(3));
            cluster.start();
            SimulatedMachine machine = cluster.machines.getLast();
            machine.stop(false);
            machine.start();
            Path feedDirectory = machine.getDisk().getDirectory().resolve("feed/0");
            assertThatNoException().isThrownBy(() -> {
                Files.createDirectories(feedDirectory);
                Files.move(feedDirectory, machine.getDisk().getDirectory().resolve("moved"));
                Files.createFile(feedDirectory);
            });

            simulation.runFor(Duration.ofSeconds(20));

            Member member = cluster.getLatestView().findMember(3).orElseThrow();
            assertThat(member.getDown()).as("down").isFalse();
            assertThat(member.getStorageFailures().getCausesByGroupMap()).containsOnlyKeys(0);
            assertThat(member.getStorageFailures().getCausesByGroupOrThrow(0)).contains("feed/0");
            assertThat(cluster.getNode(3).isReady()).as("ready").isFalse();

            assertThatNoException().isThrownBy(() -> Files.delete(feedDirectory));
            simulation.requireWithin(Duration.ofSeconds(30), "no recovery", cluster::findPendingWork);
        });
    }

    @Test
    @ExpectedToFail(value = "the failure ends with the assignment", withExceptions = AssertionError.class)
    void newNodeThatCanOpenNoFeedKeepsReportingThat() {
        SeedRunner.runSeed(1, simulation -> {
            OperatedCluster operator = new OperatedCluster(simulation, 3);
            operator.startNodes(List.of(1, 2, 3));
            operator.waitUntilReady(List.of(1, 2, 3));
            operator.startNodes(List.of(4));
            Path directory = operator.getMachine(4).getDisk().getDirectory();
            operator.waitUntil(
                    "the admission",
                    () -> operator.cluster.getLatestView().findMember(4).isPresent());
            assertThatNoException().isThrownBy(() -> {
                Path feedDirectory = Files.createDirectories(directory.resolve("feed"));
                for (int partition = 0;
                        partition < operator.cluster.getLatestView().getPartitionCount();
                        partition++) {
                    Files.createFile(feedDirectory.resolve(Integer.toString(partition)));
                }
            });
            BooleanSupplier reportsFailure = () -> operator.cluster
                    .getLatestView()
                    .findMember(4)
                    .filter(Member::hasStorageFailures)
                    .isPresent();
            operator.waitUntil("the report", reportsFailure);

            assertThat(simulation.runUntil(() -> !reportsFailure.getAsBoolean(), Duration.ofMinutes(2)))
                    .as("the failure has ended")
                    .isFalse();
        });
    }
}

package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.dellwyn.skyline.server.proto.RaftSnapshotPart;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Faults that fail no request, so that only {@code status} can show them. */
final class StatusProblemsTest {
    @Test
    void nodeThatCannotStoreItsSnapshotsIsNamedUntilItsRepair() {
        SeedRunner.runSeed(1, simulation -> {
            OperatedCluster operator = new OperatedCluster(simulation, 3);
            operator.cluster.start();
            int leaderId = operator.getStatus(1).getPartitions(0).getLeader();
            Path directory =
                    operator.getMachine(leaderId).getDisk().getDirectory().resolve("raft/snapshots");
            Path movedDirectory = directory.resolveSibling("moved");
            simulation.expectError("NoSuchFileException: " + directory);
            assertThatNoException().isThrownBy(() -> Files.move(directory, movedDirectory));

            operator.storeFleetUntilSnapshots(1);
            operator.runFor(2);

            assertThat(operator.getStatus(1).getProblemsList())
                    .isNotEmpty()
                    .allMatch(problem -> problem.startsWith("The log of node %d grows".formatted(leaderId))
                            && problem.contains("raft/snapshots"));
            assertThatNoException().isThrownBy(() -> Files.move(movedDirectory, directory));
            operator.runFor(5);
            assertThat(operator.getStatus(1).getProblemsList()).isEmpty();
        });
    }

    @Test
    void replicaThatStaysALearnerIsNamedUntilItVotes() {
        SeedRunner.runSeed(1, simulation -> {
            OperatedCluster operator = new OperatedCluster(simulation, 3);
            operator.cluster.start();
            operator.storeFleetUntilSnapshots(1);
            operator.cluster.network.setResponseDelay(
                    response -> response instanceof RaftSnapshotPart ? Duration.ofSeconds(170) : Duration.ZERO);

            operator.startNodes(List.of(4));
            operator.runFor(100);
            assertThat(operator.getStatus(1).getProblemsList()).isEmpty();
            operator.runFor(50);

            assertThat(operator.getStatus(1).getProblemsList())
                    .singleElement()
                    .asString()
                    .startsWith("A replica of node 4 has not become a voter within 2 minutes");
            operator.cluster.network.setResponseDelay(_ -> Duration.ZERO);
            operator.waitUntil("the end of the move", () -> operator.cluster.findPendingWork() == null);
            operator.runFor(2);
            assertThat(operator.getStatus(1).getProblemsList()).isEmpty();
        });
    }
}

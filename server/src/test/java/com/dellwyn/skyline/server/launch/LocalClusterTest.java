package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.PartitionStatus;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.control.lifecycle.ClusterRecoverer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocalClusterTest {
    @TempDir
    Path directory;

    @Test
    void restartsANodeWhoseDataDirectoryWasEmptied() {
        try (ClusterFixture fixture = new ClusterFixture(directory, 3)) {
            fixture.cluster.startStoppedNodes();
            try (SkylineClient client = fixture.openClient();
                    ContinuousLoad load = new ContinuousLoad(client)) {
                List<NodeProcess> before = fixture.cluster.getNodes();
                fixture.cluster.stopNode(1);
                fixture.eraseData(1);

                List<NodeProcess> after = LocalCluster.start(new LocalCluster.Options(directory, 3, 40, 0))
                        .getNodes();
                assertThat(after.getFirst().pid())
                        .isNotEqualTo(before.getFirst().pid());
                assertThat(after.subList(1, 3)).isEqualTo(before.subList(1, 3));

                fixture.killNode(2);
                load.verifyAnswer();
            }
            LocalCluster.open(directory).stop();
            assertThat(fixture.cluster.getNodes()).noneMatch(NodeProcess::isRunning);
        }
    }

    @Test
    void servesWithoutTheControlGroupAndThenRestoresItsState() {
        try (ClusterFixture fixture = new ClusterFixture(directory, 3)) {
            LocalCluster cluster = fixture.cluster;
            cluster.updateSettings(
                    1, settings -> settings.removeSeeds(2).removeSeeds(3).addRoles(Roles.CONTROL));
            // Two replicas, because the only replica of a partition restarts only once its seeds answer.
            for (int nodeId : List.of(2, 3)) {
                cluster.updateSettings(
                        nodeId,
                        settings -> settings.removeSeeds(2)
                                .removeSeeds(3)
                                .addAllRoles(List.of(Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY)));
            }
            cluster.startStoppedNodes();
            fixture.killNode(1);
            try (SkylineClient client = new SkylineClient(cluster.getNode(2).url());
                    ContinuousLoad load = new ContinuousLoad(client)) {
                fixture.killNode(2);
                cluster.spawnNode(2);

                load.verifyAnswer();
                assertThat(client.getStatus().hasControlLeader()).isFalse();
                assertThat(client.getStatus().getPartitionsCount()).isEqualTo(ClusterFixture.PARTITION_COUNT);

                fixture.eraseData(1);
                cluster.spawnNode(1);
                try (OperatorSession session =
                        new OperatorSession(cluster.getNode(1).loadConfig())) {
                    ClusterRecoverer recoverer = session.createRecoverer(new TreeSet<>(List.of(1, 2, 3)), _ -> {});
                    NodeLauncher.repeatWhileRunning(cluster.getNodes(), () -> recoverer.advanceRecovery(false));
                }
                cluster.startStoppedNodes();
                ClusterFixture.waitForStatus(
                        client,
                        status -> assertThat(status.getPartitionsList().stream()
                                        .mapToLong(PartitionStatus::getTruckCount)
                                        .sum())
                                .isPositive());
            }
        }
    }

    @Test
    void namesABusyPortAndWritesNoCluster() throws IOException {
        int basePort = LoopbackPorts.findFreeRange(2);
        try (ServerSocket socket = new ServerSocket(basePort + 1, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> LocalCluster.start(new LocalCluster.Options(directory, 1, 1, basePort)))
                    .hasMessageContaining("port %d is in use", socket.getLocalPort());
        }
        assertThatThrownBy(() -> LocalCluster.open(directory)).hasMessageContaining("has no cluster.json");
    }

    @Test
    void doesNotSignalAnotherProgramWithANodesPid() throws IOException {
        Process other = new ProcessBuilder("sleep", "600").start();
        try {
            LocalCluster cluster = LocalCluster.create(new LocalCluster.Options(directory, 1, 1, 0));
            Path file = directory.resolve("cluster.json");
            Files.writeString(file, Files.readString(file).replace("\"pid\": 0", "\"pid\": " + other.pid()));
            assertThat(cluster.getNode(1).pid()).isEqualTo(other.pid());

            cluster.stop();
            assertThat(other.isAlive()).isTrue();
        } finally {
            other.destroyForcibly();
        }
    }
}

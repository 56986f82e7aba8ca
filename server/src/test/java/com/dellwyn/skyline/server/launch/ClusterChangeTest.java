package com.dellwyn.skyline.server.launch;

import static com.dellwyn.skyline.server.launch.ClusterFixture.waitForStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.api.NodeStatus;
import com.dellwyn.skyline.api.PartitionStatus;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.client.SkylineClient;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the membership of a cluster of real processes under load. */
final class ClusterChangeTest {
    @TempDir
    Path directory;

    @Test
    void addsDrainsAndReplacesNodes() {
        try (ClusterFixture fixture = new ClusterFixture(directory, 3)) {
            LocalCluster cluster = fixture.cluster;
            cluster.startStoppedNodes();
            int addedId = cluster.addNode();
            try (SkylineClient client = fixture.openClient();
                    ContinuousLoad load = new ContinuousLoad(client)) {
                assertThatThrownBy(() -> client.drainNode(1)).hasMessageContaining("Add a node first");

                cluster.startStoppedNodes();
                client.drainNode(1);
                waitForStatus(client, status -> assertHosts(status, List.of(2, 3, addedId)));
                cluster.stopNode(1);
                waitForStatus(client, status -> assertMembers(status, List.of(2, 3, addedId)));

                // The drained node returns empty, through a seed that is not the control leader, and as a spare
                // takes over the groups that it once founded.
                int seedId = client.getStatus().getControlLeader() == 2 ? 3 : 2;
                String seedAddress =
                        cluster.getNode(seedId).loadConfig().getSettings().getPeerAddress();
                cluster.updateSettings(1, settings -> settings.clearSeeds().putSeeds(seedId, seedAddress));
                fixture.eraseData(1);
                cluster.startStoppedNodes();
                fixture.killNode(2);
                waitForStatus(client, status -> assertMembers(status, List.of(1, 3, addedId)));
                waitForStatus(client, status -> assertHosts(status, List.of(1, 3, addedId)));

                // Only the two copies that were made during the test remain.
                fixture.killNode(3);
                load.verifyAnswer();
                waitForStatus(
                        client, status -> assertThat(status.getControlLeader()).isIn(1, addedId));
            }
        }
    }

    @Test
    void secondNodeRestartsWhileTheFirstIsDead() {
        try (ClusterFixture fixture = new ClusterFixture(directory, 3)) {
            LocalCluster cluster = fixture.cluster;
            cluster.startStoppedNodes();
            try (SkylineClient client = fixture.openClient();
                    ContinuousLoad load = new ContinuousLoad(client)) {
                // Before the removal of node 1, the restart must wait.
                fixture.killNode(1);
                fixture.killNode(2);
                cluster.spawnNode(2);
                waitForStatus(
                        client,
                        status -> assertThat(status.getProblemsList())
                                .anyMatch(
                                        problem -> problem.startsWith("Node 2 has restarted and must hear from node 1.")
                                                && problem.contains("skyline recover")));
                cluster.startStoppedNodes();

                // A clean stop waits for the removal. The two remaining voters both held every update.
                fixture.killNode(1);
                waitForStatus(
                        client,
                        status -> assertThat(status.getNodes(0).getAlive()).isFalse());
                waitForStatus(
                        client, status -> assertThat(status.hasControlLeader()).isTrue());
                cluster.stopNode(2);
                fixture.eraseData(2);
                cluster.spawnNode(2);
                waitForStatus(client, status -> {
                    assertThat(status.getControlLeader()).isIn(2, 3);
                    assertThat(status.getPartitionsList()).allMatch(PartitionStatus::hasLeader);
                    assertThat(status.getProblemsList())
                            .singleElement()
                            .asString()
                            .contains("node 1 is silent");
                });

                // Readiness implies that node 1 is a voter again.
                cluster.startStoppedNodes();
                fixture.killNode(3);
                load.verifyAnswer();
            }
        }
    }

    private static void assertHosts(StatusResponse status, List<Integer> nodeIds) {
        assertThat(status.getPartitionsList()).isNotEmpty().allSatisfy(partition -> {
            assertThat(partition.getReplicasList()).isEqualTo(nodeIds);
            assertThat(partition.getLeader()).isIn(nodeIds);
        });
        assertThat(status.getZonesList()).allMatch(zone -> nodeIds.contains(zone.getCoordinator()));
    }

    private static void assertMembers(StatusResponse status, List<Integer> nodeIds) {
        assertThat(status.getNodesList()).extracting(NodeStatus::getId).isEqualTo(nodeIds);
    }
}

package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import com.dellwyn.skyline.server.control.lifecycle.ClusterInitializer;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.proto.NodeSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts directories from before and after version 0.6.0 grew a cluster of one node. See src/test/golden/write_grown_cluster.py. */
final class SingleNodeUpgradeTest {
    private static final String ARCHIVE_NAME = "grown-cluster-0.6.0.zip";
    private static final int PARTITION_COUNT = 2;

    @TempDir
    Path directory;

    @BeforeEach
    void extractArchive() throws IOException {
        ClusterFixture.extractGoldenArchive(ARCHIVE_NAME, directory);
        Files.move(directory.resolve("node-1"), directory.resolve("grown-node-1"));
        Files.move(directory.resolve("sole-node-1"), directory.resolve("node-1"));
    }

    @Test
    void clusterStartOpensAClusterOfOneNode() {
        try (ClusterFixture fixture = new ClusterFixture(directory, 1, PARTITION_COUNT)) {
            fixture.cluster.startStoppedNodes();
            fixture.killNode(1);
            fixture.cluster.spawnNode(1);
            try (SkylineClient client = fixture.openClient()) {
                assertThat(client.getTruck("before")).isPresent();
            }
        }
    }

    @Test
    void directoryFromBeforeAGrowthServesOnlyAfterAConfirmationAndUntilAMemberReachesIt() throws IOException {
        try (ClusterFixture fixture = new ClusterFixture(directory, 3, PARTITION_COUNT)) {
            LocalCluster cluster = fixture.cluster;
            NodeSettings grownSettings =
                    NodeConfig.readSettings(cluster.getNode(1).configFile());
            cluster.updateSettings(1, settings -> settings.clearSeeds().clearInitialNodeCount());

            cluster.spawnNode(1);
            assertConfirmationIsAwaited(fixture);

            try (OperatorSession session =
                            new OperatorSession(cluster.getNode(1).loadConfig());
                    SkylineClient client = fixture.openClient()) {
                ClusterInitializer initializer = session.createInitializer(List.of());
                assertThatThrownBy(initializer::advanceCreation).hasMessageContaining("already belongs to cluster id");
                assertThat(initializer.advanceConfirmation(1)).isEmpty();
                assertThat(client.getTruck("before")).isPresent();
                assertThat(client.applyUpdates(List.of(ClusterFixture.createUpdate("diverged"))))
                        .allMatch(UpdateResult::getApplied);
            }

            cluster.spawnNode(2);
            await().atMost(ClusterFixture.TIMEOUT)
                    .until(() -> !cluster.getNode(1).isRunning());
            assertThat(cluster.getNode(1).logFile()).content().contains("so that has grown");
            fixture.killNode(2);
            cluster.spawnNode(1);
            assertConfirmationIsAwaited(fixture);
            fixture.killNode(1);

            // The current seeds do not let its log meet the cluster's either.
            cluster.updateSettings(1, settings -> settings.clear().mergeFrom(grownSettings));
            assertThatThrownBy(cluster::startStoppedNodes)
                    .hasMessageContainingAll("Node 1 exited", "so that has grown");

            assertDivergedUpdateIsReadable(fixture);

            cluster.updateSettings(1, settings -> settings.clear().mergeFrom(grownSettings));
            fixture.eraseData(1);
            assertGrownClusterServes(fixture);
        }
    }

    @Test
    void grownClusterKeepsWorking() throws IOException {
        Files.move(directory.resolve("node-1"), directory.resolve("sole-node-1"));
        Files.move(directory.resolve("grown-node-1"), directory.resolve("node-1"));
        try (ClusterFixture fixture = new ClusterFixture(directory, 3, PARTITION_COUNT)) {
            assertGrownClusterServes(fixture);
        }
    }

    /** Under another cluster_name, the members of the grown cluster do not withdraw the confirmation. */
    private static void assertDivergedUpdateIsReadable(ClusterFixture fixture) {
        LocalCluster cluster = fixture.cluster;
        cluster.updateSettings(
                1, settings -> settings.clearSeeds().clearInitialNodeCount().setClusterName("recovery"));
        cluster.spawnNode(1);
        assertConfirmationIsAwaited(fixture);
        try (OperatorSession session = new OperatorSession(cluster.getNode(1).loadConfig());
                SkylineClient client = new SkylineClient(
                        new ClientOptions(List.of(cluster.getNode(1).url())).setTimeout(ClusterFixture.TIMEOUT))) {
            assertThat(session.createInitializer(List.of()).advanceConfirmation(1))
                    .isEmpty();
            assertThat(client.getTruck("diverged")).isPresent();
        }
        fixture.killNode(1);
    }

    private static void assertConfirmationIsAwaited(ClusterFixture fixture) {
        await().atMost(ClusterFixture.TIMEOUT)
                .ignoreExceptions()
                .during(Duration.ofSeconds(3))
                .until(() -> fixture.fetchPath(1, "/v1/trucks/before").body().contains("--confirm-single-node"));
    }

    private static void assertGrownClusterServes(ClusterFixture fixture) {
        fixture.cluster.startStoppedNodes();
        try (SkylineClient client = fixture.openClient()) {
            assertThat(client.getTruck("before")).isPresent();
            assertThat(client.getTruck("after")).isPresent();
            assertThat(client.getTruck("diverged")).isEmpty();
            assertThat(client.applyUpdates(List.of(ClusterFixture.createUpdate("upgraded"))))
                    .allMatch(UpdateResult::getApplied);
        }
    }
}

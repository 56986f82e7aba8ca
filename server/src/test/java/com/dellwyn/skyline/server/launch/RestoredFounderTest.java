package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.client.ClientOptions;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The directory and the configuration of a cluster of one are restored after it has grown. */
final class RestoredFounderTest {
    @TempDir
    Path directory;

    @Test
    void exitsWhenAMemberReachesItAndKeepsItsDivergedUpdates() throws IOException {
        try (ClusterFixture fixture = new ClusterFixture(directory, 1, 1)) {
            LocalCluster cluster = fixture.cluster;
            cluster.startStoppedNodes();
            fixture.killNode(1);
            NodeProcess founder = cluster.getNode(1);
            String soleConfiguration = Files.readString(founder.configFile());
            Path peersFile = founder.configFile().resolveSibling("node-1.peers");
            String solePeers = Files.readString(peersFile);
            copyDirectory(founder.dataDirectory(), directory.resolve("image"));

            cluster.addNode();
            cluster.startStoppedNodes();
            List.of(1, 2).forEach(fixture::killNode);

            Files.move(founder.dataDirectory(), directory.resolve("current"));
            Files.move(directory.resolve("image"), founder.dataDirectory());
            Files.writeString(founder.configFile(), soleConfiguration);
            cluster.spawnNode(1);
            await().atMost(ClusterFixture.TIMEOUT)
                    .untilAsserted(() -> assertThat(cluster.getNode(1).logFile())
                            .content()
                            .containsPattern("cannot rejoin.*node-1\\.peers"));
            fixture.killNode(1);

            Files.writeString(peersFile, solePeers);
            try (SkylineClient client = startFounder(cluster)) {
                Update update = Update.newBuilder()
                        .setTruckId("diverged")
                        .setPricePerMile(1)
                        .setRating(4)
                        .setHoursLeft(8)
                        .addFixes(Fix.newBuilder().setLat(41.9).setLon(-87.6))
                        .build();
                assertThat(client.applyUpdates(List.of(update)).getFirst().getApplied())
                        .isTrue();
            }

            cluster.spawnNode(2);
            await().atMost(ClusterFixture.TIMEOUT)
                    .until(() -> !cluster.getNode(1).isRunning());
            assertThatThrownBy(() -> startFounder(cluster))
                    .hasMessageContainingAll("Node 1 exited", "has served as a cluster of one");

            Files.delete(founder.dataDirectory().resolve("diverged"));
            cluster.updateSettings(1, settings -> settings.setClusterName("recovery"));
            try (SkylineClient client = startFounder(cluster)) {
                assertThat(client.getTruck("diverged")).isPresent();
            }
        }
    }

    private static SkylineClient startFounder(LocalCluster cluster) {
        cluster.spawnNode(1);
        NodeLauncher.waitUntilReady(List.of(cluster.getNode(1)));
        return new SkylineClient(
                new ClientOptions(List.of(cluster.getNode(1).url())).setTimeout(ClusterFixture.TIMEOUT));
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}

package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterDirectoryTest {
    @TempDir
    Path directory;

    @Test
    void keepsTheConfigurationsWithoutTheClusterFile() throws IOException {
        List<NodeProcess> nodes = LocalCluster.create(new LocalCluster.Options(directory, 2, 4, 0))
                .getNodes();
        String configuration = Files.readString(nodes.getFirst().configFile());
        Files.delete(directory.resolve("cluster.json"));

        LocalCluster cluster = LocalCluster.create(new LocalCluster.Options(directory, 3, 40, 0));

        assertThat(nodes.getFirst().configFile()).hasContent(configuration);
        assertThat(cluster.getNodes()).isEqualTo(nodes);
    }

    @Test
    void findsTheNodesIfTheClusterFileListsNone() throws IOException {
        List<NodeProcess> nodes = LocalCluster.create(new LocalCluster.Options(directory, 2, 4, 0))
                .getNodes();
        Files.writeString(directory.resolve("cluster.json"), "{}");

        assertThat(LocalCluster.open(directory).getNodes()).isEqualTo(nodes);
    }

    @Test
    void stopsTheNodesOfAMovedDirectory() throws IOException {
        Path original = directory.resolve("the original");
        LocalCluster cluster = new ClusterFixture(original, 1, 1).cluster;
        cluster.startStoppedNodes();
        ProcessHandle process = cluster.getNode(1).findProcess().orElseThrow();
        try {
            Path clusterFile = original.resolve("cluster.json");
            Path copy = Files.createDirectory(directory.resolve("copy"));
            Files.copy(clusterFile, copy.resolve("cluster.json"));
            assertThat(LocalCluster.open(copy).getNode(1).isRunning()).isFalse();

            Files.writeString(clusterFile, Files.readString(clusterFile).replaceAll("\"pid\": \\d+", "\"pid\": 0"));
            assertThatThrownBy(cluster::stop).hasMessageContaining("Node 1 is still running");
            Files.delete(clusterFile);
            cluster.startStoppedNodes();

            LocalCluster moved = LocalCluster.open(Files.move(original, directory.resolve("moved")));
            assertThat(moved.getNode(1).findProcess()).contains(process);
            assertThatThrownBy(moved::startStoppedNodes).hasMessageContaining("Run 'cluster stop' first");
            moved.stop();
            assertThat(process.onExit()).succeedsWithin(ClusterFixture.TIMEOUT);
        } finally {
            process.destroyForcibly();
        }
    }
}

package com.dellwyn.skyline.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.OwnedCluster;
import com.dellwyn.skyline.server.launch.LocalCluster;
import com.dellwyn.skyline.server.launch.NodeProcess;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.proto.NodeSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FaultyClusterTest {
    @Test
    void retainedDataDirectoryKeepsItsSettings(@TempDir Path directory) throws IOException {
        LocalCluster cluster = LocalCluster.create(new LocalCluster.Options(directory, 6, 4, 0));
        List<NodeProcess> expectedNodes = cluster.getNodes();
        List<NodeSettings> expectedSettings = readSettings(cluster);

        try (var owned = new OwnedCluster(directory, 6, 4, 0);
                var _ = new FaultyCluster(
                        owned.getCluster(),
                        List.of(FaultKind.PARTITION, FaultKind.CONTROL_LOSS, FaultKind.NODE_LOSS))) {
            assertThat(readSettings(cluster)).allMatch(settings -> settings.getPeerAddressOverridesCount() == 5);
        }

        assertThat(readSettings(cluster)).isEqualTo(expectedSettings);
        assertThat(cluster.getNodes()).isEqualTo(expectedNodes);
    }

    private static List<NodeSettings> readSettings(LocalCluster cluster) {
        return cluster.getNodes().stream()
                .map(node -> NodeConfig.readSettings(node.configFile()))
                .toList();
    }
}

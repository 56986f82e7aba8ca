package com.dellwyn.skyline.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.OwnedCluster;
import com.dellwyn.skyline.server.launch.LocalCluster;
import com.dellwyn.skyline.server.launch.NodeProcess;
import com.dellwyn.skyline.server.node.NodeConfig;
import com.dellwyn.skyline.server.proto.NodeSettings;
import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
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

    @Test
    void assignsNodesToThreeSites() throws IOException {
        try (var owned = new OwnedCluster(null, 6, 4, 0);
                var cluster = new FaultyCluster(owned.getCluster(), List.of(FaultKind.SITE_LOSS))) {
            assertThat(readSettings(owned.getCluster()))
                    .extracting(NodeSettings::getSite)
                    .containsExactly("site-1", "site-2", "site-3", "site-1", "site-2", "site-3");
            assertThat(cluster.getSiteNodeIds(5)).containsExactly(2, 5);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void upgradedNodeKeepsItsBuildAfterAPowerLoss(@TempDir Path build) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Splitter.on(File.pathSeparator)
                                .splitToStream(NodeSpawner.getOwnClassPath())
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        Path jar = Files.createDirectory(build.resolve("lib")).toRealPath().resolve("skyline-cli.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        try (var owned = new OwnedCluster(null, 1, 1, 0);
                var cluster = new FaultyCluster(owned.getCluster(), List.of(FaultKind.UPGRADE))) {
            cluster.startStoppedNodes();
            assertThat(readEnvironment(cluster)).doesNotContain("CLASSPATH=" + jar);

            cluster.upgradeNode(1, NodeSpawner.findClassPath(build));
            assertThat(readEnvironment(cluster)).contains("CLASSPATH=" + jar);

            long oldPid = cluster.getProcessId(1);
            cluster.powerOffNodes(List.of(1));
            while (!SlowProcessTest.isStopped(oldPid)) {
                Waits.sleepMs(10);
            }
            cluster.healFaults(false);
            assertThat(cluster.getProcessId(1)).isNotEqualTo(oldPid);
            assertThat(readEnvironment(cluster)).contains("CLASSPATH=" + jar);
        }
    }

    private static List<String> readEnvironment(FaultyCluster cluster) throws IOException {
        return Splitter.on('\0')
                .splitToList(Files.readString(Path.of("/proc/%d/environ".formatted(cluster.getProcessId(1)))));
    }

    private static List<NodeSettings> readSettings(LocalCluster cluster) {
        return cluster.getNodes().stream()
                .map(node -> NodeConfig.readSettings(node.configFile()))
                .toList();
    }
}

package com.dellwyn.skyline.server.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.replication.StorageOptions;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses the files of released versions. GoldenClusterTest checks that their content stays whole. */
final class ClusterLabelsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"0.1.0, log, .wal", "0.1.0, snapshots, .snapshot", "0.2.0, log, .wal", "0.2.0, snapshots, .snapshot"})
    void fileOfAnotherClusterIsRefusedBeforeAndAfterItsMigration(String release, String subdirectory, String suffix)
            throws IOException {
        Path own = extractNode(release, "own");
        Path foreign = extractNode(release, "foreign");
        Path foreignFile = Disk.listFiles(foreign.resolve("raft").resolve(subdirectory), suffix)
                .getFirst();
        Path ownFile = own.resolve(foreign.relativize(foreignFile));
        Set<Integer> groupIds = openHost(own, "own");
        assertThat(openHost(own, "own")).isNotEmpty().isEqualTo(groupIds);

        Files.copy(foreignFile, ownFile, StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(() -> openHost(own, "own")).hasMessageContaining(ownFile + " names no cluster id");

        assertThat(openHost(foreign, "foreign")).isEqualTo(groupIds);
        Files.copy(foreignFile, ownFile, StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(() -> openHost(own, "own"))
                .hasMessageContaining(ownFile + " belongs to cluster id 'foreign'");
    }

    private static Set<Integer> openHost(Path dataDirectory, String clusterId) {
        try (RaftHost host = new RaftHost(
                1,
                dataDirectory,
                (_, _) -> {
                    throw new AssertionError("a host without replicas calls no peer");
                },
                new SimpleMeterRegistry(),
                StorageOptions.DEFAULT.withClusterId(() -> clusterId),
                SystemRuntime.INSTANCE)) {
            return host.getRecoveredGroupIds();
        }
    }

    private Path extractNode(String release, String name) throws IOException {
        try (ZipInputStream archive =
                new ZipInputStream(getClass().getResourceAsStream("/golden/cluster-" + release + ".zip"))) {
            for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
                if (!entry.isDirectory() && entry.getName().startsWith("node-1/raft/")) {
                    Path file = directory.resolve(name).resolve(entry.getName());
                    Files.createDirectories(file.getParent());
                    Files.copy(archive, file);
                }
            }
        }
        return directory.resolve(name).resolve("node-1");
    }
}

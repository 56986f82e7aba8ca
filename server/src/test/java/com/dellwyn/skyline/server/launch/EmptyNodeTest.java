package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class EmptyNodeTest {
    @TempDir
    Path directory;

    @Test
    void servesOnlyItsProbesUntilInit() throws IOException, InterruptedException {
        try (ClusterFixture fixture = new ClusterFixture(directory, 1, 1)) {
            NodeProcess node = fixture.cluster.getNode(1);
            Files.setPosixFilePermissions(
                    Files.createDirectories(node.dataDirectory()), PosixFilePermissions.fromString("rwxr-xr-x"));
            fixture.cluster.spawnNode(1);
            await().atMost(ClusterFixture.TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> fixture.fetchPath(1, "/healthz").statusCode() == 200);

            assertThat(fixture.fetchPath(1, "/metrics").body()).contains("skyline_node_waiting 1");
            for (String path : List.of("/readyz", "/v1/status")) {
                HttpResponse<String> response = fixture.fetchPath(1, path);
                assertThat(response.statusCode()).isEqualTo(503);
                assertThat(response.body()).contains("skyline init");
            }
            assertThat(node.logFile()).content().contains("skyline init");
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(node.dataDirectory())))
                    .isEqualTo("rwx------");

            fixture.cluster.startStoppedNodes();
            assertThat(fixture.fetchPath(1, "/metrics").body()).contains("skyline_node_waiting 0");
        }
    }
}

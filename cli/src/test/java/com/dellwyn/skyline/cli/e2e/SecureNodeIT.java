package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.launch.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The credentials and node commands, and the client's TLS and token options. */
@ExtendWith(SharedResources.class)
@Order(SharedResources.BEFORE_SHARED_CLUSTER)
final class SecureNodeIT {
    @Test
    void nodeServesOnlyClientsWithItsCredentials(Distribution distribution) throws IOException {
        distribution.startSkyline("credentials", "--dir", "secrets").awaitSuccess();
        Path config = distribution.directory.resolve("node.json");
        int publicPort = LoopbackPorts.findFreeRange(2);
        String publicAddress = "127.0.0.1:" + publicPort;
        Files.writeString(config, """
                {"node_id": 1, "data_dir": "secure-node", "security_dir": "secrets", "partition_count": 1,
                 "heap_mb": 512, "public_address": "%s", "peer_address": "127.0.0.1:%d"}
                """.formatted(publicAddress, publicPort + 1));
        String untrusting = " --url https://" + publicAddress;
        String trusting = untrusting + " --ca secrets/ca.pem --timeout 120";

        try (Program node = distribution.startSkyline("node", "--config", config)) {
            assertThat(runCommand(distribution, "init --timeout 120 --config " + config)
                            .stdout())
                    .contains("Created cluster id", "one node");
            Program.Result repeated = runCommand(distribution, "init --config " + config);
            assertThat(repeated.exitCode()).isZero();
            assertThat(repeated.stdout()).startsWith("Nothing was changed: cluster id");
            String importCommand = "import examples/fleet.csv" + trusting + " --token-file secrets/";
            assertThat(runCommand(distribution, importCommand + "write.token").stdout())
                    .startsWith("4 applied");
            assertThat(runCommand(distribution, "export --token-file secrets/read.token" + trusting)
                            .stdout())
                    .hasLineCount(6);
            assertThat(runCommand(distribution, importCommand + "read.token").stderr())
                    .contains("PERMISSION_DENIED");
            assertThat(runCommand(distribution, "watch --lat 0 --lon 0 --threshold 1" + trusting)
                            .stderr())
                    .contains("UNAUTHENTICATED", "--token-file");
            assertThat(runCommand(distribution, "status --timeout 5" + untrusting)
                            .stderr())
                    .contains("TLS certificate is not trusted");
            assertThat(runCommand(distribution, "status --timeout 5 --url http://" + publicAddress)
                            .stderr())
                    .contains(publicAddress);
            assertThat(node.getHandle().info().command()).get().asString().endsWith("/java");
        }
        Program.Result unreachable = runCommand(distribution, "status --timeout 2" + untrusting);
        assertThat(unreachable.exitCode()).isEqualTo(1);
        assertThat(unreachable.stderr()).hasLineCount(1).contains(publicAddress);
    }

    private static Program.Result runCommand(Distribution distribution, String words) {
        return distribution.startSkyline((Object[]) words.split(" ")).awaitExit();
    }
}

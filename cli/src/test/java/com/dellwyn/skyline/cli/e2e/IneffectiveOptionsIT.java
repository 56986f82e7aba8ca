package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An option that would have no effect is a usage error. No command here reaches a node. */
@ExtendWith(SharedResources.class)
@Order(SharedResources.BEFORE_SHARED_CLUSTER)
final class IneffectiveOptionsIT {
    private static String url;

    @BeforeAll
    static void createFiles(Distribution distribution) throws IOException {
        url = LocalCluster.create(new LocalCluster.Options(distribution.directory.resolve("stopped"), 3, 4, 0))
                .getNode(1)
                .url();
        Files.writeString(distribution.directory.resolve("one.jsonl"), "{\"truck_id\": \"T\", \"rating\": 4}\n");
        Files.writeString(
                distribution.directory.resolve("secured.json"),
                "{\"node_id\": 1, \"data_dir\": \"secured\", \"security_dir\": \"absent\"}");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "cluster start --data-dir stopped --nodes 5 | --nodes is 5, but the cluster in stopped has 3",
                "cluster start --data-dir stopped --nodes 3 --partitions 40 | --partitions is 40, but",
                "cluster start --data-dir stopped --base-port 7400 | --base-port is 7400, but",
                "node --config secured.json --insecure | --insecure has no effect with security_dir",
                "status --ca ca.pem --url URL | --ca has no effect",
                "import one.jsonl --format jsonl --no-header --columns truck_id=1 --url URL | --no-header has no effect",
                "credentials --dir absent --add-token a=read --host a.example | only with --renew",
                "bench --scale 2 merge a.json | --scale has no effect with the command merge",
                "bench --workload metro --hotspot-size 5 --url URL | --hotspot-size has no effect",
                "bench --workload metro --role verify --overload one-shots --url URL | --overload has no effect"
            })
    void isRefused(String command, String expectedMessage, Distribution distribution) {
        Program.Result result = distribution
                .startSkyline((Object[]) command.replace("URL", url).split(" "))
                .awaitExit();

        assertThat(result.stderr()).contains(expectedMessage);
        assertThat(result.exitCode()).isEqualTo(2);
    }
}

package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the distribution's examples. */
@ExtendWith(SharedResources.class)
final class ExamplesIT {
    private final Distribution distribution;
    private final String url;

    ExamplesIT(TestCluster cluster) {
        distribution = cluster.distribution;
        url = cluster.getUrls().getFirst();
    }

    @Test
    void curlExamplePrintsTheAnswer() {
        // Only an answer that is not stale promises to include the example's updates.
        String answer = await().atMost(Program.TIMEOUT)
                .until(
                        () -> distribution
                                .startProgram("examples/curl.sh", url)
                                .awaitSuccess()
                                .lines()
                                .toList()
                                .getLast(),
                        line -> !JsonApi.parseJson(line).get("stale").asBoolean());
        assertThat(JsonApi.readProbabilities(JsonApi.parseJson(answer).get("trucks")))
                .isEqualTo(Map.of("curl-cheap", 1.0, "curl-costly", 0.25));
    }

    @Test
    void javaScriptExamplePrintsTheAnswer() {
        Program.Result probe = distribution
                .startProgram("env", "node", "--experimental-websocket", "-e", "WebSocket")
                .awaitExit();
        assumeTrue(probe.exitCode() == 0 || System.getenv("CI") != null, "Node.js 20.10 or later is not installed");

        assertThat(distribution
                        .startProgram("node", "--experimental-websocket", "examples/watch.mjs", url)
                        .awaitSuccess())
                .contains("\"js-1\":1");
    }

    @Test
    void javaExamplePrintsBothRevisions() {
        Path java = Path.of(System.getProperty("java.home"), "bin", "java");
        assertThat(distribution
                        .startProgram(java, "-cp", "lib/*", "examples/Dispatch.java", url)
                        .awaitSuccess())
                .isEqualTo("revision 1: [java-1]\nrevision 2: [java-1]\n");
    }
}

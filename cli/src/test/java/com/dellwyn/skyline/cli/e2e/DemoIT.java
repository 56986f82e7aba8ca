package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the demo from the distribution, outside the checkout. */
@ExtendWith(SharedResources.class)
@Order(SharedResources.BEFORE_SHARED_CLUSTER)
final class DemoIT {
    private static final Pattern CONFIG_FILE = Pattern.compile("-Dskyline.config=(\\S+)");

    @Test
    void showsALiveAnswerAndStopsAfterTheDuration(Distribution distribution) {
        try (Program demo = distribution.startSkyline("demo", "--trucks", 2_000, "--duration", 5)) {
            demo.awaitOutput(output -> output.contains("Console: http://127.0.0.1:"));
            List<ProcessHandle> nodes = findNodes(demo);
            Path configFile = findConfigFile(nodes.getFirst());
            Program.Result result = demo.awaitExit();

            assertThat(result.exitCode()).isZero();
            assertThat(result.stderr()).isEmpty();
            assertThat(result.stdout())
                    .containsPattern("15 of [0-9,]+ trucks")
                    .containsPattern("[1-9][0-9]* updates acknowledged, [1-9][0-9]* changes")
                    .doesNotContain("\033");
            assertThat(nodes).noneMatch(DemoIT::isNode);
            assertThat(configFile).doesNotExist();
        }
    }

    @Test
    void leavesNothingAfterSigkill(Distribution distribution) {
        try (Program demo = distribution.startSkyline("demo", "--trucks", 200)) {
            demo.awaitOutput(output -> output.contains("Loading"));
            List<ProcessHandle> nodes = findNodes(demo);
            Path configFile = findConfigFile(nodes.getFirst());
            demo.getHandle().destroyForcibly();

            await().atMost(Program.TIMEOUT)
                    .untilAsserted(() -> assertThat(configFile).doesNotExist());
            assertThat(nodes).noneMatch(DemoIT::isNode);
        }
    }

    private static List<ProcessHandle> findNodes(Program demo) {
        List<ProcessHandle> nodes =
                demo.getHandle().children().filter(DemoIT::isNode).toList();
        assertThat(nodes).hasSize(3);
        return nodes;
    }

    private static boolean isNode(ProcessHandle process) {
        return CONFIG_FILE.matcher(process.info().commandLine().orElse("")).find();
    }

    private static Path findConfigFile(ProcessHandle node) {
        Matcher matcher = CONFIG_FILE.matcher(node.info().commandLine().orElseThrow());
        assertThat(matcher.find()).isTrue();
        return Path.of(matcher.group(1));
    }
}

package com.dellwyn.skyline.connectors.kafka;

import static com.dellwyn.skyline.connectors.kafka.KafkaDeployment.waitUntilAsserted;
import static com.dellwyn.skyline.connectors.kafka.SkylineCluster.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/walkthrough.md on the distribution, with a real broker and a real identity provider. */
final class WalkthroughTest {
    private static final Pattern PORT = Pattern.compile("\\b(740[0-5]|8083|9090)\\b");
    private static final Map<String, String> MAIN_CLASSES_BY_SCRIPT = Map.of(
            "connect-distributed.sh", "org.apache.kafka.connect.cli.ConnectDistributed",
            "kafka-topics.sh", "org.apache.kafka.tools.TopicCommand",
            "kafka-console-producer.sh", "org.apache.kafka.tools.ConsoleProducer",
            "kafka-console-consumer.sh", "org.apache.kafka.tools.consumer.ConsoleConsumer");

    private final List<ProcessHandle> processes = new ArrayList<>();

    @TempDir
    private Path directory;

    @AfterEach
    void killProcesses() {
        for (ProcessHandle process : processes) {
            List<ProcessHandle> tree = new ArrayList<>(process.descendants().toList());
            tree.addFirst(process);
            tree.forEach(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void commandsPrintTheDocumentedOutput() throws Exception {
        Map<String, Integer> ports = new HashMap<>();
        String text = PORT.matcher(Files.readString(ROOT.resolve("docs/walkthrough.md")))
                .replaceAll(port -> ports.computeIfAbsent(port.group(), unused -> KafkaProcess.findFreePort())
                        .toString());
        String brokerAddress = "127.0.0.1:" + KafkaProcess.findFreePort();
        processes.add(
                KafkaProcess.createBroker(directory, brokerAddress).start().toHandle());
        Path output = directory.resolve("output");
        Path errors = directory.resolve("errors");
        String script = "set -euo pipefail; trap 'kill -KILL $(jobs -p) || true; wait' EXIT\n" + joinBlocks(text, "sh");
        var builder = new ProcessBuilder("bash", "-c", script)
                .directory(Files.createDirectory(directory.resolve("empty")).toFile())
                .redirectOutput(output.toFile())
                .redirectError(errors.toFile());
        builder.environment()
                .putAll(Map.of(
                        "PATH",
                        createKafkaScripts() + ":" + System.getenv("PATH"),
                        "JAVA_HOME",
                        System.getProperty("java.home"),
                        "SKYLINE_HOME",
                        findDistribution().toString(),
                        "BROKER",
                        brokerAddress,
                        "ISSUER",
                        startIdentityProvider(),
                        "CLIENT_ID",
                        "RS256-600",
                        "CLIENT_SECRET",
                        "test"));

        Process shell = builder.start();
        processes.add(shell.toHandle());

        boolean hasSucceeded = shell.waitFor(8, TimeUnit.MINUTES) && shell.exitValue() == 0;
        assertThat(hasSucceeded)
                .as("%s%s", Files.readString(output), Files.readString(errors))
                .isTrue();
        assertThat(Files.readAllLines(output))
                .endsWith(joinBlocks(text, "text").lines().toArray(String[]::new));
    }

    private static String joinBlocks(String text, String language) {
        return Pattern.compile("(?ms)^```" + language + "\n(.*?)^```$")
                .matcher(text)
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
    }

    private static Path findDistribution() throws IOException {
        try (var versions = Files.list(ROOT.resolve("cli/target/distribution"))) {
            return versions.max(Path::compareTo).orElseThrow();
        }
    }

    /** Maven Central has Kafka's programs, but not the scripts that start them. */
    private Path createKafkaScripts() throws IOException {
        Path scriptDirectory = Files.createDirectory(directory.resolve("bin"));
        for (var script : MAIN_CLASSES_BY_SCRIPT.entrySet()) {
            Files.setPosixFilePermissions(
                    Files.writeString(
                            scriptDirectory.resolve(script.getKey()),
                            "#!/bin/sh\nexec '%s' \"$@\"\n"
                                    .formatted(
                                            String.join("' '", KafkaProcess.createCommand(script.getValue(), "OFF")))),
                    PosixFilePermissions.fromString("rwx------"));
        }
        return scriptDirectory;
    }

    /** Returns the issuer's URL. */
    private String startIdentityProvider() throws Exception {
        Path providerDirectory = Files.createDirectory(directory.resolve("provider"));
        for (String name : List.of("package.json", "package-lock.json", "test/identity-provider.js")) {
            Path source = ROOT.resolve("clients/javascript").resolve(name);
            Files.copy(source, providerDirectory.resolve(source.getFileName()));
        }
        processes.add(new ProcessBuilder("bash", "-c", "npm ci && exec node identity-provider.js issuer")
                .directory(providerDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Path.of("target/identity-provider.log").toFile())
                .start()
                .toHandle());
        Path issuerFile = providerDirectory.resolve("issuer");
        waitUntilAsserted(() -> assertThat(issuerFile).isNotEmptyFile());
        return Files.readString(issuerFile);
    }
}

package com.dellwyn.skyline.connectors.kafka;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One of Kafka's programs, run from the tests' class path. Its output goes to target/. */
final class KafkaProcess {
    private final ProcessBuilder builder;
    private Process process;

    KafkaProcess(String mainClass, String... arguments) {
        String java =
                Objects.requireNonNullElse(System.getenv("WORKER_JAVA"), System.getProperty("java.home") + "/bin/java");
        List<String> command = new ArrayList<>(
                List.of(java, "-Xmx2g", "-Dlog.level=INFO", "-cp", System.getProperty("java.class.path"), mainClass));
        command.addAll(List.of(arguments));
        builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        Path.of("target", mainClass + ".log").toFile()));
    }

    Process start() throws IOException {
        process = builder.start();
        return process;
    }

    double getCpuSeconds() {
        return process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }

    void kill() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }
}

package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A child process whose output is captured in files. Closing it sends SIGTERM. */
public final class Program implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(3);

    private final Path stdoutFile;
    private final Path stderrFile;
    private final Process process;

    public record Result(int exitCode, String stdout, String stderr) {}

    public Program(Path directory, List<String> command) {
        try {
            stdoutFile = Files.createTempFile(directory, "stdout", ".txt");
            stderrFile = Files.createTempFile(directory, "stderr", ".txt");
            ProcessBuilder builder = new ProcessBuilder(command)
                    .directory(directory.toFile())
                    .redirectOutput(stdoutFile.toFile())
                    .redirectError(stderrFile.toFile());
            Map<String, String> environment = builder.environment();
            environment.keySet().removeIf(name -> name.startsWith("SKYLINE_") || name.endsWith("JAVA_OPTIONS"));
            environment.remove("JAVA_TOOL_OPTIONS");
            environment.put("JAVA_HOME", System.getProperty("java.home"));
            environment.put("no_proxy", "127.0.0.1");
            process = builder.start();
            process.getOutputStream().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Result awaitExit() {
        try {
            await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(20)).until(() -> !process.isAlive());
        } finally {
            process.destroy();
        }
        return new Result(process.exitValue(), readText(stdoutFile), readText(stderrFile));
    }

    /** Returns the standard output. */
    public String awaitSuccess() {
        Result result = awaitExit();
        assertThat(result.exitCode()).as("%s", result).isZero();
        return result.stdout();
    }

    /** Returns the standard output so far, once it satisfies {@code condition}. */
    String awaitOutput(Predicate<String> condition) {
        await().atMost(TIMEOUT).until(() -> !process.isAlive() || condition.test(readText(stdoutFile)));
        String stdout = readText(stdoutFile);
        assertThat(stdout).as("stderr: %s", readText(stderrFile)).matches(condition);
        return stdout;
    }

    ProcessHandle getHandle() {
        return process.toHandle();
    }

    @Override
    public void close() {
        process.destroy();
        awaitExit();
    }

    private static String readText(Path file) {
        try {
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.launch.LocalCluster;
import com.dellwyn.skyline.server.launch.NodeProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Starts nodes under libfaketime, so that the wall clock of each can jump. Monotonic clocks are left alone. */
final class FakeClocks {
    private FakeClocks() {}

    /** Starts node {@code arguments[1]} of the cluster in {@code arguments[0]}, which inherits this environment. */
    public static void main(String[] arguments) {
        LocalCluster.open(Path.of(arguments[0])).spawnNode(Integer.parseInt(arguments[1]));
    }

    static Optional<Path> findLibrary() {
        return Stream.of(
                        "/usr/lib/x86_64-linux-gnu",
                        "/usr/lib/aarch64-linux-gnu",
                        "/usr/lib64",
                        "/usr/lib",
                        "/usr/local/lib")
                .map(directory -> Path.of(directory, "faketime/libfaketimeMT.so.1"))
                .filter(Files::exists)
                .findFirst();
    }

    static void spawnNode(NodeProcess node) {
        Path library = findLibrary()
                .orElseThrow(() ->
                        new IllegalArgumentException("the clock-jump fault needs libfaketime, which is not installed"));
        setOffset(node, Duration.ZERO);
        Commands.runCommand(
                Map.of(
                        "LD_PRELOAD", library.toString(),
                        "FAKETIME_TIMESTAMP_FILE", getOffsetFile(node).toString(),
                        "FAKETIME_CACHE_DURATION", "1",
                        "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                        "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                        "NO_FAKE_STAT", "1",
                        "CLASSPATH", System.getProperty("java.class.path")),
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                FakeClocks.class.getName(),
                node.configFile().resolveSibling(".").toString(),
                Integer.toString(node.id()));
    }

    /** Takes effect within a second. */
    static void setOffset(NodeProcess node, Duration offset) {
        try {
            AtomicFiles.replaceContent(
                    getOffsetFile(node), "%+d\n".formatted(offset.toSeconds()).getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path getOffsetFile(NodeProcess node) {
        return node.configFile().resolveSibling("node-" + node.id() + ".clock");
    }
}

package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.launch.NodeProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;

/** Makes the wall clocks of nodes that preload libfaketime jump. Monotonic clocks are left alone. */
final class FakeClocks {
    private FakeClocks() {}

    static Path findLibrary() {
        return Stream.of(
                        "/usr/lib/x86_64-linux-gnu",
                        "/usr/lib/aarch64-linux-gnu",
                        "/usr/lib64",
                        "/usr/lib",
                        "/usr/local/lib")
                .map(directory -> Path.of(directory, "faketime/libfaketimeMT.so.1"))
                .filter(Files::exists)
                .findFirst()
                .orElseThrow(() ->
                        new IllegalArgumentException("the clock-jump fault needs libfaketime, which is not installed"));
    }

    /** Returns the variables that the library reads. */
    static Map<String, String> getEnvironment(NodeProcess node) {
        return Map.of(
                "FAKETIME_TIMESTAMP_FILE", getOffsetFile(node).toString(),
                "FAKETIME_CACHE_DURATION", "1",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                "NO_FAKE_STAT", "1");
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

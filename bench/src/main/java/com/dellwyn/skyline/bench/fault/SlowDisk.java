package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/**
 * Delays every sync of the processes that preload {@code slow_sync.c}. Its files are in {@code directory}, and their
 * names start with {@code name}.
 */
record SlowDisk(Path directory, String name) {
    /** Compiles the library into {@code directory}, and returns its path. */
    static Path compileLibrary(Path directory) throws IOException {
        Path source = directory.resolve("slow_sync.c");
        Path library = directory.resolve("slow_sync.so").toAbsolutePath();
        Files.write(source, Resources.toByteArray(Resources.getResource(SlowDisk.class, "slow_sync.c")));
        try {
            Commands.runCommand("cc", "-shared", "-fPIC", "-O2", "-o", library.toString(), source.toString());
        } catch (UncheckedIOException e) {
            throw new IllegalArgumentException("the slow-disk fault needs a C compiler, but cc is not installed", e);
        }
        return library;
    }

    /** Returns the variables that the library reads. */
    Map<String, String> getEnvironment() {
        return Map.of(
                "SKYLINE_SYNC_DELAY_FILE", getFile("sync-delay").toString(),
                "SKYLINE_SYNC_COUNT_FILE", getFile("sync-count").toString());
    }

    /** Applies to the syncs that start from now on, and restarts their count. */
    void setSyncDelay(Duration delay) {
        try {
            Files.deleteIfExists(getFile("sync-count"));
            AtomicFiles.replaceContent(
                    getFile("sync-delay"), Long.toString(delay.toMillis()).getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    long countDelayedSyncs() {
        return getFile("sync-count").toFile().length();
    }

    private Path getFile(String extension) {
        return directory.resolve(name + "." + extension).toAbsolutePath();
    }
}

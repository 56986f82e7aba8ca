package com.dellwyn.skyline.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class SlowDiskTest {
    @Test
    void delaysBothKindsOfSyncUntilTheDelayIsZero(@TempDir Path directory) throws IOException {
        var disk = new SlowDisk(directory, "node-1");
        Map<String, String> environment = new HashMap<>(disk.getEnvironment());
        environment.put("LD_PRELOAD", SlowDisk.compileLibrary(directory).toString());
        String file = directory.resolve("slow_sync.c").toString();
        Duration delay = Duration.ofMillis(300);

        disk.setSyncDelay(delay);
        long startNs = System.nanoTime();
        Commands.runCommand(environment, "sync", file);
        Commands.runCommand(environment, "sync", "--data", file);

        assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThanOrEqualTo(delay.multipliedBy(2));
        assertThat(disk.countDelayedSyncs()).isEqualTo(2);

        disk.setSyncDelay(Duration.ZERO);
        Commands.runCommand(environment, "sync", file);

        assertThat(disk.countDelayedSyncs()).isZero();
    }
}

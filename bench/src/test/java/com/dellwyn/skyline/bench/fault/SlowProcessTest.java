package com.dellwyn.skyline.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class SlowProcessTest {
    @Test
    void stopsTheProcessForMostOfTheTimeAndLeavesItRunning() throws Exception {
        Process process = new ProcessBuilder("cat").start();
        try {
            var throttling = new FutureTask<>(() -> SlowProcess.throttleProcess(process.pid(), Duration.ofSeconds(2)));
            Thread.ofPlatform().start(throttling);
            int sampleCount = 0;
            int stoppedCount = 0;
            for (; !throttling.isDone(); sampleCount++) {
                stoppedCount += isStopped(process.pid()) ? 1 : 0;
                Waits.sleepMs(5);
            }

            assertThat(stoppedCount).isGreaterThan(sampleCount / 2);
            assertThat(throttling.get()).isBetween(50L, 99L);
            assertThat(isStopped(process.pid())).isFalse();
        } finally {
            process.destroyForcibly();
        }
    }

    static boolean isStopped(long pid) throws IOException {
        return Files.readString(Path.of("/proc/%d/status".formatted(pid))).contains("T (stopped)");
    }
}

package com.dellwyn.skyline.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The test's own thread stands in for a compiler thread, in a copy of the task directory. */
@EnabledOnOs(OS.LINUX)
class CompilerThrottleTest {
    @TempDir
    Path taskDirectory;

    private BitSet allowedCpus;
    private CompilerThrottle throttle;

    @BeforeEach
    void readAllowedCpus() {
        allowedCpus = getOwnCpus();
        throttle = new CompilerThrottle(taskDirectory);
        assumeTrue(allowedCpus.cardinality() > 1);
    }

    @AfterEach
    void restoreAllowedCpus() {
        CpuAffinity.setCpus(CpuAffinity.CALLING_THREAD, allowedCpus);
    }

    @Test
    void optimizingThreadIsConfinedUntilItsRelease() throws IOException {
        setThreadName("C2 CompilerThre");

        throttle.confineCompilers(allowedCpus.nextSetBit(0));
        assertThat(getOwnCpus().stream()).containsExactly(allowedCpus.nextSetBit(0));

        throttle.releaseCompilers(allowedCpus);
        assertThat(getOwnCpus()).isEqualTo(allowedCpus);
    }

    @Test
    void quickThreadIsNotConfinedButLosesAnInheritedConfinement() throws IOException {
        setThreadName("C1 CompilerThre");
        throttle.confineCompilers(allowedCpus.nextSetBit(0));
        assertThat(getOwnCpus()).isEqualTo(allowedCpus);

        setThreadName("C2 CompilerThre");
        throttle.confineCompilers(allowedCpus.nextSetBit(0));
        assertThat(getOwnCpus().cardinality()).isOne();

        setThreadName("C1 CompilerThre");
        throttle.releaseCompilers(allowedCpus);
        assertThat(getOwnCpus()).isEqualTo(allowedCpus);
    }

    @Test
    void otherThreadIsNotConfined() throws IOException {
        setThreadName("engine-zone-1");

        throttle.confineCompilers(allowedCpus.nextSetBit(0));

        assertThat(getOwnCpus()).isEqualTo(allowedCpus);
    }

    private void setThreadName(String name) throws IOException {
        Path threadId = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
        Path task = Files.createDirectories(taskDirectory.resolve(threadId));
        Files.writeString(task.resolve("comm"), name + "\n");
    }

    private static BitSet getOwnCpus() {
        return CpuAffinity.getCpus(CpuAffinity.CALLING_THREAD);
    }
}

package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LoopbackPortsTest {
    @ParameterizedTest
    @CsvSource({
        "32768, 60999, 10000, 32000",
        "16384, 65535, 10000, 16384",
        "1024, 60999, 61000, 65536",
        "9000, 65535, 1024, 9000"
    })
    void selectsPortsOutsideTheEphemeralRange(
            int firstEphemeralPort, int lastEphemeralPort, int expectedStart, int expectedEnd, @TempDir Path directory)
            throws IOException {
        Path file = Files.writeString(directory.resolve("range"), firstEphemeralPort + "\t" + lastEphemeralPort + "\n");

        assertThat(LoopbackPorts.selectRange(LoopbackPorts.readEphemeralRange(file)))
                .isEqualTo(Range.closedOpen(expectedStart, expectedEnd));
    }
}

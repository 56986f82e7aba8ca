package com.dellwyn.skyline.server.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LoopbackPortsTest {
    @Test
    void rangesThatAreNotBoundYetDoNotOverlap(@TempDir Path directory) {
        IntStream ports = IntStream.range(0, 100)
                .map(_ -> LoopbackPorts.findFreeRange(6, Range.closedOpen(2_100, 3_600), directory.resolve("cursor")))
                .flatMap(firstPort -> IntStream.range(firstPort, firstPort + 6));

        assertThat(ports).doesNotHaveDuplicates().allMatch(port -> port >= 2_100 && port < 3_600);
    }

    @Test
    void findsARangeWithoutAUsableCursorFile(@TempDir Path directory) {
        assertThat(LoopbackPorts.findFreeRange(6, Range.closedOpen(2_100, 3_600), directory))
                .isBetween(2_100, 3_594);
    }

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

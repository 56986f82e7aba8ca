package com.dellwyn.skyline.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

final class CpuTimesTest {
    @Test
    void countsOnlyTheAllowedCpusAndStealTimeIsNotIdle() {
        String stat = """
                cpu  9 9 9 9 9 9 9 9 9 9
                cpu0 1000 0 0 1000 0 0 0 0 0 0
                cpu1 1 2 4 8 16 32 64 128 256 512
                intr 1 2 3
                """;

        assertThat(CpuTimes.parseStat(5, stat.lines(), BitSet.valueOf(new long[] {0b10})))
                .isEqualTo(new CpuTimes(5, 24, 255));
    }
}

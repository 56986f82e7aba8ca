package com.dellwyn.skyline.server.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.CpuState;
import com.dellwyn.skyline.server.runtime.CpuTimes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CpuMonitorTest {
    private static final int CORE_COUNT = 8;
    private static final long PERCENT_NS = 1_000_000;

    private final CpuMonitor monitor = new CpuMonitor(CORE_COUNT);
    private CpuTimes times = CpuTimes.UNKNOWN;
    private long nowNs;

    @ParameterizedTest
    @CsvSource({
        "80, 5, 0, CPU_BUSY",
        "95, 70, 0, CPU_BUSY",
        "30, 5, 0, CPU_CONTENDED",
        "30, 60, 50, CPU_STALLED",
        "80, 20, 5, CPU_FREE"
    })
    void stateFollowsTheLoadAndOutlastsAShortIdleTime(
            int processPercent, int idlePercent, int stalledPercent, CpuState expectedState) {
        addSamples(10, 10, 90, 0);
        addSamples(4, processPercent, idlePercent, stalledPercent);
        assertThat(monitor.getState()).isEqualTo(expectedState);

        addSamples(5, 10, 90, 0);
        assertThat(monitor.getState()).isEqualTo(expectedState);

        addSamples(8, 10, 90, 0);
        assertThat(monitor.getState()).isEqualTo(CpuState.CPU_FREE);
    }

    private void addSamples(int sampleCount, int processPercent, int idlePercent, int stalledPercent) {
        for (int index = 0; index < sampleCount; index++) {
            nowNs += 100 * PERCENT_NS;
            times = new CpuTimes(
                    times.processNs() + PERCENT_NS * CORE_COUNT * processPercent,
                    times.idleTicks() + idlePercent,
                    times.totalTicks() + 100);
            monitor.addStall(stalledPercent * PERCENT_NS);
            monitor.addSample(times, nowNs);
        }
    }
}

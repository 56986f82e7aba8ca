package com.dellwyn.skyline.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class CutPacerTest {
    private final CutPacer pacer = new CutPacer(1, SystemRuntime.INSTANCE);

    @Test
    void zoneWithShortTicksOnManyCoresSkipsEpochsUntilItNeedsFarFewer() {
        int[] strides = DoubleStream.of(1.9, 2.1, 1.5, 12, 3.5, 2.9, 1.1, 1.1)
                .mapToInt(this::recordShortTick)
                .toArray();

        assertThat(strides).containsExactly(1, 4, 4, 8, 8, 4, 2, 1);
    }

    private int recordShortTick(double usedCores) {
        pacer.recordTick(
                1_000_000, ZoneLoad.newBuilder().setUsedCores(usedCores).build());
        return pacer.getStride();
    }
}

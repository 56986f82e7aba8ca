package com.dellwyn.skyline.server.coordinator.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EngineWarmupTest {
    @Test
    void changesAnswersAndNotOnlyOpensThem() {
        assertThat(EngineWarmup.runEngines(EngineWarmup.Size.KERNELS)).isGreaterThan(200);
        assertThat(EngineWarmup.runEngines(EngineWarmup.Size.FULL)).isGreaterThan(10_000);
    }
}

package com.dellwyn.skyline.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EngineWarmupTest {
    @Test
    void changesAnswersAndNotOnlyOpensThem() {
        assertThat(EngineWarmup.runEngines()).isGreaterThan(10_000);
    }
}

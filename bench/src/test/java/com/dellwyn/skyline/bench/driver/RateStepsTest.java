package com.dellwyn.skyline.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class RateStepsTest {
    @Test
    void earlierFactorsShareTheWarmup() {
        RateSteps steps = new RateSteps(List.of(0.25, 0.5, 2.0), Duration.ofSeconds(16));

        assertThat(DoubleStream.of(0, 1, 2, 4, 6, 8).map(steps::toLoadSeconds))
                .containsExactly(0.0, 4.0, 8.0, 12.0, 16.0, 17.0);
    }

    @Test
    void singleFactorAppliesThroughout() {
        assertThat(new RateSteps(List.of(0.5), Duration.ofSeconds(10)).toLoadSeconds(3))
                .isEqualTo(6);
    }
}

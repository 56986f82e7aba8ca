package com.dellwyn.skyline.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class NodeMetricsTest {
    @Test
    void countsCutsOlderThanOneSecond() {
        try (NodeMetrics metrics = new NodeMetrics()) {
            assertThat(metrics.countLateCuts()).isZero();

            Timer cutAges = Timer.builder("skyline.gateway.cut.age")
                    .serviceLevelObjectives(Duration.ofMillis(500), Duration.ofMillis(1000), Duration.ofMillis(1500))
                    .register(metrics.getRegistry());
            for (long ageMs : new long[] {100, 900, 1200, 1850}) {
                cutAges.record(Duration.ofMillis(ageMs));
            }
            assertThat(metrics.countLateCuts()).isEqualTo(2);
        }
    }
}

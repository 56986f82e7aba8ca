package com.dellwyn.skyline.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class LateCutMeterTest {
    @Test
    void measuresTheShareOfRecentCutsOlderThanOneSecond() {
        try (NodeMetrics metrics = new NodeMetrics()) {
            LateCutMeter meter = new LateCutMeter(metrics.getRegistry());
            assertThat(meter.measureShare(0, Duration.ZERO)).isEmpty();

            Timer cutAges = Timer.builder("skyline.gateway.cut.age")
                    .serviceLevelObjectives(Duration.ofMillis(500), Duration.ofMillis(1000), Duration.ofMillis(1500))
                    .register(metrics.getRegistry());
            assertThat(meter.measureShare(0, Duration.ZERO)).isEmpty();
            for (long ageMs : new long[] {100, 900, 1200, 1850}) {
                cutAges.record(Duration.ofMillis(ageMs));
            }
            assertThat(meter.measureShare(Duration.ofMillis(100).toNanos(), Duration.ZERO))
                    .hasValue(0.5);

            cutAges.record(Duration.ofMillis(100));
            assertThat(meter.measureShare(Duration.ofMillis(700).toNanos(), Duration.ZERO))
                    .hasValue(0);
        }
    }
}

package com.dellwyn.skyline.server.gateway.watch;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ClientClockTest {
    private final ClientClock clock = new ClientClock();

    @Test
    void keepsTheSampleWithTheLeastDelay() {
        assertThat(clock.estimateTimeMs(0)).isEmpty();

        clock.addSample(0, SECONDS.toNanos(3));
        assertThat(clock.estimateTimeMs(SECONDS.toNanos(4))).hasValue(999);

        clock.addSample(5_000, SECONDS.toNanos(5));
        clock.addSample(5_100, SECONDS.toNanos(9));
        assertThat(clock.estimateTimeMs(SECONDS.toNanos(9))).hasValue(8_999);
    }

    @Test
    void staysBelowAClientClockThatRunsSlow() {
        clock.addSample(0, 0);

        long slowClockMs = HOURS.toMillis(24) - HOURS.toMillis(24) / 10_000;
        assertThat(clock.estimateTimeMs(HOURS.toNanos(24)).orElseThrow()).isLessThan(slowClockMs);
    }

    @Test
    void refusesANegativeTime() {
        assertThatThrownBy(() -> clock.addSample(-1, 0)).hasMessageContaining("client_time_ms is -1");
    }
}

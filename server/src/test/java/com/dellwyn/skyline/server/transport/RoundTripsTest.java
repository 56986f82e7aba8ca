package com.dellwyn.skyline.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class RoundTripsTest {
    private static final int NODE_ID = 1;
    private static final Duration BASE_TIMEOUT = Duration.ofSeconds(5);

    private final RoundTrips roundTrips = new RoundTrips();

    @Test
    void timeoutGrowsOnlyWhileTheLinkIsSlow() {
        recordResponse(0, 2_000);
        recordResponse(3_000, 5_000);
        assertThat(getTimeout()).isEqualTo(Duration.ofSeconds(20));
        assertThat(roundTrips.scaleTimeout(BASE_TIMEOUT, List.of(NODE_ID + 1))).isEqualTo(BASE_TIMEOUT);

        recordResponse(6_000, 6_400);
        assertThat(getTimeout()).isEqualTo(BASE_TIMEOUT);
    }

    @Test
    void pauseThatDelaysSeveralCallsExtendsNoTimeout() {
        recordResponse(0, 1);
        for (int startMs = 1_000; startMs <= 4_000; startMs += 1_500) {
            recordResponse(startMs, 5_500);
        }

        assertThat(getTimeout()).isEqualTo(BASE_TIMEOUT);
    }

    @Test
    void failedNodeExtendsNoTimeout() {
        recordResponse(0, 2_000);
        recordResponse(3_000, 5_000);
        roundTrips.recordFailure(NODE_ID);

        assertThat(getTimeout()).isEqualTo(BASE_TIMEOUT);
    }

    private void recordResponse(long startMs, long endMs) {
        roundTrips.recordResponse(
                NODE_ID, TimeUnit.MILLISECONDS.toNanos(startMs), TimeUnit.MILLISECONDS.toNanos(endMs));
    }

    private Duration getTimeout() {
        return roundTrips.scaleTimeout(BASE_TIMEOUT, List.of(NODE_ID, NODE_ID + 1));
    }
}

package com.dellwyn.skyline.server.control.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StorageRetryBackoffTest {
    @Test
    void delayDoublesWithEachRetryUpToALimitAndResetsAfterALongInterval() {
        StorageRetryBackoff backoff = new StorageRetryBackoff();
        long nowMs = -1_000_000;
        assertThat(backoff.isRetryDue(nowMs)).isTrue();

        for (long expectedMs : List.of(0L, 30_000L, 60_000L, 120_000L, 240_000L, 480_000L, 480_000L)) {
            assertThat(backoff.recordDeletion(nowMs - 1_000)).isEqualTo(expectedMs);
            assertThat(backoff.recordDeletion(nowMs)).isEqualTo(expectedMs);
            nowMs += expectedMs;
            assertThat(backoff.isRetryDue(nowMs - 1)).isFalse();
            assertThat(backoff.isRetryDue(nowMs)).isTrue();
            backoff.recordRetry(nowMs);
            nowMs += 130_000;
        }

        assertThat(backoff.recordDeletion(nowMs + Duration.ofMinutes(30).toMillis()))
                .isZero();
    }
}

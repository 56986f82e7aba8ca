package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SendWindowTest {
    private static final int BATCH_COUNT = 5_000;

    @Test
    void refusalLimitsTheWindowToTheUpdatesStillInFlight() {
        SendWindow window = new SendWindow(Long.MAX_VALUE, 0);
        window.onBatchSent(10 * BATCH_COUNT);

        window.onBatchRefused(BATCH_COUNT, 1);
        window.onBatchEnded(BATCH_COUNT, 0, 0, 1);
        assertThat(window.getFreeUpdateCount()).isZero();

        window.onBatchEnded(BATCH_COUNT, BATCH_COUNT, 0, 2);
        assertThat(window.getFreeUpdateCount()).isBetween(BATCH_COUNT + 1L, BATCH_COUNT + BATCH_COUNT / 10L);
    }

    @Test
    void windowDoublesPerRoundTripFromOneSecondAfterTheLastRefusal() {
        SendWindow window = new SendWindow(Long.MAX_VALUE, 0);
        window.onBatchSent(3 * BATCH_COUNT);
        window.onBatchRefused(BATCH_COUNT, 1);
        window.onBatchEnded(BATCH_COUNT, 0, 0, 1);

        window.onBatchEnded(2 * BATCH_COUNT, 2 * BATCH_COUNT, 0, 1 + TimeUnit.SECONDS.toNanos(1));

        assertThat(window.getFreeUpdateCount()).isEqualTo(4 * BATCH_COUNT);
    }
}

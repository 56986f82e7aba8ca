package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadinessTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final Readiness readiness = new Readiness(0);

    @Test
    void gatewayWithoutQueriesIsReadyOnceEveryPartitionAnswers() {
        assertThat(readiness.checkStatus(false, 0).isOk()).isFalse();
        assertThat(isReadyAt(0)).isTrue();
    }

    @Test
    void staleQueriesDelayReadinessOnlyAfterAnOutage() {
        assertThat(isReadyAt(0)).isTrue();
        readiness.onStaleQuery(SECOND_NANOS);
        assertThat(isReadyAt(1)).isTrue();

        assertThat(readiness.checkStatus(false, 5 * SECOND_NANOS).isOk()).isFalse();
        readiness.onStaleQuery(8 * SECOND_NANOS);

        assertThat(isReadyAt(9)).isFalse();
        assertThat(isReadyAt(10)).isTrue();
    }

    @Test
    void queryThatStaysStaleDelaysReadinessByABoundedTime() {
        readiness.onStaleQuery(29 * SECOND_NANOS);

        assertThat(isReadyAt(29)).isFalse();
        assertThat(isReadyAt(30)).isTrue();
    }

    private boolean isReadyAt(int seconds) {
        return readiness.checkStatus(true, seconds * SECOND_NANOS).isOk();
    }
}

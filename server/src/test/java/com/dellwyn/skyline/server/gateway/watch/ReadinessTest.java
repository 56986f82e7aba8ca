package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.runtime.TickSchedule;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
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
    void staleQueriesDelayReadinessAgainAfterARestartOfTheRecovery() {
        assertThat(isReadyAt(0)).isTrue();

        readiness.restartRecovery();
        readiness.onStaleQuery(SECOND_NANOS);

        assertThat(isReadyAt(2)).isFalse();
        assertThat(isReadyAt(3)).isTrue();
    }

    @Test
    void queryThatStaysStaleDelaysReadinessByABoundedTime() {
        readiness.onStaleQuery(29 * SECOND_NANOS);

        assertThat(isReadyAt(29)).isFalse();
        assertThat(isReadyAt(30)).isTrue();
    }

    @Test
    void reachabilityIsUnsettledForOverAProbeIntervalAroundAnOutage() {
        var nowMs = new AtomicLong();
        var freshness = new FreshnessMonitor(
                () -> CompletableFuture.completedFuture(
                        new long[] {1, nowMs.get() > 2_000 && nowMs.get() < 6_000 ? Cut.UNCONFIRMED : 1}),
                () -> TimeUnit.MILLISECONDS.toNanos(nowMs.get()),
                () -> 0);
        List<String> transitions = new ArrayList<>();
        Reachability previous = null;
        for (; nowMs.get() < 8_000; nowMs.addAndGet(50)) {
            if (nowMs.get() % TickSchedule.SHORT.probe().period().toMillis() == 0) {
                freshness.sendProbe();
            }
            long nowNanos = TimeUnit.MILLISECONDS.toNanos(nowMs.get());
            readiness.checkStatus(freshness.isEveryPartitionReachable(), nowNanos);
            Reachability current = readiness.checkReachability(freshness, () -> true, nowNanos);
            if (current != previous) {
                transitions.add(nowMs + " " + current);
            }
            previous = current;
        }

        assertThat(transitions)
                .containsExactly(
                        "0 UNSETTLED",
                        "750 COMPLETE",
                        "3200 UNSETTLED",
                        "3850 INCOMPLETE",
                        "6000 UNSETTLED",
                        "6700 COMPLETE");
    }

    private boolean isReadyAt(int seconds) {
        return readiness.checkStatus(true, seconds * SECOND_NANOS).isOk();
    }
}

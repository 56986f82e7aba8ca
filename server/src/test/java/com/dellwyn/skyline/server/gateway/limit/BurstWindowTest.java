package com.dellwyn.skyline.server.gateway.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An open-loop writer in virtual time, in front of zones that apply a fixed number of updates per second. */
class BurstWindowTest {
    private static final long MILLISECOND_NS = 1_000_000;
    private static final int REQUEST_SIZE = 100;
    private static final int PROBE_INTERVAL_MS = 250;
    private static final int DURATION_SECONDS = 30;

    private final BurstWindow window = new BurstWindow(4_000, 0);
    private int refusedCount;
    private int nowMs;

    @ParameterizedTest
    @CsvSource({"10000, 150, 100000", "50000, 150, 100000", "10000, 700, 20000"})
    void burstGetsMostOfTheCapacityWithoutALag(int capacity, int pipelineDelayMs, int offeredRate) {
        Queue<Integer> unappliedTimesMs = new ArrayDeque<>();
        int appliedCount = 0;
        int maxLagMs = 0;
        for (int timeMs = 0; timeMs < 1_000 * DURATION_SECONDS; timeMs++) {
            int oldestMs = unappliedTimesMs.isEmpty() ? timeMs : unappliedTimesMs.element();
            maxLagMs = Math.max(maxLagMs, timeMs - oldestMs);
            if (timeMs % (1_000 * REQUEST_SIZE / capacity) == 0 && timeMs - oldestMs >= pipelineDelayMs) {
                unappliedTimesMs.remove();
                appliedCount += REQUEST_SIZE;
            }
            nowMs = timeMs;
            if (timeMs % BurstWindow.POLL_INTERVAL.toMillis() == 0) {
                int horizonMs = Math.min(oldestMs, timeMs - pipelineDelayMs);
                int lagMs = timeMs - horizonMs + Math.floorMod(horizonMs, PROBE_INTERVAL_MS);
                window.onPoll(OptionalLong.of(lagMs * MILLISECOND_NS), timeMs * MILLISECOND_NS);
            }
            if (timeMs % (1_000 * REQUEST_SIZE / offeredRate) == 0) {
                sendRequest(unappliedTimesMs);
            }
        }

        assertThat(maxLagMs).isLessThan(pipelineDelayMs + 700);
        assertThat(appliedCount).isGreaterThan(DURATION_SECONDS * capacity * 4 / 5);
        assertThat(refusedCount).isPositive();
    }

    @Test
    void admitsEverythingWhileTheLagIsUnknown() {
        window.onPoll(OptionalLong.of(0), 0);
        assertThat(window.addRequest("writer", 10_000, 0)).isCompletedWithValue(true);
        CompletableFuture<Boolean> waiting = window.addRequest("writer", 10_000, 0);
        assertThat(waiting).isNotDone();

        window.onPoll(OptionalLong.empty(), 1);
        assertThat(waiting).isCompletedWithValue(true);

        window.endRequest(10_000, 2);
        window.endRequest(10_000, 2);
        window.onPoll(OptionalLong.empty(), 3);
        assertThat(window.isIdle()).isTrue();
    }

    @Test
    void lightWriterDoesNotWaitForTheQueueOfAHeavyOne() {
        window.onPoll(OptionalLong.of(0), 0);
        List<CompletableFuture<Boolean>> heavyRequests = Stream.generate(() -> window.addRequest("heavy", 1_000, 0))
                .limit(10)
                .toList();
        List<CompletableFuture<Boolean>> lightRequests = Stream.generate(() -> window.addRequest("light", 100, 0))
                .limit(10)
                .toList();

        for (long timeNs = 0; timeNs < 500 * MILLISECOND_NS; timeNs += BurstWindow.POLL_INTERVAL.toNanos()) {
            window.onPoll(OptionalLong.of(0), timeNs);
        }

        assertThat(lightRequests).allMatch(request -> request.getNow(false));
        assertThat(heavyRequests).filteredOn(CompletableFuture::isDone).hasSize(3);
    }

    private void sendRequest(Queue<Integer> unappliedTimesMs) {
        var _ = window.addRequest("writer", REQUEST_SIZE, nowMs * MILLISECOND_NS)
                .thenAccept(isAdmitted -> {
                    if (isAdmitted) {
                        unappliedTimesMs.add(nowMs);
                        window.endRequest(REQUEST_SIZE, nowMs * MILLISECOND_NS);
                    } else {
                        refusedCount++;
                    }
                });
    }
}

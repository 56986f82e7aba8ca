package com.dellwyn.skyline.server.gateway.limit;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.ClusterLoad.Lag;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A steady open-loop writer in virtual time, in front of zones whose capacity changes. */
class CapacityShareTest {
    private static final long MILLISECOND_NS = 1_000_000;
    private static final int OFFERED_RATE = 20_000;
    private static final int REQUEST_SIZE = 100;
    private static final int PIPELINE_DELAY_MS = 150;
    private static final int PROBE_INTERVAL_MS = 250;
    private static final int MAX_AGE_MS = 1_850;

    /** The time until control's assessment reaches a gateway. */
    private static final int SIGNAL_DELAY_TICK_COUNT = 3;

    private final CapacityShare share = new CapacityShare();
    private final BurstWindow window = new BurstWindow(4_000, 0);
    private final WriterThrottle<String> writers = new WriterThrottle<>(4_000, 0);
    private final Queue<Lag> signals = new ArrayDeque<>(Collections.nCopies(SIGNAL_DELAY_TICK_COUNT, Lag.LAG_NONE));
    private final Queue<Integer> unappliedTimesMs = new ArrayDeque<>();
    private double applicableCount;
    private int offeredRate = OFFERED_RATE;
    private int admittedCount;
    private int nowMs;

    @ParameterizedTest
    @ValueSource(ints = {7_000, 10_000, 15_000})
    void steadyWriterFollowsAFallOfTheCapacity(int capacity) {
        runMillis(20_000, 2 * OFFERED_RATE);

        // The first 2 s of a fall look like a mass change, so the updates of that time are a backlog.
        assertThat(runMillis(15_000, capacity)).as("the first lag in ms").isLessThan(2_500 * OFFERED_RATE / capacity);
        admittedCount = 0;
        assertThat(runMillis(60_000, capacity)).as("later lags in ms").isLessThan(2_000);
        assertThat(admittedCount).isGreaterThan(60 * capacity * 4 / 5);

        runMillis(5_000, 2 * OFFERED_RATE);
        admittedCount = 0;
        runMillis(1_000, 2 * OFFERED_RATE);
        assertThat(admittedCount).isGreaterThanOrEqualTo(OFFERED_RATE);
    }

    @Test
    void burstOfCostlyUpdatesGetsTheCapacityWithoutALag() {
        runMillis(20_000, 2 * OFFERED_RATE);
        offeredRate = 5 * OFFERED_RATE;
        admittedCount = 0;
        int capacity = OFFERED_RATE * 7 / 5;

        assertThat(runMillis(20_000, capacity)).isLessThan(1_000);
        assertThat(admittedCount).isGreaterThan(20 * capacity * 9 / 10);
    }

    @Test
    void repeatedShortLagsDoNotSlowASteadyWriter() {
        runMillis(20_000, 2 * OFFERED_RATE);
        admittedCount = 0;

        for (int index = 0; index < 10; index++) {
            runMillis(1_400, 0);
            runMillis(600, 10 * OFFERED_RATE);
            assertThat(share.getShare()).isOne();
        }

        assertThat(admittedCount).isEqualTo(20 * OFFERED_RATE);
    }

    @Test
    void lagThatAFailureExplainsLeavesTheShare() {
        for (int tick = 0; tick < 100; tick++) {
            share.onTick(MAX_AGE_MS * MILLISECOND_NS, false);
        }

        assertThat(share.getShare()).isOne();
    }

    /** Returns the highest lag in milliseconds. {@code capacity} is in updates per second. */
    private int runMillis(int durationMs, int capacity) {
        int maxLagMs = 0;
        for (int endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            applyUpdates(capacity);
            int oldestMs = unappliedTimesMs.isEmpty() ? nowMs : unappliedTimesMs.element();
            maxLagMs = Math.max(maxLagMs, nowMs - oldestMs);
            int horizonMs = Math.min(oldestMs, nowMs - PIPELINE_DELAY_MS);
            observeAge(Math.min(MAX_AGE_MS, nowMs - horizonMs + Math.floorMod(horizonMs, PROBE_INTERVAL_MS)));
            if (nowMs % (1_000 * REQUEST_SIZE / offeredRate) == 0) {
                sendRequest();
            }
        }
        return maxLagMs;
    }

    private void applyUpdates(int capacity) {
        applicableCount = Math.min(applicableCount, REQUEST_SIZE) + capacity / 1e3;
        while (applicableCount >= REQUEST_SIZE
                && !unappliedTimesMs.isEmpty()
                && nowMs - unappliedTimesMs.element() >= PIPELINE_DELAY_MS) {
            unappliedTimesMs.remove();
            applicableCount -= REQUEST_SIZE;
        }
    }

    private void observeAge(int ageMs) {
        if (nowMs % BurstWindow.POLL_INTERVAL.toMillis() == 0) {
            window.onPoll(OptionalLong.of(ageMs * MILLISECOND_NS), nowMs * MILLISECOND_NS);
        }
        if (nowMs % WriterThrottle.TICK.toMillis() == 0) {
            signals.add(ageMs > 1_000 ? Lag.LAG_MOST_ZONES : Lag.LAG_NONE);
            Lag lag = signals.remove();
            share.onTick(ageMs * MILLISECOND_NS, lag == Lag.LAG_MOST_ZONES);
            window.setCapacityShare(share.getShare());
            writers.onTick(lag, true, nowMs * MILLISECOND_NS);
        }
    }

    private void sendRequest() {
        assertThat(writers.admitUpdates("writer", REQUEST_SIZE, nowMs * MILLISECOND_NS))
                .isZero();
        if (writers.tryChargeBaseline("writer", REQUEST_SIZE, share.getShare(), nowMs * MILLISECOND_NS)) {
            acknowledgeRequest();
            if (writers.isBursting("writer")) {
                window.addUnpacedRequest(REQUEST_SIZE);
                window.endRequest(REQUEST_SIZE, nowMs * MILLISECOND_NS);
            }
            return;
        }
        var isAdmitted = window.addRequest("writer", REQUEST_SIZE, nowMs * MILLISECOND_NS);
        if (!isAdmitted.isDone()) {
            writers.onBurstDelayed("writer", nowMs * MILLISECOND_NS);
        }
        var _ = isAdmitted.thenAccept(mayStart -> {
            if (mayStart) {
                acknowledgeRequest();
                window.endRequest(REQUEST_SIZE, nowMs * MILLISECOND_NS);
            }
        });
    }

    private void acknowledgeRequest() {
        unappliedTimesMs.add(nowMs);
        admittedCount += REQUEST_SIZE;
    }
}

package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LinkHealthTest {
    private static final long STEP_MS = 100;

    private final LinkHealth health = new LinkHealth();

    @Test
    void needsNoProbationOnlyIfANewStreamAnswersAtOnceAfterASilence() {
        assertThat(reconnectAfterSilence(100)).isEqualTo(LinkHealth.State.HEALTHY);
        assertThat(reconnectAfterSilence(400)).isEqualTo(LinkHealth.State.RECOVERING);
    }

    @Test
    void restartsTheProbationAfterEachFailure() {
        assertThat(failAndMeasureProbationMs()).isEqualTo(3_000);
        health.onFailure(false);
        receiveHeartbeatsForMs(2_000);
        assertThat(failAndMeasureProbationMs()).isEqualTo(3_000);
    }

    @Test
    void staysCutOffUntilTheCoordinatorReachesTheLeaders() {
        health.onCutOff();
        receiveHeartbeatsForMs(30_000);
        assertThat(health.getState()).isEqualTo(LinkHealth.State.CUT_OFF);

        health.onLeadersReached();
        assertThat(health.getState()).isEqualTo(LinkHealth.State.RECOVERING);
    }

    private LinkHealth.State reconnectAfterSilence(long delayMs) {
        receiveHeartbeatsForMs(30_000);
        health.onFailure(true);
        advanceMs(delayMs);
        health.onMessage();
        return health.getState();
    }

    private long failAndMeasureProbationMs() {
        health.onFailure(false);
        long elapsedMs = 0;
        while (health.getState() != LinkHealth.State.HEALTHY) {
            health.onMessage();
            advanceMs(STEP_MS);
            elapsedMs += STEP_MS;
        }
        return elapsedMs;
    }

    private void receiveHeartbeatsForMs(long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
            health.onMessage();
            advanceMs(STEP_MS);
        }
    }

    private void advanceMs(long elapsedMs) {
        health.advance(TimeUnit.MILLISECONDS.toNanos(elapsedMs));
    }
}

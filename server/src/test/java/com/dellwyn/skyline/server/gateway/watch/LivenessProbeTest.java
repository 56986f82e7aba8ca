package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LivenessProbeTest {
    private final Queue<Runnable> responses = new ArrayDeque<>();
    private final LivenessProbe probe = new LivenessProbe(responses::add);

    @Test
    void nodeThatAnswersPingsIsAliveForABoundedSilence() {
        for (long silenceNs = LivenessProbe.PING_INTERVAL_NS;
                silenceNs < LivenessProbe.MAX_SILENCE_NS;
                silenceNs += LivenessProbe.PING_INTERVAL_NS) {
            probe.advance(LivenessProbe.PING_INTERVAL_NS);
            responses.remove().run();
            assertThat(probe.isAlive()).isTrue();
        }
        probe.advance(LivenessProbe.PING_INTERVAL_NS);

        assertThat(probe.isAlive()).isFalse();
        assertThat(responses).isEmpty();
    }

    @Test
    void responseToAPingOfAnEarlierSilenceDoesNotDelayAFailover() {
        probe.advance(LivenessProbe.PING_INTERVAL_NS);
        probe.onMessage();
        responses.remove().run();

        assertThat(probe.isAlive()).isFalse();
    }
}

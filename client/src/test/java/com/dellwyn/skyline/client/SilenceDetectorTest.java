package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gateway 0 has a call in progress that gets no response. A reachable gateway answers a probe within a tick. */
final class SilenceDetectorTest {
    private static final int GATEWAY_COUNT = 6;
    private static final int MAX_TICK_COUNT = 1_000;

    private final SilenceDetector detector = new SilenceDetector(GATEWAY_COUNT, 3_000);
    private final Set<Integer> unreachable = new HashSet<>();
    private final Set<Integer> probed = new HashSet<>();

    @BeforeEach
    void letInitialTimeoutDecay() {
        assertThat(countTicksUntilSilent()).isEqualTo(MAX_TICK_COUNT);
    }

    @Test
    void declaresAGatewaySilentAfter800MsUntilItResponds() {
        unreachable.add(0);
        assertThat(countTicksUntilSilent()).isBetween(4, 8);

        unreachable.clear();
        advanceTick();
        assertThat(detector.isSilent(0)).isFalse();
    }

    @Test
    void findsAWitnessOutsideALostSite() {
        unreachable.addAll(Set.of(0, 1, 2, 3, 5));
        assertThat(countTicksUntilSilent()).isLessThanOrEqualTo(10);
    }

    @Test
    void keepsItsGatewayWhenAllReturnFromAnOutageAtAboutTheSameTime() {
        unreachable.addAll(Set.of(0, 1, 2, 3, 4, 5));
        assertThat(countTicksUntilSilent()).isEqualTo(MAX_TICK_COUNT);

        unreachable.retainAll(Set.of(0));
        advanceTick();
        advanceTick();
        unreachable.clear();
        assertThat(countTicksUntilSilent()).isEqualTo(MAX_TICK_COUNT);
    }

    @Test
    void toleratesLongerStallsAfterAFalseVerdict() {
        unreachable.add(0);
        int firstTickCount = countTicksUntilSilent();
        advanceTick();
        unreachable.clear();
        advanceTick();

        unreachable.add(0);
        assertThat(countTicksUntilSilent()).isGreaterThan(2 * firstTickCount);
    }

    private int countTicksUntilSilent() {
        int tickCount = 0;
        for (; tickCount < MAX_TICK_COUNT && !detector.isSilent(0); tickCount++) {
            advanceTick();
        }
        return tickCount;
    }

    private void advanceTick() {
        probed.addAll(detector.advanceTick(
                index -> index == 0, index -> !unreachable.contains(index) && probed.remove(index)));
    }
}

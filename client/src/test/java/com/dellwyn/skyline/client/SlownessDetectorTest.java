package com.dellwyn.skyline.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** Gateway 0 has a stream. A gateway that runs in a tick sends a frame or answers its probe. */
final class SlownessDetectorTest {
    private static final int GATEWAY_COUNT = 5;
    private static final int MAX_MISSED_TICKS = 4;
    private static final int MAX_TICK_COUNT = 600;

    private final SlownessDetector detector = new SlownessDetector(GATEWAY_COUNT);
    private final Set<Integer> probed = new HashSet<>();
    private int tick;
    private int probeCount;

    @Test
    void gatewayThatRunsOnlyBrieflyIsSlowWithinASecondUntilItRecovers() {
        IntPredicate isRunning = index -> index != 0 || tick % 5 == 0;
        assertThat(countTicksUntil(true, isRunning)).isLessThanOrEqualTo(10);
        assertThat(countTicksUntil(false, isRunning)).isEqualTo(MAX_TICK_COUNT);

        assertThat(countTicksUntil(false, index -> true)).isBetween(10, 25);
    }

    @Test
    void gatewaysThatPauseTogetherAreNotSlow() {
        assertThat(countTicksUntil(true, index -> tick % 5 == 0)).isEqualTo(MAX_TICK_COUNT);
        assertThat(countTicksUntil(true, index -> (tick + index) % 5 < 2)).isEqualTo(MAX_TICK_COUNT);
    }

    @Test
    void gatewaysThatAreAllOverloadedAreNotSlow() {
        Random random = new Random(1);

        assertThat(countTicksUntil(true, index -> random.nextInt(3) == 0)).isEqualTo(MAX_TICK_COUNT);
    }

    @Test
    void singlePauseIsNotSlow() {
        assertThat(countTicksUntil(true, index -> index != 0 || tick % 100 > 7)).isEqualTo(MAX_TICK_COUNT);
    }

    @Test
    void idleStreamCausesNoProbes() {
        assertThat(countTicksUntil(true, index -> tick % 3 == 0)).isEqualTo(MAX_TICK_COUNT);
        assertThat(probeCount).isZero();
    }

    private int countTicksUntil(boolean isSlow, IntPredicate isRunning) {
        int tickCount = 0;
        for (; tickCount < MAX_TICK_COUNT && detector.isSlow(0) != isSlow; tickCount++) {
            tick++;
            probed.addAll(detector.advanceTick(
                    index -> index == 0,
                    index -> isRunning.test(index) && (probed.remove(index) || index == 0),
                    MAX_MISSED_TICKS));
            probeCount += probed.size();
        }
        return tickCount;
    }
}

package com.dellwyn.skyline.server.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.ZoneFrame;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ZoneProgressTest {
    private static final long TICK_MS = 100;

    /** By zone instance, the arrival time of the latest cut on its stream. */
    private final long[] lastStreamCutsNs = new long[2];

    private final ZoneProgress first = new ZoneProgress(0, () -> lastStreamCutsNs[0], 0);
    private final ZoneProgress second = new ZoneProgress(1, () -> lastStreamCutsNs[1], 0);
    private final List<ZoneProgress> evaluators = List.of(first, second);
    private long tickCount;

    @Test
    void reportsAnEvaluatorThatRepeatedlyFallsBehindAHealthyOne() {
        for (int round = 0; round < 10; round++) {
            runTicks(1_000, evaluators);
            assertThat(first.isLagging()).isFalse();

            runTicks(400, List.of(second));
            assertThat(first.isLagging()).isTrue();
            assertThat(second.isLagging()).isFalse();
        }
    }

    @Test
    void toleratesALongerLagWhileTheNodePublishesOtherZones() {
        runTicks(1_000, evaluators);

        runTicks(600, List.of(second), evaluators);
        assertThat(first.isBehind()).isFalse();

        runTicks(100, List.of(second), evaluators);
        assertThat(first.isLagging()).isTrue();
    }

    @Test
    void reportsNeitherOfTwoEvaluatorsThatKeepOvertakingEachOther() {
        alternateEvaluators();

        for (ZoneProgress leader : evaluators) {
            runTicks(2_000, List.of(leader));
            assertThat(evaluators).noneMatch(ZoneProgress::isLagging);
        }
    }

    @Test
    void reportsAnEvaluatorThatStaysBehindAnOverloadedOne() {
        alternateEvaluators();

        runTicks(5_500, List.of(first));

        assertThat(second.isLagging()).isTrue();
    }

    @Test
    void reportsAShortLagAgainAfterTheOverload() {
        alternateEvaluators();
        runTicks(31_000, evaluators);

        runTicks(400, List.of(first));

        assertThat(second.isLagging()).isTrue();
    }

    @Test
    void reportsALagSoonAfterTheOtherEvaluatorHasRecoveredInSteps() {
        for (int round = 0; round < 3; round++) {
            runTicks(500, evaluators);
            runTicks(400, List.of(second));
        }
        runTicks(6_000, evaluators);

        runTicks(400, List.of(first));

        assertThat(second.isLagging()).isTrue();
    }

    @Test
    void ignoresNewPartitionsThatOnlyOneEvaluatorHasInItsCuts() {
        for (long sequence = 1; sequence <= 20; sequence++) {
            long nowNs = TimeUnit.MILLISECONDS.toNanos(sequence * TICK_MS);
            first.addFrame(ZoneFrame.getDefaultInstance(), new Cut(new long[] {sequence}), nowNs);
            second.addFrame(ZoneFrame.getDefaultInstance(), new Cut(new long[] {sequence, 2}), nowNs);
            evaluators.forEach(evaluator -> evaluator.updateLag(evaluators, nowNs));

            assertThat(evaluators).noneMatch(ZoneProgress::isLagging);
        }
    }

    private void alternateEvaluators() {
        runTicks(TICK_MS, evaluators);
        for (int round = 0; round < 3; round++) {
            evaluators.forEach(leader -> runTicks(1_000, List.of(leader)));
        }
    }

    /** Only {@code publishers} publish the cuts of these ticks. */
    private void runTicks(long durationMs, List<ZoneProgress> publishers) {
        runTicks(durationMs, publishers, publishers);
    }

    /** The streams of {@code activeEvaluators} get a cut of some zone in each tick. */
    private void runTicks(long durationMs, List<ZoneProgress> publishers, List<ZoneProgress> activeEvaluators) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += TICK_MS) {
            long nowNs = TimeUnit.MILLISECONDS.toNanos(++tickCount * TICK_MS);
            Cut cut = new Cut(new long[] {tickCount});
            activeEvaluators.forEach(evaluator -> lastStreamCutsNs[(int) evaluator.zoneInstance] = nowNs);
            publishers.forEach(publisher -> publisher.addFrame(ZoneFrame.getDefaultInstance(), cut, nowNs));
            evaluators.forEach(evaluator -> evaluator.updateLag(evaluators, nowNs));
        }
    }
}

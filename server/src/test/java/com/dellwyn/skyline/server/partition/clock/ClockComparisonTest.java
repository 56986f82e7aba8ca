package com.dellwyn.skyline.server.partition.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The local node is node 1. */
final class ClockComparisonTest {
    private static final long START_MS = 1_700_000_000_000L;

    private final List<LongConsumer> pendingCalls = new ArrayList<>();
    private long monotonicMs;
    private long localErrorMs;
    private final PeerClocks clocks = new PeerClocks(
            1, (_, _, callback) -> pendingCalls.add(callback), () -> monotonicMs, () -> getRealTimeMs() + localErrorMs);

    /** {@code peerErrorsMs} has the errors of the other voters' clocks, with x for a silent one. */
    @ParameterizedTest
    @CsvSource({
        "'', CONFIRMED",
        "1000, CONFIRMED",
        "1001, DISPUTED",
        "x, SAMPLING",
        "-1000 x, CONFIRMED",
        "-1001 x, DISPUTED",
        "x x, SAMPLING",
        "0 9000, CONFIRMED",
        "9000 9500, OUTVOTED",
        "9000 -9000, DISPUTED",
        "0 0 9000 9000, CONFIRMED",
        "0 9000 9000 x, DISPUTED",
        "0 9000 9000 9000, OUTVOTED",
        "0 x x x, SAMPLING"
    })
    void stateFollowsTheMajorityOfAllVoters(String peerErrorsMs, ClockState expected) {
        String[] errors = peerErrorsMs.isEmpty() ? new String[0] : peerErrorsMs.split(" ", -1);
        for (int index = 0; index < errors.length; index++) {
            if (!errors[index].equals("x")) {
                sampleClock(index + 2, Long.parseLong(errors[index]), 0);
            }
        }

        assertThat(compareClocks(errors.length + 1).getState()).isEqualTo(expected);
    }

    @Test
    void minorityOfWrongClocksGivesNoWrongTime() {
        RandomGenerator random = new SplittableRandom(1);
        for (int round = 0; round < 5_000; round++) {
            monotonicMs += 60_000;
            int voterCount = random.nextInt(2, 8);
            long[] errorsMs = new long[voterCount];
            long sharedErrorMs = random.nextLong(-20_000, 20_000);
            for (int count = 0; count < voterCount / 2; count++) {
                errorsMs[random.nextInt(voterCount)] = sharedErrorMs + random.nextLong(1_500);
            }
            localErrorMs = errorsMs[0];
            IntStream.range(1, voterCount)
                    .filter(_ -> random.nextInt(4) > 0)
                    .forEach(index -> sampleClock(index + 1, errorsMs[index], random.nextLong(100)));

            ClockComparison comparison = compareClocks(voterCount);

            if (comparison.getState() == ClockState.CONFIRMED) {
                assertThat(comparison.getTimeMs() - getRealTimeMs()).isBetween(-1_100L, 1_100L);
            } else if (comparison.getState() != ClockState.SAMPLING) {
                assertThat(comparison.getTimeMs()).isLessThanOrEqualTo(getRealTimeMs());
            }
        }
    }

    @Test
    void sampleFromBeforeAStepDoesNotCount() {
        sampleClock(2, 60_000, 0);
        localErrorMs = 60_000;
        assertThat(compareClocks(3).getState()).isEqualTo(ClockState.SAMPLING);

        clocks.requestSamples(List.of(2), Long.MAX_VALUE, clocks.readLocalTime());
        localErrorMs = 120_000;
        pendingCalls.removeLast().accept(getRealTimeMs() + localErrorMs);

        assertThat(compareClocks(3).getState()).isEqualTo(ClockState.SAMPLING);
    }

    @Test
    void sampleOfASilentNodeExpires() {
        sampleClock(2, 0, 0);
        monotonicMs += PeerClocks.MAX_SAMPLE_AGE_MS;
        assertThat(compareClocks(3).getState()).isEqualTo(ClockState.CONFIRMED);

        monotonicMs++;

        assertThat(compareClocks(3).getState()).isEqualTo(ClockState.SAMPLING);
    }

    @Test
    void slowResponseHidesNoDisagreement() {
        sampleClock(2, 3_000, 2);

        sampleClock(2, 3_000, 8_000);

        assertThat(compareClocks(3).getState()).isEqualTo(ClockState.DISPUTED);
    }

    private void sampleClock(int nodeId, long errorMs, long roundTripMs) {
        clocks.requestSamples(List.of(nodeId), 0, clocks.readLocalTime());
        long wallMs = getRealTimeMs() + roundTripMs / 2 + errorMs;
        monotonicMs += roundTripMs;
        pendingCalls.removeLast().accept(wallMs);
    }

    private ClockComparison compareClocks(int voterCount) {
        return new ClockComparison(
                clocks, IntStream.rangeClosed(1, voterCount).boxed().toList(), Long.MIN_VALUE);
    }

    private long getRealTimeMs() {
        return START_MS + monotonicMs;
    }
}

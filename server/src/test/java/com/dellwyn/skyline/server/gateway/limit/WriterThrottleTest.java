package com.dellwyn.skyline.server.gateway.limit;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.ClusterLoad.Lag;
import io.grpc.StatusRuntimeException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Open-loop writers in virtual time, in front of zones that apply a fixed number of updates per second. */
class WriterThrottleTest {
    private static final long STEP_NS = 10_000_000;
    private static final int STEPS_PER_SECOND = 100;

    /** The time until control's assessment reaches a gateway. */
    private static final int SIGNAL_DELAY_TICK_COUNT = 3;

    private final class Writer {
        double rate;
        long admittedCount;
        long refusedCount;
        long maxDelayNs;

        Writer(double rate) {
            this.rate = rate;
            writers.add(this);
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final WriterThrottle<Writer> throttle = new WriterThrottle<>(1_000, 0);
    private final List<Writer> writers = new ArrayList<>();
    private final Queue<Lag> signals = new ArrayDeque<>(Collections.nCopies(SIGNAL_DELAY_TICK_COUNT, Lag.LAG_NONE));
    private double capacity = 30_000;
    private double backlog;
    private boolean isPaced;
    private Supplier<Lag> lagModel = () -> backlog > 0.75 * capacity ? Lag.LAG_MOST_ZONES : Lag.LAG_NONE;
    private long nowNs;

    @ParameterizedTest
    @CsvSource({"1, 40000", "10, 4000", "1, 20000"})
    void overloadCostsOnlyTheWritersThatAddedIt(int heavyWriterCount, int heavyRate) {
        Writer steady = new Writer(20_000);
        runSeconds(20);
        List<Writer> heavyWriters = new ArrayList<>();
        while (heavyWriters.size() < heavyWriterCount) {
            heavyWriters.add(new Writer(heavyRate));
        }

        runSeconds(15);
        assertThat(runSeconds(60)).as("the lag in seconds").isLessThan(1.5);

        assertThat(steady.refusedCount).isZero();
        assertThat(steady.maxDelayNs).isLessThan(WriterThrottle.TICK.toNanos());
        assertThat(heavyWriters.stream()
                        .mapToLong(writer -> writer.admittedCount)
                        .sum())
                .as("the heavy writers get most of the spare capacity")
                .isGreaterThan(75 * 10_000 * 3 / 4);

        heavyWriters.forEach(writer -> writer.rate = 100);
        runSeconds(15);
        assertThat(throttle.countLimitedWriters()).isZero();
    }

    @Test
    void steadyWriterIsSlowedIfTheCapacityFalls() {
        Writer steady = new Writer(20_000);
        runSeconds(20);
        capacity = 12_000;

        runSeconds(30);

        assertThat(runSeconds(30)).isLessThan(2);
        assertThat(steady.refusedCount).isPositive();
    }

    @Test
    void writerThatResumesAfterAPauseKeepsItsBaseline() {
        Writer steady = new Writer(20_000);
        runSeconds(20);
        steady.rate = 0;
        runSeconds(60);

        steady.rate = 20_000;
        backlog = 8 * capacity;
        runSeconds(40);

        assertThat(steady.refusedCount).isZero();
    }

    @Test
    void loadStartsWithTheFirstWriterAndWhenALargeOneResumes() {
        runSeconds(60);
        new Writer(100);
        Writer large = new Writer(20_000);
        runSeconds(10);
        assertThat(throttle.isLoadStarting()).isTrue();

        large.rate = 0;
        runSeconds(10);
        assertThat(throttle.isLoadStarting()).isFalse();

        large.rate = 20_000;
        runSeconds(10);
        assertThat(throttle.isLoadStarting()).isTrue();
    }

    @Test
    void lagThatTheWindowPacesLowersNoLimit() {
        new Writer(20_000);
        lagModel = () -> Lag.LAG_MOST_ZONES;
        isPaced = true;

        runSeconds(10);

        assertThat(throttle.countLimitedWriters()).isZero();
    }

    @Test
    void newWriterRecoversQuicklyFromLagsThatItDidNotCause() {
        Writer writer = new Writer(20_000);
        runSeconds(2);
        for (int lagIndex = 0; lagIndex < 4; lagIndex++) {
            lagModel = () -> Lag.LAG_MOST_ZONES;
            runSeconds(2);
            lagModel = () -> Lag.LAG_NONE;
            runSeconds(1);
        }
        runSeconds(15);
        writer.refusedCount = 0;

        runSeconds(5);

        assertThat(writer.refusedCount).isZero();
    }

    @Test
    void zoneThatAlwaysLagsDoesNotLimitWritersForLong() {
        Writer steady = new Writer(20_000);
        runSeconds(20);
        lagModel = () -> Lag.LAG_SOME_ZONES;
        new Writer(5_000);

        runSeconds(50);

        assertThat(steady.refusedCount).isZero();
        assertThat(throttle.countLimitedWriters()).isZero();
    }

    @Test
    void writerThatHasLeftIsNotCountedAsLimitedDuringALag() {
        Writer writer = new Writer(20_000);
        lagModel = () -> Lag.LAG_MOST_ZONES;
        runSeconds(3);
        assertThat(throttle.countLimitedWriters()).isOne();

        writer.rate = 0;
        runSeconds(11);
        assertThat(throttle.countLimitedWriters()).isZero();
    }

    @Test
    void onlyUpdatesAboveTheBaselineAreABurst() {
        Writer steady = new Writer(20_000);
        runSeconds(20);

        for (int step = 0; step < 5 * STEPS_PER_SECOND; step++) {
            nowNs += STEP_NS;
            assertThat(throttle.tryChargeBaseline(steady, 250, 1, nowNs)).isTrue();
        }
        assertThat(throttle.tryChargeBaseline(steady, 20_000, 1, nowNs)).isTrue();
        assertThat(throttle.tryChargeBaseline(steady, 1, 1, nowNs)).isFalse();

        throttle.onBurstDelayed(steady, nowNs);
        assertThat(throttle.countLimitedWriters()).isOne();
        runSeconds(3);
        assertThat(throttle.countLimitedWriters()).isZero();
    }

    /** Returns the highest lag in seconds. */
    private double runSeconds(int seconds) {
        double maxBacklog = 0;
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            nowNs += STEP_NS;
            writers.stream().filter(writer -> writer.rate > 0).forEach(this::sendRequest);
            backlog = Math.max(0, backlog - capacity / STEPS_PER_SECOND);
            maxBacklog = Math.max(maxBacklog, backlog);
            if (nowNs % WriterThrottle.TICK.toNanos() == 0) {
                signals.add(lagModel.get());
                throttle.onTick(signals.remove(), isPaced, nowNs);
            }
        }
        return maxBacklog / capacity;
    }

    private void sendRequest(Writer writer) {
        int updateCount = (int) Math.round(writer.rate / STEPS_PER_SECOND * random.nextDouble(0.5, 1.5));
        try {
            writer.maxDelayNs = Math.max(writer.maxDelayNs, throttle.admitUpdates(writer, updateCount, nowNs));
            writer.admittedCount += updateCount;
            backlog += updateCount;
        } catch (StatusRuntimeException e) {
            writer.refusedCount += updateCount;
        }
    }
}

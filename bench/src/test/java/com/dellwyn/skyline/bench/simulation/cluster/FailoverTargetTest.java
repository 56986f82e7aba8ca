package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.fault.FaultKind;
import com.dellwyn.skyline.bench.fault.FaultTarget;
import com.dellwyn.skyline.bench.history.Impact;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Holds each single fault to its {@link FaultTarget}. */
final class FailoverTargetTest {
    /** An expected failure ends at its first failing seed. The others keep it failing when a change shifts the draws. */
    private static final int MAX_SEED_COUNT = 100;

    @ParameterizedTest
    @EnumSource(names = {"NONE", "KILL", "RESTART", "PAUSE", "SLOW_DISK", "UPGRADE"})
    void faultMeetsItsTarget(FaultKind kind) {
        assertTargetIsMet(kind, 1);
    }

    @Test
    @ExpectedToFail(value = "a slow node delays answers for over 2 s", withExceptions = AssertionError.class)
    void slowNodeMeetsItsTarget() {
        assertTargetIsMet(FaultKind.SLOW_NODE, MAX_SEED_COUNT);
    }

    @Test
    @ExpectedToFail(value = "the loss of a site resets over 1% of the queries", withExceptions = AssertionError.class)
    void siteLossMeetsItsTarget() {
        assertTargetIsMet(FaultKind.SITE_LOSS, MAX_SEED_COUNT);
    }

    @Test
    @ExpectedToFail(value = "a partition delays answers and resets queries", withExceptions = AssertionError.class)
    void partitionMeetsItsTarget() {
        assertTargetIsMet(FaultKind.PARTITION, MAX_SEED_COUNT);
    }

    @Test
    @ExpectedToFail(value = "a one-way loss delays answers and resets queries", withExceptions = AssertionError.class)
    void oneWayPartitionMeetsItsTarget() {
        assertTargetIsMet(FaultKind.ONE_WAY_PARTITION, MAX_SEED_COUNT);
    }

    @Test
    @ExpectedToFail(value = "a link loss delays answers and resets queries", withExceptions = AssertionError.class)
    void linkLossMeetsItsTarget() {
        assertTargetIsMet(FaultKind.LINK_LOSS, MAX_SEED_COUNT);
    }

    /** Prints the impact of the faults that the arguments name, for the seeds of {@code simulation.firstSeed} and {@code simulation.seedCount}. */
    public static void main(String[] arguments) {
        long firstSeed = Long.getLong("simulation.firstSeed", 1);
        for (FaultKind kind : FaultKind.parseNames(Arrays.asList(arguments), firstSeed)) {
            List<Impact> impacts = LongStream.range(
                            firstSeed, firstSeed + Integer.getInteger("simulation.seedCount", 10))
                    .parallel()
                    .mapToObj(seed -> measureImpact(seed, kind))
                    .toList();
            FaultTarget target = kind.findTarget().orElseThrow();
            System.out.printf(
                    "%s: %d of %d seeds miss the target of %s%n",
                    kind,
                    impacts.stream().filter(impact -> !target.isMetBy(impact)).count(),
                    impacts.size(),
                    target);
        }
    }

    private static void assertTargetIsMet(FaultKind kind, int seedCount) {
        FaultTarget target = kind.findTarget().orElseThrow();
        for (long seed = 1; seed <= seedCount; seed++) {
            assertThat(measureImpact(seed, kind)).as("seed %d", seed).matches(target::isMetBy, target.toString());
        }
    }

    /** A violation in the history is no {@link AssertionError}, so that no expected failure hides it. */
    private static Impact measureImpact(long seed, FaultKind kind) {
        Violations violations = new Violations();
        AtomicReference<Impact> result = new AtomicReference<>();
        try {
            SeedRunner.runSeed(
                    seed,
                    simulation -> result.set(
                            new FailoverScenario(simulation, kind, simulation.drawElement(List.of(3, 6)), violations)
                                    .runPhases()));
            assertThat(violations.getDescriptions()).isEmpty();
        } catch (AssertionError violation) {
            throw new IllegalStateException(
                    "%s with seed %d: %s".formatted(kind, seed, violation.getMessage()), violation);
        }
        Impact impact = result.get();
        System.out.printf(
                Locale.ROOT,
                "fault=%s seed=%d end_to_end_p99_ms=%d end_to_end_max_ms=%d late_percent=%.2f reset_total_percent=%.2f%n",
                kind,
                seed,
                impact.p99Ms(),
                impact.maxMs(),
                impact.latePercent(),
                impact.resetPercent());
        return impact;
    }
}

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Holds each single fault to its {@link FaultTarget}. */
final class FailoverTargetTest {

    @ParameterizedTest
    @EnumSource(names = {"NONE", "KILL", "RESTART", "PAUSE", "SLOW_DISK", "UPGRADE"})
    void faultMeetsItsTarget(FaultKind kind) {
        assertTargetIsMet(kind, 1);
    }

    @ParameterizedTest
    @EnumSource(names = {"SLOW_NODE", "SITE_LOSS", "PARTITION", "ONE_WAY_PARTITION", "LINK_LOSS"})
    void faultThatClosesNoConnectionMeetsItsTarget(FaultKind kind) {
        assertTargetIsMet(kind, 3);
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
        LongStream.rangeClosed(1, seedCount)
                .parallel()
                .forEach(seed -> assertThat(measureImpact(seed, kind))
                        .as("seed %d", seed)
                        .matches(target::isMetBy, target.toString()));
    }

    /** A violation in the history is an {@link IllegalStateException} that names the fault and the seed. */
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

package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.bench.simulation.cluster.SingleEventScenario.Kind;
import com.dellwyn.skyline.bench.simulation.cluster.SingleEventScenario.Option;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs scenarios without the exemptions of {@link ClusterSimulationTest}. */
final class StrictScenarioTest {

    @ParameterizedTest
    @EnumSource(names = {"ISOLATION", "INBOUND_LOSS", "LINK_LOSS"})
    void boundsIncludeTheDetectionOfACutOffGateway(Kind kind) {
        for (long seed = 1; seed <= 2; seed++) {
            assertThat(findViolations(seed, kind, Option.DETECT_CUT_OFF_GATEWAYS))
                    .as("seed %d", seed)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"ISOLATION", "INBOUND_LOSS", "LINK_LOSS"})
    void boundsHoldForClientsWithoutReachabilityChecks(Kind kind) {
        for (long seed = 1; seed <= 2; seed++) {
            assertThat(findViolations(seed, kind, Option.SKIP_REACHABILITY_CHECKS))
                    .as("seed %d", seed)
                    .isEmpty();
        }
    }

    /** The zones split early in a run, and the event moves them. */
    @ParameterizedTest
    @EnumSource(names = {"RESTART", "DRAIN", "ADD"})
    void plannedChangesOfOnlyEvaluatorsResetNoQuery(Kind kind) {
        LongStream.rangeClosed(1, 2)
                .parallel()
                .forEach(seed -> assertThat(findViolations(seed, kind, Option.SINGLE_EVALUATOR))
                        .as("seed %d", seed)
                        .isEmpty());
    }

    @Test
    void isolationResetsNoQuery() {
        assertNoResets(24, Kind.ISOLATION);
    }

    @Test
    void killAfterAZoneChangeResetsNoQuery() {
        assertNoResets(6, Kind.KILL, Option.INJECT_AT_ZONE_CHANGE);
    }

    @Test
    void isolationAfterAZoneChangeResetsNoQuery() {
        assertNoResets(6, Kind.ISOLATION, Option.INJECT_AT_ZONE_CHANGE);
    }

    @Test
    void slowGatewayListsEveryQuery() {
        for (long seed = 1; seed <= 3; seed++) {
            Violations violations = new Violations();
            SeedRunner.runSeed(seed, simulation -> runSlowGateways(simulation, violations));
            assertThat(violations.getCount(Promise.LISTING))
                    .as("seed %d: %s", seed, violations.getDescriptions())
                    .isZero();
        }
    }

    private static void runSlowGateways(Simulation simulation, Violations violations) {
        ClusterRun run = new ClusterRun(
                simulation, new ClusterSettings(3, 4, 600, 4_096, 2, 3, Duration.ofMillis(1)), violations);
        run.startLoad(Duration.ofMillis(80));
        run.watchers.forEach(WatchClient::requireListingsAtAnySpeed);
        run.cluster.machines.forEach(machine -> machine.getProcess().getCpu().setSlowdownFactor(100));
        simulation.runFor(Duration.ofSeconds(10));
        run.cluster.machines.forEach(machine -> machine.getProcess().getCpu().setSlowdownFactor(1));
        run.awaitRecovery();
        run.checkHistory(false);
    }

    private static void assertNoResets(int seedCount, Kind kind, Option... options) {
        assertThat(SeedRunner.findViolations(seedCount, 4, simulation -> {
                    Violations violations = new Violations();
                    new SingleEventScenario(simulation, kind, violations, options).runPhases();
                    assertThat(violations.getDescriptions()).noneMatch(violation -> violation.contains("a reset of"));
                }))
                .isEmpty();
    }

    private static List<String> findViolations(long seed, Kind kind, Option... options) {
        Violations violations = new Violations();
        SeedRunner.runSeed(
                seed, simulation -> new SingleEventScenario(simulation, kind, violations, options).runPhases());
        return violations.getDescriptions();
    }
}

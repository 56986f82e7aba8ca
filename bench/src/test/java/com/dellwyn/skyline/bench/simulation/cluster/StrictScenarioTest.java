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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs scenarios without the exemptions of {@link ClusterSimulationTest}. An expected failure ends at its first failing
 * seed. Its other seeds keep it failing when a change of the code shifts the random draws.
 */
final class StrictScenarioTest {
    private static final int MAX_SEED_COUNT = 100;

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

    @Test
    @ExpectedToFail(value = "an answer that no standby received is reset", withExceptions = AssertionError.class)
    void isolationResetsNoQuery() {
        assertNoResets(Kind.ISOLATION, Option.COUNT_UNLOGGED_RESETS);
    }

    @Test
    @ExpectedToFail(
            value = "a kill just after a change of the zone map resets queries",
            withExceptions = AssertionError.class)
    void killAfterAZoneChangeResetsNoQuery() {
        assertNoResets(Kind.KILL, Option.COUNT_UNLOGGED_RESETS, Option.INJECT_AT_ZONE_CHANGE);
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

    private static void assertNoResets(Kind kind, Option... options) {
        for (long seed = 1; seed <= MAX_SEED_COUNT; seed++) {
            assertThat(findViolations(seed, kind, options))
                    .as("seed %d", seed)
                    .noneMatch(violation -> violation.contains("a reset of"));
        }
    }

    private static List<String> findViolations(long seed, Kind kind, Option... options) {
        Violations violations = new Violations();
        SeedRunner.runSeed(
                seed, simulation -> new SingleEventScenario(simulation, kind, violations, options).runPhases());
        return violations.getDescriptions();
    }
}

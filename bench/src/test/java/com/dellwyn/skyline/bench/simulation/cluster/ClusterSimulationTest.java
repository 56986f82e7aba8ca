package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** docs/dev/simulation.md explains how to run more seeds, and how to replay one. */
final class ClusterSimulationTest {
    private static final int THREAD_COUNT = 4;

    @Test
    void randomFaultsKeepAllPromises() {
        assertThat(SeedRunner.findViolations(10, THREAD_COUNT, ClusterSimulationTest::runRandomFaults))
                .isEmpty();
    }

    @Test
    void randomFaultsKeepAllPromisesForWindows() {
        Consumer<Simulation> scenario = simulation -> requireNoViolation(violations ->
                new RandomFaultScenario(simulation, violations).enableWindows().runPhases());
        assertThat(SeedRunner.findViolations(4, THREAD_COUNT, scenario)).isEmpty();
    }

    @Test
    void singleEventsStayWithinTheirBounds() {
        assertThat(SeedRunner.findViolations(12, THREAD_COUNT, ClusterSimulationTest::runSingleEvent))
                .isEmpty();
    }

    @Test
    void seedReplaysExactly() {
        assertThat(SeedRunner.runSeed(1, ClusterSimulationTest::runRandomFaults))
                .isEqualTo(SeedRunner.runSeed(1, ClusterSimulationTest::runRandomFaults));
    }

    /** Runs without Maven. */
    public static void main(String[] arguments) {
        Consumer<Simulation> scenario = Boolean.getBoolean("simulation.singleEvent")
                ? ClusterSimulationTest::runSingleEvent
                : ClusterSimulationTest::runRandomFaults;
        System.exit(SeedRunner.findViolations(20, THREAD_COUNT, scenario).isEmpty() ? 0 : 1);
    }

    private static void runRandomFaults(Simulation simulation) {
        requireNoViolation(violations -> new RandomFaultScenario(simulation, violations).runPhases());
    }

    private static void runSingleEvent(Simulation simulation) {
        SingleEventScenario.Kind drawnKind = simulation.drawElement(List.of(SingleEventScenario.Kind.values()));
        SingleEventScenario.Kind kind =
                SingleEventScenario.Kind.valueOf(System.getProperty("simulation.event", drawnKind.name()));
        requireNoViolation(violations -> new SingleEventScenario(simulation, kind, violations).runPhases());
    }

    static void requireNoViolation(Consumer<Violations> scenario) {
        Violations violations = new Violations();
        try {
            scenario.accept(violations);
        } catch (AssertionError failure) {
            throw new AssertionError(
                    failure.getMessage() + "; " + String.join("; ", violations.getDescriptions()), failure);
        }
        if (!violations.getViolatedPromises().isEmpty()) {
            throw new AssertionError(String.join("; ", violations.getDescriptions()));
        }
    }
}

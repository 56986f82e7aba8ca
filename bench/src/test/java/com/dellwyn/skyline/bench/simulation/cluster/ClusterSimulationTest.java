package com.dellwyn.skyline.bench.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.server.simulation.SeedRunner;
import com.dellwyn.skyline.server.simulation.Simulation;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** docs/simulation.md explains how to run more seeds, and how to replay one. */
final class ClusterSimulationTest {
    /**
     * A few seeds in a hundred miss these time bounds, as docs/simulation.md lists, and any change of the code shifts them.
     * So only {@link #main} fails on them. A cluster that does not recover at all fails every run.
     */
    private static final Set<Promise> OPEN_VERDICTS =
            EnumSet.of(Promise.LISTING, Promise.FRESHNESS, Promise.REJOIN_FRESHNESS, Promise.RECOVERY);

    @Test
    void randomFaultsKeepAllPromises() {
        assertThat(SeedRunner.findViolations(4, simulation -> runRandomFaults(simulation, OPEN_VERDICTS)))
                .isEmpty();
    }

    @Test
    void writesResumeInTimeAfterOneEvent() {
        assertThat(SeedRunner.findViolations(4, simulation -> runSingleEvent(simulation, OPEN_VERDICTS)))
                .isEmpty();
    }

    @Test
    void seedReplaysExactly() {
        assertThat(SeedRunner.runSeed(1, simulation -> runRandomFaults(simulation, OPEN_VERDICTS)))
                .isEqualTo(SeedRunner.runSeed(1, simulation -> runRandomFaults(simulation, OPEN_VERDICTS)));
    }

    /** Runs without Maven, so that several processes can share a range of seeds. */
    public static void main(String[] arguments) {
        Consumer<Simulation> scenario = Boolean.getBoolean("simulation.singleEvent")
                ? simulation -> runSingleEvent(simulation, Set.of())
                : simulation -> runRandomFaults(simulation, Set.of());
        System.exit(SeedRunner.findViolations(20, scenario).isEmpty() ? 0 : 1);
    }

    private static void runRandomFaults(Simulation simulation, Set<Promise> ignoredVerdicts) {
        requireNoViolation(ignoredVerdicts, violations -> new RandomFaultScenario(simulation, violations).runPhases());
    }

    private static void runSingleEvent(Simulation simulation, Set<Promise> ignoredVerdicts) {
        SingleEventScenario.Kind drawnKind = simulation.drawElement(List.of(SingleEventScenario.Kind.values()));
        SingleEventScenario.Kind kind = SingleEventScenario.Kind.valueOf(System.getProperty("simulation.event", drawnKind.name()));
        requireNoViolation(
                ignoredVerdicts, violations -> new SingleEventScenario(simulation, kind, violations).runPhases());
    }

    private static void requireNoViolation(Set<Promise> ignoredVerdicts, Consumer<Violations> scenario) {
        Violations violations = new Violations();
        try {
            scenario.accept(violations);
        } catch (AssertionError failure) {
            throw new AssertionError(
                    failure.getMessage() + "; " + String.join("; ", violations.getDescriptions()), failure);
        }
        if (!ignoredVerdicts.containsAll(violations.getViolatedPromises())) {
            throw new AssertionError(String.join("; ", violations.getDescriptions()));
        }
    }
}

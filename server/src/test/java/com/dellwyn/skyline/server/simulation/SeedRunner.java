package com.dellwyn.skyline.server.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Runs a scenario for a range of seeds. */
public final class SeedRunner {
    private SeedRunner() {}

    /** Returns the trace hash of the run, or throws its violation. */
    public static long runSeed(long seed, Consumer<Simulation> scenario) {
        try (Simulation simulation = new Simulation(seed)) {
            scenario.accept(simulation);
            // Throws a violation that the scenario's last checks reported.
            simulation.runFor(Duration.ZERO);
            return simulation.getTraceHash();
        }
    }

    /**
     * Runs the seeds that the system properties {@code simulation.firstSeed} and {@code simulation.seedCount} name, by
     * default 1 to {@code defaultSeedCount}. Prints and returns the violations.
     */
    public static List<String> findViolations(int defaultSeedCount, Consumer<Simulation> scenario) {
        long firstSeed = Long.getLong("simulation.firstSeed", 1);
        int seedCount = Integer.getInteger("simulation.seedCount", defaultSeedCount);
        List<String> violations = new ArrayList<>();
        long combinedHash = 0;
        for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
            try {
                combinedHash = 31 * combinedHash + runSeed(seed, scenario);
            } catch (AssertionError | RuntimeException failure) {
                violations.add("seed " + seed + " " + failure.getMessage());
                System.out.println(violations.getLast());
                if (seedCount == 1) {
                    failure.printStackTrace(System.out);
                }
            }
        }
        System.out.printf(
                "%d of %d seeds from %d failed, trace hash %x%n",
                violations.size(), seedCount, firstSeed, combinedHash);
        return violations;
    }
}

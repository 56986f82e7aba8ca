package com.dellwyn.skyline.server.simulation;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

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

    /** Calls {@link #findViolations(int, int, Consumer)} with one thread by default. */
    public static List<String> findViolations(int defaultSeedCount, Consumer<Simulation> scenario) {
        return findViolations(defaultSeedCount, 1, scenario);
    }

    /**
     * Runs the seeds that the system properties {@code simulation.firstSeed} and {@code simulation.seedCount} name, by
     * default 1 to {@code defaultSeedCount}, on {@code simulation.threadCount} threads. Prints and returns the violations.
     */
    public static List<String> findViolations(
            int defaultSeedCount, int defaultThreadCount, Consumer<Simulation> scenario) {
        long firstSeed = Long.getLong("simulation.firstSeed", 1);
        int seedCount = Integer.getInteger("simulation.seedCount", defaultSeedCount);
        List<String> violations = new ArrayList<>();
        long combinedHash = 0;
        try (ExecutorService pool =
                Executors.newFixedThreadPool(Integer.getInteger("simulation.threadCount", defaultThreadCount))) {
            Queue<CompletableFuture<Long>> runs = LongStream.range(firstSeed, firstSeed + seedCount)
                    .mapToObj(seed -> CompletableFuture.supplyAsync(() -> runSeed(seed, scenario), pool))
                    .collect(Collectors.toCollection(ArrayDeque::new));
            for (long seed = firstSeed; !runs.isEmpty(); seed++) {
                try {
                    combinedHash = 31 * combinedHash + runs.remove().join();
                } catch (CompletionException failure) {
                    violations.add("seed " + seed + " "
                            + Objects.requireNonNull(failure.getCause()).getMessage());
                    System.out.println(violations.getLast());
                    if (seedCount == 1) {
                        failure.printStackTrace(System.out);
                    }
                }
            }
        }
        System.out.printf(
                "%d of %d seeds from %d failed, trace hash %x%n",
                violations.size(), seedCount, firstSeed, combinedHash);
        return violations;
    }
}

package com.dellwyn.skyline.server.simulation;

import com.google.protobuf.MessageLite;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * The cores of one process. Each run of a thread, until it blocks, costs a random CPU time that depends on its kind, and
 * the run takes effect when that time has passed. While the cores are oversubscribed, they are shared by weight.
 */
public final class SimulatedCpu {
    private static final long MEAN_RUN_NS = 20_000;
    private static final long MESSAGE_NS = 20_000;
    private static final long BYTE_NS = 20;

    /** The weight at {@link Thread#NORM_PRIORITY}. It doubles with each step of priority. */
    private static final int NORMAL_WEIGHT = 1 << Thread.NORM_PRIORITY;

    private record Run(long endNs, int weight) {}

    private final Simulation simulation;
    private final Queue<Run> runs = new PriorityQueue<>(Comparator.comparingLong(Run::endNs));
    private final Set<Runnable> slowCompletions = new LinkedHashSet<>();
    private int totalWeight;
    private int coreCount = 2;
    private double costFactor;
    private double slowdownFactor = 1;

    SimulatedCpu(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Multiplies all costs by {@code costFactor}. Until this call, work costs nothing. */
    public void configure(int coreCount, double costFactor) {
        this.coreCount = coreCount;
        this.costFactor = costFactor;
    }

    /** A factor of 1 ends the slowdown, and with it the runs whose costs it has multiplied. */
    public void setSlowdownFactor(double factor) {
        slowdownFactor = factor;
        if (!isSlowedDown()) {
            runs.clear();
            totalWeight = 0;
            slowCompletions.forEach(completion -> simulation.schedule(0, completion));
            slowCompletions.clear();
        }
    }

    boolean isSlowedDown() {
        return slowdownFactor > 1;
    }

    int getCoreCount() {
        return coreCount;
    }

    static long getMeanRunNs(String threadName) {
        return switch (threadName.replaceFirst("-\\d+$", "")) {
            case "engine-partition" -> 500_000;
            case "engine-zone" -> 2_000_000;
            case "engine-loading" -> 10_000_000;
            default -> MEAN_RUN_NS;
        };
    }

    /** Returns an exponentially distributed cost. */
    long drawCostNs(RandomGenerator random, long meanNs) {
        return costFactor == 0 ? 0 : (long) (random.nextExponential() * meanNs * costFactor * slowdownFactor);
    }

    /** Occupies a core with the transfer of {@code message}. */
    void startTransfer(Object message) {
        if (costFactor == 0) {
            return;
        }
        long costNs = MESSAGE_NS + (message instanceof MessageLite encoded ? BYTE_NS * encoded.getSerializedSize() : 0);
        var _ = startRun((long) (costNs * costFactor * slowdownFactor), Thread.MAX_PRIORITY);
    }

    /** Calls {@code completion} when a run of {@code costNs} has ended. */
    void scheduleRun(long costNs, int priority, Runnable completion) {
        long durationNs = startRun(costNs, priority);
        if (isSlowedDown()) {
            slowCompletions.add(completion);
            simulation.schedule(durationNs, () -> {
                if (slowCompletions.remove(completion)) {
                    completion.run();
                }
            });
        } else {
            simulation.schedule(durationNs, completion);
        }
    }

    /** Returns how long a run of {@code costNs} takes, at the share of the cores that it gets now. */
    private long startRun(long costNs, int priority) {
        while (!runs.isEmpty() && runs.element().endNs() <= simulation.getTimeNs()) {
            totalWeight -= runs.remove().weight();
        }
        // Urgent runs are short, so they count as normal ones against the others.
        int weight = Math.min(1 << priority, NORMAL_WEIGHT);
        totalWeight += weight;
        double share = runs.size() < coreCount ? 1 : Math.min(1, (double) (coreCount << priority) / totalWeight);
        long durationNs = (long) (costNs / share);
        runs.add(new Run(simulation.getTimeNs() + durationNs, weight));
        return durationNs;
    }
}

package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import java.util.function.IntConsumer;

/**
 * Runs a step on one thread, and derives from the CPU time of its tasks how long it would take on idle cores. Unlike a
 * wall-clock time, that does not depend on the machine's other load. Not thread-safe.
 */
final class SpanTimer implements Parallelism {
    private static final int CORE_COUNT = 8;

    /**
     * The cost of one step.
     *
     * @param spanSeconds the duration on 8 idle cores
     */
    record Cost(double cpuSeconds, double spanSeconds) {}

    private double savedSeconds;

    Cost timeStep(Runnable step) {
        savedSeconds = 0;
        double seconds = measureSeconds(step);
        return new Cost(seconds, seconds - savedSeconds);
    }

    @Override
    public void runAll(int taskCount, IntConsumer task) {
        double totalSeconds = 0;
        double maxSeconds = 0;
        for (int index = 0; index < taskCount; index++) {
            int taskIndex = index;
            double seconds = measureSeconds(() -> task.accept(taskIndex));
            totalSeconds += seconds;
            maxSeconds = Math.max(maxSeconds, seconds);
        }
        savedSeconds += totalSeconds - Math.max(maxSeconds, totalSeconds / CORE_COUNT);
    }

    /** As in a zone that takes over. */
    @Override
    public boolean sharesSmallBatches() {
        return true;
    }

    private static double measureSeconds(Runnable task) {
        CpuTimer timer = new CpuTimer();
        timer.timeTask(task);
        return timer.drainSeconds();
    }
}

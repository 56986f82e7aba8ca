package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.server.model.PoolParallelism;
import java.util.Arrays;

/**
 * Runs a step on one thread, and derives from the CPU time of its tasks how long it would take on idle cores, with the
 * workers that {@link PoolParallelism} would add. Unlike a wall-clock time, that does not depend on the machine's other
 * load. Not thread-safe.
 */
final class SpanTimer implements Parallelism {
    private static final int CORE_COUNT = 8;

    /**
     * The cost of one step.
     *
     * @param spanSeconds the duration on 8 idle cores
     */
    record Cost(double cpuSeconds, double spanSeconds) {
        Cost add(Cost other) {
            return new Cost(cpuSeconds + other.cpuSeconds, spanSeconds + other.spanSeconds);
        }
    }

    private long savedNs;
    private boolean isTiming;

    Cost timeStep(Runnable step) {
        savedNs = 0;
        isTiming = true;
        long cpuNs = CpuTimer.measureNanos(step);
        isTiming = false;
        return new Cost(cpuNs / 1e9, (cpuNs - savedNs) / 1e9);
    }

    @Override
    public void runTasks(int taskCount, int workerLimit, Task task) {
        if (!isTiming) {
            NONE.runTasks(taskCount, workerLimit, task);
            return;
        }
        long[] endsNs = new long[Math.min(workerLimit, CORE_COUNT)];
        for (int index = 0, ownCount = 0, workerCount = 1; index < taskCount; index++) {
            int worker = findEarliestWorker(endsNs, workerCount);
            int taskIndex = index;
            long taskNs = CpuTimer.measureNanos(() -> task.run(worker, taskIndex));
            endsNs[worker] += taskNs;
            savedNs += taskNs;
            if (worker == 0) {
                long remainingNs = endsNs[0] / ++ownCount * (taskCount - index - 1);
                int usefulCount = Math.min(endsNs.length, PoolParallelism.countUsefulWorkers(endsNs[0], remainingNs));
                for (; workerCount < usefulCount; workerCount++) {
                    endsNs[workerCount] = endsNs[0];
                }
            }
        }
        savedNs -= Arrays.stream(endsNs).max().orElseThrow();
    }

    private static int findEarliestWorker(long[] endsNs, int workerCount) {
        int earliest = 0;
        for (int worker = 1; worker < workerCount; worker++) {
            earliest = endsNs[worker] < endsNs[earliest] ? worker : earliest;
        }
        return earliest;
    }
}

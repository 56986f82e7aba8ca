package com.dellwyn.skyline.bench.engine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Sums the CPU time that threads spend in tasks. Garbage collection and compilation are not included. */
final class CpuTimer {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final LongAdder totalNanos = new LongAdder();
    private final LongAccumulator maxNanos = new LongAccumulator(Math::max, 0);

    /** Runs {@code task}, and returns the CPU time that it took on this thread. */
    static long measureNanos(Runnable task) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        task.run();
        return THREADS.getCurrentThreadCpuTime() - startNanos;
    }

    void timeTask(Runnable task) {
        long nanos = measureNanos(task);
        totalNanos.add(nanos);
        maxNanos.accumulate(nanos);
    }

    /** Runs {@code task} for each index below {@code taskCount}, on all cores. */
    void timeTasks(int taskCount, IntConsumer task) {
        IntStream.range(0, taskCount).parallel().forEach(index -> timeTask(() -> task.accept(index)));
    }

    /** Returns the time of the longest task since the last call. */
    double drainMaxSeconds() {
        return maxNanos.getThenReset() / 1e9;
    }

    /** Returns the sum since the last call. */
    double drainSeconds() {
        return totalNanos.sumThenReset() / 1e9;
    }
}

package com.dellwyn.skyline.bench.engine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Sums the CPU time that threads spend in tasks. Garbage collection and compilation are not included. */
final class CpuTimer {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final LongAdder totalNanos = new LongAdder();

    void timeTask(Runnable task) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        task.run();
        totalNanos.add(THREADS.getCurrentThreadCpuTime() - startNanos);
    }

    /** Runs {@code task} for each index below {@code taskCount}, on all cores. */
    void timeTasks(int taskCount, IntConsumer task) {
        IntStream.range(0, taskCount).parallel().forEach(index -> timeTask(() -> task.accept(index)));
    }

    /** Returns the sum since the last call. */
    double drainSeconds() {
        return totalNanos.sumThenReset() / 1e9;
    }
}

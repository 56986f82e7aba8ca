package com.dellwyn.skyline.bench.engine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Sums the CPU time that the calling thread spends in tasks. Garbage collection and compilation are not included. */
final class CpuTimer {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private long totalNanos;

    void timeTask(Runnable task) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        task.run();
        totalNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    }

    /** Returns the sum since the last call. */
    double drainSeconds() {
        double seconds = totalNanos / 1e9;
        totalNanos = 0;
        return seconds;
    }
}

package com.dellwyn.skyline.server.control;

import com.dellwyn.skyline.server.runtime.CpuTimes;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.util.OptionalDouble;
import java.util.concurrent.TimeUnit;

/** Measures how many more cores a node could use, over the last seconds. Not thread-safe. */
final class IdleCpuMeter {
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(2);

    private final NodeRuntime runtime;
    private CpuTimes startTimes;
    private long startNs;
    private OptionalDouble idleCores = OptionalDouble.empty();

    IdleCpuMeter(NodeRuntime runtime) {
        this.runtime = runtime;
        startTimes = runtime.readCpuTimes();
        startNs = runtime.getMonotonicNs();
    }

    /** Other programs and steal time use up the idle time of the CPUs, and the process itself uses up a CPU quota. */
    OptionalDouble measureIdleCores() {
        long elapsedNs = runtime.getMonotonicNs() - startNs;
        if (elapsedNs >= WINDOW_NS) {
            CpuTimes times = runtime.readCpuTimes();
            long totalTicks = times.totalTicks() - startTimes.totalTicks();
            double idleShare = (double) (times.idleTicks() - startTimes.idleTicks()) / totalTicks;
            double unusedCores =
                    runtime.getCoreCount() - (double) (times.processNs() - startTimes.processNs()) / elapsedNs;
            idleCores = totalTicks <= 0
                    ? OptionalDouble.empty()
                    : OptionalDouble.of(Math.max(0, Math.min(idleShare * runtime.getCoreCount(), unusedCores)));
            startTimes = times;
            startNs += elapsedNs;
        }
        return idleCores;
    }
}

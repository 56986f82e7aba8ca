package com.dellwyn.skyline.server.control.agent;

import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.runtime.CpuTimes;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.util.concurrent.TimeUnit;

/** Measures the cores that a node has used in the last seconds, how many more it could use, and whether it compiles. Not thread-safe. */
final class CpuMeter {
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(2);

    private static final double MIN_COMPILING_CORES = 0.4;

    private final NodeRuntime runtime;
    private final int coreCount;
    private CpuTimes startTimes;
    private long startNs;
    private long startCompilationMs;
    private NodeReport usage = NodeReport.getDefaultInstance();

    /** {@code coreCount} is the node's share of its machine. */
    CpuMeter(NodeRuntime runtime, int coreCount) {
        this.coreCount = coreCount;
        this.runtime = runtime;
        startTimes = runtime.readCpuTimes();
        startNs = runtime.getMonotonicNs();
    }

    /** Returns a report with only those fields. */
    NodeReport measureUsage() {
        long elapsedNs = runtime.getMonotonicNs() - startNs;
        if (elapsedNs >= WINDOW_NS) {
            CpuTimes times = runtime.readCpuTimes();
            float usedCores = (float) (times.processNs() - startTimes.processNs()) / elapsedNs;
            NodeReport.Builder next = NodeReport.newBuilder().setUsedCores(usedCores);
            long compilationMs = runtime.getCompilationMs();
            next.setCompiling(TimeUnit.MILLISECONDS.toNanos(compilationMs - startCompilationMs)
                    > MIN_COMPILING_CORES * elapsedNs);
            startCompilationMs = compilationMs;
            long totalTicks = times.totalTicks() - startTimes.totalTicks();
            if (totalTicks > 0) {
                // Other programs and steal time use up the idle time of the CPUs, and the process itself uses up a
                // quota.
                float idleShare = (float) (times.idleTicks() - startTimes.idleTicks()) / totalTicks;
                next.setIdleCores(Math.max(0, Math.min(idleShare * coreCount, runtime.getCoreCount() - usedCores)));
            }
            usage = next.build();
            startTimes = times;
            startNs += elapsedNs;
        }
        return usage;
    }
}

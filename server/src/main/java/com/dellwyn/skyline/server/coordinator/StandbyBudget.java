package com.dellwyn.skyline.server.coordinator;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides from the node's CPU use whether it may load one more standby zone, or must drop one. Each decision waits for
 * a whole window after the previous one, so that it sees its effect. See journal/failover.md. Not thread-safe.
 */
public final class StandbyBudget {
    enum Decision {
        ADD,
        KEEP,
        DROP
    }

    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);
    private static final double MAX_HEAP_SHARE = 0.3;
    private static final double MAX_UTILIZATION_TO_ADD = 0.55;
    private static final double MIN_UTILIZATION_TO_DROP = 0.75;

    /** A failover or the loading of a zone is a shorter burst. */
    private static final int OVERLOADED_WINDOWS_TO_DROP = 5;

    /** Loading is the expensive part, so a node whose load is near a limit must not repeat it often. */
    private static final int PAUSED_WINDOWS_AFTER_DROP = 60;

    private final double coreCount;
    private final long maxUsedBytes;
    private final LongSupplier cpuClockNs;
    private long windowStartNs;
    private long windowStartCpuNs;
    private boolean hasLagged;
    private boolean hasSpareCpu;
    private int overloadedWindowCount;
    private int pausedWindowCount;

    /** A {@code coreCount} below 1 allows no standby zones. {@code cpuClockNs} returns the node's CPU time so far. */
    public StandbyBudget(double coreCount, long limitBytes, LongSupplier cpuClockNs, long nowNs) {
        this.coreCount = coreCount;
        maxUsedBytes = Math.min(
                limitBytes, (long) (MAX_HEAP_SHARE * Runtime.getRuntime().maxMemory()));
        this.cpuClockNs = cpuClockNs;
        windowStartNs = nowNs;
        windowStartCpuNs = cpuClockNs.getAsLong();
    }

    /** {@code isLagging} says that a zone with queries is slow, which also shows a shortage that other processes cause. */
    Decision makeDecision(boolean isLagging, long nowNs) {
        hasLagged |= isLagging;
        if (nowNs - windowStartNs < WINDOW_NS) {
            return Decision.KEEP;
        }
        long cpuNs = cpuClockNs.getAsLong();
        double utilization = hasLagged ? 1 : (cpuNs - windowStartCpuNs) / coreCount / (nowNs - windowStartNs);
        hasSpareCpu = coreCount >= 1 && utilization <= MAX_UTILIZATION_TO_ADD;
        windowStartNs = nowNs;
        windowStartCpuNs = cpuNs;
        hasLagged = false;
        pausedWindowCount = Math.max(0, pausedWindowCount - 1);
        overloadedWindowCount = utilization >= MIN_UTILIZATION_TO_DROP ? overloadedWindowCount + 1 : 0;
        if (overloadedWindowCount >= OVERLOADED_WINDOWS_TO_DROP) {
            return Decision.DROP;
        }
        return hasSpareCpu && pausedWindowCount == 0 ? Decision.ADD : Decision.KEEP;
    }

    /** Returns whether the last window left room for loading a zone that may turn out not to be needed. */
    boolean hasSpareCpu() {
        return hasSpareCpu;
    }

    /** Returns whether one more standby zone may load while all zones take {@code usedBytes}. */
    boolean hasRoom(long usedBytes) {
        return usedBytes < maxUsedBytes;
    }

    void onZoneDropped() {
        pausedWindowCount = PAUSED_WINDOWS_AFTER_DROP;
    }
}

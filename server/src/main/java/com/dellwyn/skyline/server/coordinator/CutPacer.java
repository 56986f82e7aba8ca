package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.engine.assembly.EpochFrontier;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CutChanges;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import com.dellwyn.skyline.server.runtime.EpochClock;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a zone assembles a cut: as soon as the last partition has closed an epoch. Much of a tick's cost is fixed, so a
 * zone whose ticks fill most of their time takes every second or fourth epoch, and one that needs several cores every
 * fourth or eighth. Thread-safe.
 */
final class CutPacer {
    private static final double MAX_UTILIZATION = 0.5;

    /** Below half of the maximum, since halving the stride at most doubles the utilization. */
    private static final double MIN_UTILIZATION = 0.22;

    /** The weight of one tick in the mean duration. */
    private static final double SMOOTHING_FACTOR = 1.0 / 16;

    private static final int MAX_STRIDE = 2;

    /** The longest stride of a dense zone, whose tick visits most dense trucks however few epochs it covers. */
    private static final int MAX_DENSE_STRIDE = 4;

    // Threads keep the ticks of a hot zone short, but each evaluates most of its trucks. See journal/parallel-ticks.md.
    private static final double MAX_CORES_BELOW_STRIDE_4 = 2;
    private static final double MAX_CORES_BELOW_STRIDE_8 = 5;

    /**
     * A zone returns to the shorter stride once it uses less than this share of the cores that raised the stride. The
     * shorter one costs about 1.5 times as much.
     */
    private static final double RETURN_CORES_SHARE = 0.6;

    /** A longer time between two cuts was a pause of this node, which says nothing about a partition. */
    private static final int MAX_COUNTED_TICKS = 4;

    private final NodeRuntime runtime;
    private final EpochFrontier frontier;
    private long lastCutMs;
    private double meanTickNs;
    private int stride = 1;
    private int minStride = 1;
    private boolean isRefetching;

    CutPacer(int partitionCount, NodeRuntime runtime) {
        this.runtime = runtime;
        lastCutMs = runtime.getMonotonicMs();
        frontier = new EpochFrontier(partitionCount);
    }

    synchronized int getStride() {
        return stride;
    }

    /** Lets {@code assembler} take the next cut. For the zone's thread only. */
    @Nullable
    CutChanges assembleCut(ZoneAssembler assembler) {
        long nowMs = runtime.getMonotonicMs();
        long periodMs = runtime.getTickSchedule().getEpochTick().period().toMillis();
        assembler.recordElapsedTime(Math.min(nowMs - lastCutMs, MAX_COUNTED_TICKS * periodMs));
        lastCutMs = nowMs;
        assembler.setEpochStride(getStride());
        CutChanges changes = assembler.assembleCut();
        synchronized (this) {
            frontier.raiseEpoch(assembler.getEpoch());
            isRefetching = assembler.isRefetching();
        }
        return changes;
    }

    /** Returns whether {@code batch} completes the input of a cut, or may end a refetch. */
    synchronized boolean recordBatch(CandidateBatch batch) {
        if (batch.closesEpoch()) {
            frontier.closeEpoch(batch.stream().partition(), batch.epoch());
        }
        return (batch.closesEpoch() && frontier.advanceEpoch(stride)) || (isRefetching && batch.generation() > 0);
    }

    /** {@code durationNs} is from the request of a tick until its end, so it also grows when the node lacks CPU time. */
    synchronized void recordTick(long durationNs, ZoneLoad load) {
        meanTickNs += SMOOTHING_FACTOR * (durationNs - meanTickNs);
        double utilization = meanTickNs / (double) (stride * EpochClock.EPOCH_DURATION.toNanos());
        if (utilization > MAX_UTILIZATION) {
            stride *= 2;
        } else if (utilization < MIN_UTILIZATION) {
            stride /= 2;
        }
        minStride = exceedsCores(load, MAX_CORES_BELOW_STRIDE_8, 8)
                ? 8
                : exceedsCores(load, MAX_CORES_BELOW_STRIDE_4, 4) ? 4 : 1;
        stride = Math.max(minStride, Math.min(stride, load.getDense() ? MAX_DENSE_STRIDE : MAX_STRIDE));
    }

    private boolean exceedsCores(ZoneLoad load, double maxCores, int raisedStride) {
        return load.getUsedCores() > (minStride >= raisedStride ? RETURN_CORES_SHARE : 1) * maxCores;
    }
}

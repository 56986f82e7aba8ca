package com.dellwyn.skyline.server.backlog;

import com.dellwyn.skyline.server.proto.CpuState;
import com.dellwyn.skyline.server.runtime.CpuTimes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Derives a node's {@link CpuState} from periodic samples. Not thread-safe. */
final class CpuMonitor {
    private static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A state outlasts the idle time between two long ticks. */
    private static final long STATE_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private static final double MIN_BUSY_SHARE = 0.75;

    /** Under a CPU quota, the machine has idle time that the process may not use. */
    private static final double MIN_THROTTLED_SHARE = 0.9;

    private static final double MIN_STALLED_SHARE = 0.25;
    private static final double MAX_CONTENDED_IDLE_SHARE = 0.15;

    private record Sample(long timeNs, CpuTimes times, long stalledNs) {}

    private final int coreCount;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long stalledNs;
    private CpuState state = CpuState.CPU_FREE;
    private long stateEndNs;

    CpuMonitor(int coreCount) {
        this.coreCount = coreCount;
    }

    CpuState getState() {
        return state;
    }

    /** Records that a timer of the highest priority ran {@code durationNs} after its due time. */
    void addStall(long durationNs) {
        stalledNs += Math.max(0, durationNs);
    }

    void addSample(CpuTimes times, long nowNs) {
        Sample first = samples.peekFirst();
        while (!samples.isEmpty() && nowNs - samples.getFirst().timeNs() >= WINDOW_NS) {
            first = samples.removeFirst();
        }
        Sample last = new Sample(nowNs, times, stalledNs);
        samples.add(last);
        if (first == null || nowNs - first.timeNs() < WINDOW_NS) {
            return;
        }
        samples.addFirst(first);
        CpuState measured = classifyInterval(first, last);
        if (measured.getNumber() >= state.getNumber() || nowNs - stateEndNs >= 0) {
            state = measured;
            stateEndNs = nowNs + STATE_DURATION_NS;
        }
    }

    /** Must be called when the samples stop. */
    void reset() {
        samples.clear();
        state = CpuState.CPU_FREE;
    }

    private CpuState classifyInterval(Sample first, Sample last) {
        long durationNs = last.timeNs() - first.timeNs();
        double ownShare = (double) (last.times().processNs() - first.times().processNs()) / coreCount / durationNs;
        long idleTicks = last.times().idleTicks() - first.times().idleTicks();
        long totalTicks = last.times().totalTicks() - first.times().totalTicks();
        boolean isContended = idleTicks < MAX_CONTENDED_IDLE_SHARE * totalTicks;
        if (ownShare >= (isContended ? MIN_BUSY_SHARE : MIN_THROTTLED_SHARE)) {
            return CpuState.CPU_BUSY;
        }
        if (last.stalledNs() - first.stalledNs() >= MIN_STALLED_SHARE * durationNs) {
            return CpuState.CPU_STALLED;
        }
        return isContended ? CpuState.CPU_CONTENDED : CpuState.CPU_FREE;
    }
}

package com.dellwyn.skyline.server.coordinator.log;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.util.concurrent.TimeUnit;

/** Limits the rate at which all zones of a node together send checkpoints. Thread-safe. */
public final class CheckpointPacer {
    /** About 70 MB/s, so the zones of a fully loaded node are copied in 5 s. */
    private static final long NS_PER_TRUCK = 3_000;

    /** Zones tick together, so the allowance of one tick period accumulates. */
    private static final long MAX_BURST_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final NodeRuntime runtime;

    /** The time from which another part may be sent. */
    private long nextPartNs;

    public CheckpointPacer(NodeRuntime runtime) {
        this.runtime = runtime;
        nextPartNs = runtime.getMonotonicNs();
    }

    synchronized boolean tryAcquire(int truckCount) {
        long nowNs = runtime.getMonotonicNs();
        long idleNs = nowNs - nextPartNs;
        if (idleNs < 0) {
            return false;
        }
        nextPartNs = nowNs - Math.min(idleNs, MAX_BURST_NS) + truckCount * NS_PER_TRUCK;
        return true;
    }
}

package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays the closing of an epoch while the batches of its last tick wait for clock samples. They would otherwise miss the epoch by
 * one round trip, and reach the answers a whole tick later. See journal/timers-in-series.md. For the proposals' thread only.
 */
final class DeferredClosing {
    /** Beyond this share of the time between two proposals, the delay costs more than it saves. */
    private static final double TIMEOUT_SHARE = 0.8;

    /** After this many timeouts in a row the peers count as distant, and closings are not delayed for {@link #BACKOFF_NS}. */
    private static final int MAX_TIMEOUT_COUNT = 3;

    private static final long BACKOFF_NS = TimeUnit.SECONDS.toNanos(3);

    private final ScheduledExecutorService executor;
    private final NodeRuntime runtime;
    private @Nullable Runnable pendingClosing;
    private int timeoutCount;
    private long backoffEndNs;

    DeferredClosing(ScheduledExecutorService executor, NodeRuntime runtime) {
        this.executor = executor;
        this.runtime = runtime;
        backoffEndNs = runtime.getMonotonicNs();
    }

    /** Runs {@code closing} after the previous one, and at the latest at the next {@link #onBatchesProposed} or the timeout. */
    void submitClosing(Runnable closing, boolean hasWaitingBatches) {
        runPendingClosing();
        if (!hasWaitingBatches || runtime.getMonotonicNs() - backoffEndNs < 0) {
            closing.run();
            return;
        }
        pendingClosing = closing;
        long periodNs = runtime.getTickSchedule().proposal().period().toNanos();
        TaskGuard.scheduleTask(executor, (long) (TIMEOUT_SHARE * periodNs), () -> onTimeout(closing));
    }

    /** Must be called when no batch waits any more. */
    void onBatchesProposed() {
        if (pendingClosing != null) {
            timeoutCount = 0;
            runPendingClosing();
        }
    }

    private void onTimeout(Runnable closing) {
        if (closing.equals(pendingClosing)) {
            if (++timeoutCount == MAX_TIMEOUT_COUNT) {
                timeoutCount = 0;
                backoffEndNs = runtime.getMonotonicNs() + BACKOFF_NS;
            }
            runPendingClosing();
        }
    }

    private void runPendingClosing() {
        Runnable closing = pendingClosing;
        pendingClosing = null;
        if (closing != null) {
            closing.run();
        }
    }
}

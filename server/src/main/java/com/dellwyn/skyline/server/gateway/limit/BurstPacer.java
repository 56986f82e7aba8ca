package com.dellwyn.skyline.server.gateway.limit;

import com.dellwyn.skyline.server.backlog.ClusterBacklog;
import com.dellwyn.skyline.server.gateway.watch.CutAges;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Drives a {@link BurstWindow} and a {@link CapacityShare} with the ages of the gateway's cuts and the nodes' backlogs. Thread-safe. */
final class BurstPacer {
    /** The pacing age at which the slowest zone is late enough for control to report a lag. */
    private static final long LAGGING_AGE_NS = TimeUnit.MILLISECONDS.toNanos(600);

    /** Control reports a lag for up to this long after its end. */
    private static final long LAG_REPORT_DELAY_NS = TimeUnit.SECONDS.toNanos(3);

    /** The age of a cut without a backlog: a seal, a zone's tick and their messages. */
    private static final long PIPELINE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(150);

    /** A backlog may have grown by this much since its report. A window that underestimates it grows past the capacity. */
    private static final long REPORT_AGE_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final BurstWindow window;
    private final CapacityShare capacityShare = new CapacityShare();
    private final Supplier<Optional<CutAges>> cutAges;
    private final Supplier<Optional<ClusterBacklog>> backlogs;
    private final BooleanSupplier hasPartitionLimit;
    private final ScheduledExecutorService timer;
    private final LongSupplier nanoClock;
    private boolean isPollScheduled;
    private long lastLagNs;

    /** {@code baseCapacity} is in updates. */
    BurstPacer(
            double baseCapacity,
            Supplier<Optional<CutAges>> cutAges,
            Supplier<Optional<ClusterBacklog>> backlogs,
            BooleanSupplier hasPartitionLimit,
            ScheduledExecutorService timer,
            LongSupplier nanoClock) {
        window = new BurstWindow(baseCapacity, nanoClock.getAsLong());
        this.cutAges = cutAges;
        this.backlogs = backlogs;
        this.hasPartitionLimit = hasPartitionLimit;
        lastLagNs = nanoClock.getAsLong() - LAG_REPORT_DELAY_NS;
        this.timer = timer;
        this.nanoClock = nanoClock;
    }

    /** See {@link BurstWindow#addRequest}. The result completes under this object's lock, so its dependents must not block. */
    synchronized CompletableFuture<Boolean> addRequest(Object client, int updateCount) {
        startPolling();
        return window.addRequest(client, updateCount, nanoClock.getAsLong());
    }

    /** See {@link BurstWindow#addUnpacedRequest}. */
    synchronized void addUnpacedRequest(int updateCount) {
        startPolling();
        window.addUnpacedRequest(updateCount);
    }

    synchronized void endRequest(int updateCount) {
        window.endRequest(updateCount, nanoClock.getAsLong());
    }

    synchronized double getCapacityShare() {
        return capacityShare.getShare();
    }

    /** Returns whether a lag that control reports now has made the window or a partition's limit react. */
    synchronized boolean hasSeenLag() {
        return nanoClock.getAsLong() - lastLagNs < LAG_REPORT_DELAY_NS;
    }

    /** Must be called once per {@link WriterThrottle#TICK}, with the argument of {@link CapacityShare#onTick}. {@code windowFactor} multiplies the window's minimum. */
    synchronized void onTick(boolean isLagConfirmed, int windowFactor) {
        CutAges ages = cutAges.get().orElse(new CutAges(0, 0));
        if (hasPartitionLimit.getAsBoolean() || measurePacingAgeNs().orElse(0) >= LAGGING_AGE_NS) {
            lastLagNs = nanoClock.getAsLong();
        }
        capacityShare.onTick(ages.medianNs(), isLagConfirmed);
        window.setCapacityShare(windowFactor * capacityShare.getShare());
    }

    private void startPolling() {
        if (!isPollScheduled) {
            pollWindow();
            schedulePoll();
        }
    }

    private void pollWindow() {
        window.onPoll(measurePacingAgeNs(), nanoClock.getAsLong());
    }

    /**
     * The backlogs stand for the cuts that other gateways hold. A slow zone whose own updates are limited does not delay the
     * others. Returns empty if no gateway has a query.
     */
    private OptionalLong measurePacingAgeNs() {
        boolean isSlowZoneLimited = hasPartitionLimit.getAsBoolean();
        return LongStream.concat(
                        cutAges.get().stream().mapToLong(ages -> isSlowZoneLimited ? ages.medianNs() : ages.pacingNs()),
                        backlogs.get().stream().mapToLong(BurstPacer::estimateCutAgeNs))
                .max();
    }

    private static long estimateCutAgeNs(ClusterBacklog backlog) {
        return PIPELINE_DELAY_NS + (backlog.commonAgeNs() == 0 ? 0 : backlog.commonAgeNs() + REPORT_AGE_NS);
    }

    private void schedulePoll() {
        isPollScheduled = true;
        TaskGuard.scheduleTask(timer, BurstWindow.POLL_INTERVAL.toNanos(), this::onPoll);
    }

    private synchronized void onPoll() {
        isPollScheduled = false;
        pollWindow();
        if (!window.isIdle()) {
            schedulePoll();
        }
    }
}

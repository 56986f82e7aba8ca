package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.partition.Fleet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a cut is stale. Thread-safe.
 *
 * <p>A probe's result covers every update acknowledged before the probe was sent. So a cut is fresh if each of its
 * components covers the result of some probe sent within the last {@link #VALIDITY_NANOS}. Only send times count, and
 * the clock is read for each decision: neither a delayed response nor a process pause can make an old cut fresh.
 */
final class FreshnessMonitor {
    static final long PROBE_INTERVAL_MS = 250;

    /** The promised 2 s, less a margin for the time between a decision and the transmission. */
    static final long VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(1_850);

    record Probe(long sentNanos, Cut confirmed) {}

    /** The lowest fresh cut until {@code expiryNanos}, or null if some partition has no valid probe. */
    private record Requirement(@Nullable Cut minimum, long expiryNanos) {}

    private final Supplier<CompletableFuture<long[]>> prober;
    private final LongSupplier nanoClock;
    private final long startNanos;
    /** The valid probes, oldest first. */
    private final List<Probe> probes = new ArrayList<>();

    private volatile Requirement requirement;
    private volatile @Nullable Probe latestProbe;

    /** {@code prober} has the contract of {@link Fleet#confirmSequences}. */
    FreshnessMonitor(Supplier<CompletableFuture<long[]>> prober, LongSupplier nanoClock) {
        this.prober = prober;
        this.nanoClock = nanoClock;
        this.startNanos = nanoClock.getAsLong();
        this.requirement = new Requirement(null, startNanos);
    }

    /** Sends a probe, and completes with its result. */
    CompletableFuture<Cut> confirmCut() {
        return prober.get().thenApply(sequences -> new Cut(sequences.clone()));
    }

    /** Sends a probe whose result this monitor keeps. A failed probe confirms nothing. */
    void sendProbe() {
        long sentNanos = nanoClock.getAsLong();
        var _ = confirmCut().thenAccept(confirmed -> addProbe(new Probe(sentNanos, confirmed)));
    }

    boolean isStale(Cut cut) {
        Cut minimum = findMinimumFreshCut();
        return minimum == null || !cut.covers(minimum);
    }

    boolean isEveryPartitionConfirmed() {
        return findMinimumFreshCut() != null;
    }

    /** Returns whether a cut that is stale now can be expected to turn fresh as soon as it advances. */
    boolean isFreshCutExpected() {
        return isEveryPartitionConfirmed() || nanoClock.getAsLong() - startNanos < VALIDITY_NANOS;
    }

    @Nullable
    Probe getLatestProbe() {
        return latestProbe;
    }

    /** Returns an upper bound on the age of {@code cut}, capped at {@link #VALIDITY_NANOS}. */
    synchronized long computeAgeNanos(Cut cut) {
        for (Probe probe : probes.reversed()) {
            if (probe.confirmed().isFullyConfirmed() && cut.covers(probe.confirmed())) {
                return Math.min(VALIDITY_NANOS, nanoClock.getAsLong() - probe.sentNanos());
            }
        }
        return VALIDITY_NANOS;
    }

    private @Nullable Cut findMinimumFreshCut() {
        Requirement current = requirement;
        return (nanoClock.getAsLong() - current.expiryNanos() < 0 ? current : updateRequirement()).minimum();
    }

    private synchronized void addProbe(Probe probe) {
        probes.add(probe);
        probes.sort(Comparator.comparingLong(other -> other.sentNanos() - startNanos));
        latestProbe = probes.getLast();
        updateRequirement();
    }

    private synchronized Requirement updateRequirement() {
        long nowNanos = nanoClock.getAsLong();
        probes.removeIf(probe -> nowNanos - probe.sentNanos() >= VALIDITY_NANOS);
        Requirement updated = new Requirement(null, nowNanos + VALIDITY_NANOS);
        if (!probes.isEmpty()) {
            Probe oldest = probes.getFirst();
            Cut minimum = Cut.create(oldest.confirmed().getPartitionCount(), this::findOldestConfirmedSequence);
            updated = new Requirement(minimum.isFullyConfirmed() ? minimum : null, oldest.sentNanos() + VALIDITY_NANOS);
        }
        requirement = updated;
        return updated;
    }

    private long findOldestConfirmedSequence(int partition) {
        for (Probe probe : probes) {
            if (probe.confirmed().getSequence(partition) != Cut.UNCONFIRMED) {
                return probe.confirmed().getSequence(partition);
            }
        }
        return Cut.UNCONFIRMED;
    }
}

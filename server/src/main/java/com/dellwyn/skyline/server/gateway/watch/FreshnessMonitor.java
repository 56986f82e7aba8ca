package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.server.router.Confirmation;
import com.dellwyn.skyline.server.router.Fleet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a cut is stale. Thread-safe.
 *
 * <p>A probe's result covers every update acknowledged before the probe was sent. So a cut is fresh if each of its
 * components covers the result of some probe sent within the last {@link #VALIDITY_NANOS}. Only send times count, and
 * the clock is read for each decision: neither a delayed response nor a process pause can make an old cut fresh.
 * The monotonic clock can stop while the machine is suspended, so that time is added to the age of the probes.
 *
 * <p>A gateway without queries needs probes only for its readiness. It sends them at an interval that grows with the
 * cluster, so that a leader gets no more from idle gateways in a large cluster than in a small one.
 */
final class FreshnessMonitor {

    /** The promised 2 s, less a margin for the time between a decision and the transmission. */
    static final long VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(1_850);

    /** With long ticks, the longest time without a probe or a confirmation by updates. */
    private static final long MAX_PROBE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(560);

    static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A multiple of the probe interval, less a margin for the timer. */
    private static final long MIN_IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    private static final long MAX_IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(40);
    private static final int SMALL_CLUSTER_NODE_COUNT = 8;
    private static final long IDLE_INTERVAL_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(200);

    /** Limits the repetitions of an idle gateway's failed probe, which would otherwise add to an overload. */
    private static final long IDLE_RETRY_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(20);

    /** Up to that limit, the delay of a repetition is this long, or a twentieth of the time for which probes have failed. */
    private static final long FIRST_IDLE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    private static final int IDLE_BACKOFF_DIVISOR = 20;

    record Probe(long sentNanos, Cut confirmed) {}

    /** The lowest fresh cut until {@code expiryNanos}, or null if some partition has no valid probe. */
    private record Requirement(@Nullable Cut minimum, long expiryNanos, long suspendedNanos) {}

    private final Supplier<CompletableFuture<long[]>> prober;
    private final LongSupplier nanoClock;
    private final LongSupplier suspensionClock;
    private final long startNanos;

    /** When the last suspension was noticed. */
    private long wakeNanos;

    /** The valid probes, oldest first. */
    private final List<Probe> probes = new ArrayList<>();

    private volatile Predicate<long[]> cutOffCheck = _ -> false;
    private volatile long lastUseNanos;

    /** When probes at the full rate began. */
    private volatile long activationNanos;

    /** Until when the latest probe of an idle gateway shows that all partitions are reachable. */
    private volatile long idleValidityEndNanos;

    private volatile long lastConfirmedNanos;
    private volatile long lastSentNanos;
    private volatile Requirement requirement;
    private volatile @Nullable Probe latestProbe;

    /** {@code prober} has the contract of {@link Fleet#confirmSequences}, and {@code suspensionClock} that of {@link SuspensionDetector#getSuspendedNanos}. */
    FreshnessMonitor(Supplier<CompletableFuture<long[]>> prober, LongSupplier nanoClock, LongSupplier suspensionClock) {
        this.suspensionClock = suspensionClock;
        this.prober = prober;
        this.nanoClock = nanoClock;
        this.startNanos = nanoClock.getAsLong();
        lastUseNanos = startNanos;
        activationNanos = startNanos;
        idleValidityEndNanos = startNanos;
        wakeNanos = startNanos;
        lastConfirmedNanos = startNanos;
        this.requirement = new Requirement(null, startNanos, suspensionClock.getAsLong());
    }

    /**
     * {@code check} has the contract of {@link Fleet#isCutOff}. A gateway that is cut off drops its probes instead of waiting for
     * their expiry, so its frames turn stale and its clients leave almost a second sooner.
     */
    void setCutOffCheck(Predicate<long[]> check) {
        cutOffCheck = check;
    }

    /** Sends a probe, and completes with its result. It counts as a use. */
    CompletableFuture<Cut> confirmCut() {
        return recordUse() ? startRecordedProbe() : startProbe();
    }

    /** Must be called for each new query, which may need the first probe after an idle period. */
    void onQueryAdded() {
        if (recordUse()) {
            sendProbe();
        }
    }

    /** Sends a probe whose result this monitor keeps. A failed probe confirms nothing. */
    void sendProbe() {
        var _ = startRecordedProbe();
    }

    /**
     * Replaces {@link #sendProbeIfDue} where probes are costly. It keeps {@code confirmation} like the result of a probe,
     * and sends none while either is recent.
     */
    void sendProbeUnlessConfirmed(Optional<Confirmation> confirmation, boolean hasQueries, int nodeCount) {
        long nowNanos = nanoClock.getAsLong();
        confirmation
                .filter(latest ->
                        latest.timeNanos() - lastSentNanos > 0 && nowNanos - latest.timeNanos() < MAX_PROBE_GAP_NANOS)
                .ifPresent(latest -> {
                    lastSentNanos = latest.timeNanos();
                    addProbe(new Probe(latest.timeNanos(), new Cut(latest.sequences())));
                });
        if (nowNanos - lastSentNanos >= MAX_PROBE_GAP_NANOS) {
            sendProbeIfDue(hasQueries, nodeCount);
        } else if (hasQueries) {
            var _ = recordUse();
        }
    }

    /** Must be called at every probe tick. */
    void sendProbeIfDue(boolean hasQueries, int nodeCount) {
        if (hasQueries) {
            var _ = recordUse();
        }
        long nowNanos = nanoClock.getAsLong();
        long idleIntervalNanos = Math.clamp(
                (nodeCount - SMALL_CLUSTER_NODE_COUNT) * IDLE_INTERVAL_NANOS_PER_NODE,
                MIN_IDLE_INTERVAL_NANOS,
                MAX_IDLE_INTERVAL_NANOS);
        Probe latest = latestProbe;
        boolean isConfirmed = latest != null
                && latest.sentNanos() == lastSentNanos
                && latest.confirmed().isFullyConfirmed();
        lastConfirmedNanos = isConfirmed ? nowNanos : lastConfirmedNanos;
        long retryNanos = Math.min(
                nodeCount * IDLE_RETRY_NANOS_PER_NODE,
                Math.max(FIRST_IDLE_RETRY_NANOS, (nowNanos - lastConfirmedNanos) / IDLE_BACKOFF_DIVISOR));
        if (nowNanos - lastUseNanos < IDLE_DELAY_NANOS
                || nowNanos - lastSentNanos >= (isConfirmed ? idleIntervalNanos : retryNanos)) {
            sendProbe();
        } else if (isConfirmed) {
            idleValidityEndNanos = nowNanos + VALIDITY_NANOS;
        }
    }

    /** Returns whether recent probes reached every partition. For an idle gateway, recent means its last interval. */
    boolean isEveryPartitionReachable() {
        return isEveryPartitionConfirmed() || nanoClock.getAsLong() - idleValidityEndNanos < 0;
    }

    /** Returns whether each partition has answered a probe that was sent within the last {@code maxAgeNanos}. */
    boolean isEveryPartitionConfirmedWithin(long maxAgeNanos) {
        Cut confirmed = uniteProbes(maxAgeNanos);
        return confirmed != null && confirmed.isFullyConfirmed();
    }

    /** Returns those of {@code partitionCount} partitions that have answered no valid probe. */
    List<Integer> listUnconfirmedPartitions(int partitionCount) {
        Cut confirmed = uniteProbes(VALIDITY_NANOS);
        return IntStream.range(0, partitionCount)
                .filter(partition -> confirmed == null || confirmed.getSequence(partition) == Cut.UNCONFIRMED)
                .boxed()
                .toList();
    }

    boolean isStale(Cut cut) {
        Cut minimum = findMinimumFreshCut();
        return minimum == null || !cut.coversProbe(minimum);
    }

    /** Returns whether {@code cut} may lack an update from before the call whose {@link #confirmCut} gave {@code confirmed}. */
    boolean isStaleForCall(Cut cut, Cut confirmed) {
        return !confirmed.isFullyConfirmed() || !cut.coversProbe(confirmed) || isStale(cut);
    }

    boolean isEveryPartitionConfirmed() {
        return findMinimumFreshCut() != null;
    }

    /** Returns whether a cut that is stale now can be expected to turn fresh as soon as it advances. */
    boolean isFreshCutExpected() {
        return isEveryPartitionConfirmed() || nanoClock.getAsLong() - activationNanos < VALIDITY_NANOS;
    }

    @Nullable
    Probe getLatestProbe() {
        return latestProbe;
    }

    /** Returns an upper bound on the age of {@code cut}, capped at {@link #VALIDITY_NANOS}. */
    synchronized long computeAgeNanos(Cut cut) {
        for (Probe probe : probes.reversed()) {
            if (probe.confirmed().isFullyConfirmed() && cut.coversProbe(probe.confirmed())) {
                return Math.min(VALIDITY_NANOS, nanoClock.getAsLong() - probe.sentNanos());
            }
        }
        return VALIDITY_NANOS;
    }

    private synchronized @Nullable Cut uniteProbes(long maxAgeNanos) {
        long nowNanos = nanoClock.getAsLong();
        return probes.stream()
                .filter(probe -> nowNanos - probe.sentNanos() < maxAgeNanos)
                .map(Probe::confirmed)
                .reduce(Cut::uniteWith)
                .orElse(null);
    }

    /** Returns whether the gateway was idle. */
    private boolean recordUse() {
        long nowNanos = nanoClock.getAsLong();
        boolean wasIdle = nowNanos - lastUseNanos >= IDLE_DELAY_NANOS;
        if (wasIdle && isEveryPartitionReachable()) {
            activationNanos = nowNanos;
        }
        lastUseNanos = nowNanos;
        return wasIdle;
    }

    private CompletableFuture<Cut> startProbe() {
        return prober.get().thenApply(sequences -> {
            if (cutOffCheck.test(sequences)) {
                dropProbes();
            }
            return new Cut(sequences.clone());
        });
    }

    private synchronized void dropProbes() {
        probes.clear();
        idleValidityEndNanos = nanoClock.getAsLong();
        updateRequirement();
    }

    private CompletableFuture<Cut> startRecordedProbe() {
        long sentNanos = nanoClock.getAsLong();
        lastSentNanos = sentNanos;
        return startProbe().thenApply(confirmed -> {
            addProbe(new Probe(sentNanos, confirmed));
            return confirmed;
        });
    }

    private @Nullable Cut findMinimumFreshCut() {
        Requirement current = requirement;
        boolean isValid = nanoClock.getAsLong() - current.expiryNanos() < 0
                && current.suspendedNanos() == suspensionClock.getAsLong();
        return (isValid ? current : updateRequirement()).minimum();
    }

    private synchronized void addProbe(Probe probe) {
        if (probe.sentNanos() - wakeNanos < 0) {
            // The clock does not show how long it was in flight.
            return;
        }
        probes.add(probe);
        probes.sort(Comparator.comparingLong(other -> other.sentNanos() - startNanos));
        latestProbe = probes.getLast();
        updateRequirement();
    }

    private synchronized Requirement updateRequirement() {
        long suspendedNanos = suspensionClock.getAsLong();
        long nowNanos = nanoClock.getAsLong();
        if (suspendedNanos != requirement.suspendedNanos()) {
            long addedAgeNanos = Math.min(suspendedNanos - requirement.suspendedNanos(), VALIDITY_NANOS);
            probes.replaceAll(probe -> new Probe(probe.sentNanos() - addedAgeNanos, probe.confirmed()));
            wakeNanos = nowNanos;
        }
        probes.removeIf(probe -> nowNanos - probe.sentNanos() >= VALIDITY_NANOS);
        Requirement updated = new Requirement(null, nowNanos + VALIDITY_NANOS, suspendedNanos);
        if (!probes.isEmpty()) {
            Probe oldest = probes.getFirst();
            Cut minimum = Cut.create(oldest.confirmed().getPartitionCount(), this::findOldestConfirmedSequence);
            updated = new Requirement(
                    minimum.isFullyConfirmed() ? minimum : null, oldest.sentNanos() + VALIDITY_NANOS, suspendedNanos);
        }
        requirement = updated;
        return updated;
    }

    private long findOldestConfirmedSequence(int partition) {
        for (Probe probe : probes) {
            if (partition < probe.confirmed().getPartitionCount()
                    && probe.confirmed().getSequence(partition) != Cut.UNCONFIRMED) {
                return probe.confirmed().getSequence(partition);
            }
        }
        return Cut.UNCONFIRMED;
    }
}

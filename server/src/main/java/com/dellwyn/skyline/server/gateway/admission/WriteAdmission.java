package com.dellwyn.skyline.server.gateway.admission;

import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.backlog.ClusterBacklog;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import io.grpc.Status;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays the requests for overloaded partitions while the {@link WriteWindow} holds more than answers can include in time.
 * Without an overload, only the {@link BurstLimit} applies. Thread-safe. See journal/write-admission.md.
 *
 * <p>Writers whose rate has risen wait at a shorter delay than steady ones. All gateways see the same backlogs, so the
 * writers that cause an overload wait first, whichever gateways the others use.
 */
final class WriteAdmission {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
    private static final Duration SURGE_TARGET = Duration.ofMillis(900);
    private static final Duration STEADY_TARGET = Duration.ofMillis(1_250);

    // At the start of an overload, the estimated rate is still that of the time before.
    private static final Duration ONSET_DURATION = Duration.ofSeconds(2);
    private static final double ONSET_TARGET_SHARE = 0.85;

    /** Below half of the clients' attempt timeout. */
    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(2);

    /**
     * The timeout, while requests are being refused, of updates whose response also acknowledges those for other partitions.
     * A client has a limited number of updates in flight, so a long wait would slow those too.
     */
    private static final Duration MIXED_QUEUE_TIMEOUT = Duration.ofMillis(100);

    private static final Duration REFUSAL_PERIOD = Duration.ofSeconds(3);

    /** One core applies about this many updates in a second. */
    private static final int MIN_BURST_UPDATES_PER_CORE = 5_000;

    private static final Duration WRITER_RETENTION = Duration.ofSeconds(60);
    private static final int MAX_WRITER_COUNT = 50_000;

    // Queued requests start at a multiple of the estimated rate, which is higher while the delay is short. All at once
    // would leave the engines idle between two ticks.
    private static final double MIN_PACING_FACTOR = 1.25;
    private static final double MAX_PACING_FACTOR = 1.5;

    private static final Status REFUSAL = Status.RESOURCE_EXHAUSTED.withDescription(
            "this client's updates arrive faster than answers can include them; retry later");

    enum RequestKind {
        /** It has no update for an overloaded partition. */
        UNLIMITED,
        LIMITED,
        /** It is the limited part of a request that has many updates for other partitions. */
        MIXED
    }

    /** One request. */
    final class Permit {
        /** Completes under the admission's lock, so its dependents must not block. It fails if the request is refused. */
        final CompletableFuture<Void> start = new CompletableFuture<>();

        private final WriterRate writer;
        private final int changeCount;
        private final int limitedCount;
        private final long deadlineNs;

        private Permit(WriterRate writer, int changeCount, boolean isLimited, long deadlineNs) {
            this.writer = writer;
            this.changeCount = changeCount;
            limitedCount = isLimited ? changeCount : 0;
            this.deadlineNs = deadlineNs;
        }

        /** Must be called once after {@link #start} has completed. {@code response} is null if the request failed. */
        void end(@Nullable UpdateResponse response) {
            if (!start.isCompletedExceptionally()) {
                endRequest(this, response == null ? List.of() : response.getResultsList());
            }
        }
    }

    private record WriterClass(long targetNs, FairQueue<Permit> queue) {
        WriterClass(Duration target) {
            this(target.toNanos(), new FairQueue<>(permit -> permit.limitedCount));
        }
    }

    private final WriteWindow window;
    private final BurstLimit burstLimit;
    private final WriterClass steadyWriters = new WriterClass(STEADY_TARGET);
    private final WriterClass surgingWriters = new WriterClass(SURGE_TARGET);

    /** The least recently used first. */
    private final SequencedMap<Object, WriterRate> rates = new LinkedHashMap<>(16, 0.75f, true);

    private final Supplier<ClusterBacklog> backlogs;
    private final ScheduledExecutorService timer;
    private final LongSupplier nanoClock;
    private ClusterBacklog backlog = ClusterBacklog.NONE;
    private long overloadStartNs;
    private long refusalPeriodEndNs;
    private long lastPollNs;
    private long lastChangeNs;
    private double pacingAllowance;
    private boolean isPollScheduled;

    WriteAdmission(
            Supplier<ClusterBacklog> backlogs, ScheduledExecutorService timer, LongSupplier nanoClock, int coreCount) {
        this.backlogs = backlogs;
        this.timer = timer;
        this.nanoClock = nanoClock;
        lastPollNs = nanoClock.getAsLong();
        refusalPeriodEndNs = lastPollNs;
        window = new WriteWindow(lastPollNs);
        burstLimit = new BurstLimit((long) MIN_BURST_UPDATES_PER_CORE * coreCount, lastPollNs);
    }

    synchronized Set<Integer> getOverloadedPartitions() {
        pollIfDue(nanoClock.getAsLong());
        return backlog.overloadedPartitions();
    }

    synchronized Permit addRequest(Object client, int updateCount, RequestKind kind) {
        long nowNs = nanoClock.getAsLong();
        pollIfDue(nowNs);
        WriterRate writer = getRate(client, nowNs);
        writer.addRequest(updateCount, isOverloaded(), nowNs);
        WriterClass writers = writer.isSurging(window.getRate()) ? surgingWriters : steadyWriters;
        boolean mustWait = !writers.queue().isEmpty() || !hasCapacity(writers);
        Duration timeout =
                kind == RequestKind.MIXED && nowNs - refusalPeriodEndNs < 0 ? MIXED_QUEUE_TIMEOUT : QUEUE_TIMEOUT;
        Permit permit = new Permit(
                writer,
                writer.estimateChangeCount(updateCount),
                isOverloaded() ? kind != RequestKind.UNLIMITED : mustWait,
                nowNs + timeout.toNanos());
        if (permit.limitedCount == 0 || !mustWait) {
            startRequest(permit);
        } else {
            writers.queue().addElement(client, permit);
            schedulePoll();
        }
        return permit;
    }

    /** Does not poll, which would subscribe a gateway without updates to the backlogs of all nodes. */
    synchronized int countLimitedPartitions() {
        return nanoClock.getAsLong() - lastPollNs < QUEUE_TIMEOUT.toNanos()
                ? backlog.overloadedPartitions().size()
                : 0;
    }

    synchronized int countWaitingWriters() {
        return steadyWriters.queue().countClients() + surgingWriters.queue().countClients();
    }

    private boolean isOverloaded() {
        return !backlog.overloadedPartitions().isEmpty();
    }

    private WriterRate getRate(Object client, long nowNs) {
        while (rates.size() >= MAX_WRITER_COUNT
                || (!rates.isEmpty()
                        && nowNs - rates.firstEntry().getValue().getLastUpdateNs() > WRITER_RETENTION.toNanos())) {
            rates.pollFirstEntry();
        }
        return rates.computeIfAbsent(client, _ -> new WriterRate(nowNs));
    }

    private boolean hasCapacity(WriterClass writers) {
        if (isOverloaded()) {
            boolean isOnset = lastPollNs - overloadStartNs < ONSET_DURATION.toNanos();
            return window.estimateDelayNs() < (isOnset ? ONSET_TARGET_SHARE : 1) * writers.targetNs();
        }
        return writers.equals(steadyWriters) || !backlog.hasQueries() || burstLimit.hasCapacity();
    }

    private void startRequest(Permit permit) {
        window.addInFlight(permit.limitedCount);
        burstLimit.addAdmission(permit.changeCount, lastPollNs);
        permit.start.complete(null);
    }

    /** An update that changed nothing costs the engines nothing, so it leaves the window at its acknowledgement. */
    private synchronized void endRequest(Permit permit, List<UpdateResult> results) {
        long nowNs = nanoClock.getAsLong();
        pollIfDue(nowNs);
        lastChangeNs = nowNs;
        window.addInFlight(-permit.limitedCount);
        int resultCount = 0;
        int changeCount = 0;
        for (UpdateResult result : results) {
            resultCount += result.hasError() ? 0 : 1;
            if (result.getApplied()) {
                window.addChange(result.getPartition());
                changeCount++;
            }
        }
        permit.writer.addResults(resultCount, changeCount);
    }

    private void pollIfDue(long nowNs) {
        if (nowNs - lastPollNs >= POLL_INTERVAL.toNanos()) {
            lastPollNs = nowNs;
            overloadStartNs = isOverloaded() ? overloadStartNs : nowNs;
            backlog = backlogs.get();
            burstLimit.advanceTime(nowNs);
            window.onPoll(backlog, lastChangeNs, countWaitingWriters() > 0, nowNs);
        }
    }

    private void schedulePoll() {
        if (!isPollScheduled) {
            isPollScheduled = true;
            long scheduledNs = nanoClock.getAsLong();
            TaskGuard.scheduleTask(timer, POLL_INTERVAL.toNanos(), () -> serveQueues(scheduledNs));
        }
    }

    private synchronized void serveQueues(long scheduledNs) {
        isPollScheduled = false;
        long nowNs = nanoClock.getAsLong();
        pollIfDue(nowNs);
        double pacingFactor = Math.clamp(
                (double) STEADY_TARGET.toNanos() / window.getLastDelayNs(), MIN_PACING_FACTOR, MAX_PACING_FACTOR);
        pacingAllowance += pacingFactor * window.getRate() * (nowNs - scheduledNs) / 1e9;
        for (WriterClass writers : List.of(steadyWriters, surgingWriters)) {
            while (!writers.queue().isEmpty() && (pacingAllowance > 0 || !isOverloaded()) && hasCapacity(writers)) {
                Permit permit = writers.queue().removeNext();
                pacingAllowance -= isOverloaded() ? permit.limitedCount : 0;
                startRequest(permit);
            }
            writers.queue().removeExpired(permit -> nowNs - permit.deadlineNs >= 0, permit -> {
                refusalPeriodEndNs = nowNs + REFUSAL_PERIOD.toNanos();
                permit.start.completeExceptionally(REFUSAL.asRuntimeException());
            });
        }
        boolean hasQueue = countWaitingWriters() > 0;
        pacingAllowance = hasQueue ? Math.min(pacingAllowance, 0) : 0;
        if (hasQueue) {
            schedulePoll();
        }
    }
}

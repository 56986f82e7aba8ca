package com.dellwyn.skyline.server.gateway.limit;

import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.backlog.ClusterBacklog;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import io.grpc.Status;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Delays the requests for overloaded partitions while the {@link WriteWindow} holds more than answers can include in time.
 * Without an overload it delays nothing. A request is admitted or refused as a whole. Thread-safe. See
 * journal/write-admission.md.
 *
 * <p>Writers whose rate has risen wait at a shorter delay than steady ones. All gateways see the same backlogs, so the
 * writers that cause an overload wait first, whichever gateways the others use.
 */
final class WriteAdmission {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
    private static final Duration SURGE_TARGET = Duration.ofMillis(900);
    private static final Duration STEADY_TARGET = Duration.ofMillis(1_200);

    /** Below half of the clients' attempt timeout. */
    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration WRITER_RETENTION = Duration.ofSeconds(60);
    private static final int MAX_WRITER_COUNT = 50_000;

    // Queued requests start at a multiple of the estimated rate, which is higher while the delay is short. All at once
    // would
    // leave the engines idle between two ticks.
    private static final double MIN_PACING_FACTOR = 1.25;
    private static final double MAX_PACING_FACTOR = 1.5;

    private static final Status REFUSAL = Status.RESOURCE_EXHAUSTED.withDescription(
            "this client's updates arrive faster than answers can include them; retry later");

    /** One request. */
    final class Permit {
        /** Completes under the admission's lock, so its dependents must not block. It fails if the request is refused. */
        final CompletableFuture<Void> start = new CompletableFuture<>();

        private final WriterRate writer;
        private final int limitedCount;
        private final long arrivalNs;

        private Permit(WriterRate writer, int limitedCount, long arrivalNs) {
            this.writer = writer;
            this.limitedCount = limitedCount;
            this.arrivalNs = arrivalNs;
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
    private final WriterClass steadyWriters = new WriterClass(STEADY_TARGET);
    private final WriterClass surgingWriters = new WriterClass(SURGE_TARGET);

    /** The least recently used first. */
    private final SequencedMap<Object, WriterRate> rates = new LinkedHashMap<>(16, 0.75f, true);

    private final Supplier<ClusterBacklog> backlogs;
    private final ScheduledExecutorService timer;
    private final LongSupplier nanoClock;
    private long lastPollNs;
    private long lastChangeNs;
    private double pacingAllowance;
    private boolean isPollScheduled;

    WriteAdmission(Supplier<ClusterBacklog> backlogs, ScheduledExecutorService timer, LongSupplier nanoClock) {
        this.backlogs = backlogs;
        this.timer = timer;
        this.nanoClock = nanoClock;
        lastPollNs = nanoClock.getAsLong();
        window = new WriteWindow(lastPollNs);
    }

    /** {@code partitions} returns the probable partition of the update at an index, or a negative value. */
    synchronized Permit addRequest(Object client, int updateCount, IntUnaryOperator partitions) {
        long nowNs = nanoClock.getAsLong();
        pollIfDue(nowNs);
        BitSet limited = window.getLimitedPartitions();
        WriterRate writer = getRate(client, nowNs);
        writer.addRequest(updateCount, !limited.isEmpty(), nowNs);
        Permit permit = new Permit(
                writer,
                limited.isEmpty() ? 0 : writer.estimateChangeCount(countLimited(updateCount, partitions)),
                nowNs);
        WriterClass writers = writer.isSurging(window.getRate()) ? surgingWriters : steadyWriters;
        if (permit.limitedCount == 0 || (writers.queue().isEmpty() && hasCapacity(writers))) {
            startRequest(permit);
        } else {
            writers.queue().addElement(client, permit);
            schedulePoll();
        }
        return permit;
    }

    synchronized int countWaitingWriters() {
        return steadyWriters.queue().countClients() + surgingWriters.queue().countClients();
    }

    synchronized int countLimitedPartitions() {
        pollIfDue(nanoClock.getAsLong());
        return window.getLimitedPartitions().cardinality();
    }

    private int countLimited(int updateCount, IntUnaryOperator partitions) {
        return (int) IntStream.range(0, updateCount)
                .map(partitions)
                .filter(partition ->
                        partition < 0 || window.getLimitedPartitions().get(partition))
                .count();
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
        return window.estimateDelayNs() < writers.targetNs();
    }

    private void startRequest(Permit permit) {
        window.addInFlight(permit.limitedCount);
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
            window.onPoll(backlogs.get(), lastChangeNs, countWaitingWriters() > 0, nowNs);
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
        boolean isLimited = !window.getLimitedPartitions().isEmpty();
        for (WriterClass writers : List.of(steadyWriters, surgingWriters)) {
            while (!writers.queue().isEmpty() && (!isLimited || (pacingAllowance > 0 && hasCapacity(writers)))) {
                Permit permit = writers.queue().removeNext();
                pacingAllowance -= permit.limitedCount;
                startRequest(permit);
            }
            writers.queue()
                    .removeExpired(
                            permit -> nowNs - permit.arrivalNs >= QUEUE_TIMEOUT.toNanos(),
                            permit -> permit.start.completeExceptionally(REFUSAL.asRuntimeException()));
        }
        boolean hasQueue = countWaitingWriters() > 0;
        pacingAllowance = hasQueue ? Math.min(pacingAllowance, 0) : 0;
        if (hasQueue) {
            schedulePoll();
        }
    }
}

package com.dellwyn.skyline.server.gateway.limit;

import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.backlog.ClusterBacklog;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Delays and refuses the updates of each partition that exceed its {@link PartitionLimit}. The clients that wait for a
 * partition get equal shares, and the updates of one client pass in order. Thread-safe. See
 * journal/bugs/overlap-collapses.md.
 */
final class PartitionThrottle {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

    /** Polls end this long after the last update, unless a limit is active. */
    private static final Duration IDLE_DELAY = Duration.ofSeconds(5);

    /** For this long after a refusal, the overload is assumed to last. */
    private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(3);

    /**
     * The timeout, during a lasting overload, of a request whose updates are at least {@link #MIN_UNLIMITED_SHARE} for other
     * partitions. A client has a limited number of updates in flight, so a long wait would slow those too.
     */
    private static final Duration MIXED_REQUEST_TIMEOUT = Duration.ofMillis(100);

    private static final double MIN_UNLIMITED_SHARE = 0.25;

    private static final class Request {
        final CompletableFuture<BitSet> result = new CompletableFuture<>();
        final BitSet refusedIndices = new BitSet();
        final long deadlineNs;
        int undecidedCount;

        Request(int updateCount, long deadlineNs) {
            undecidedCount = updateCount;
            this.deadlineNs = deadlineNs;
        }

        void decideUpdate(int index, boolean isRefused) {
            refusedIndices.set(index, isRefused);
            if (--undecidedCount == 0) {
                result.complete(refusedIndices);
            }
        }
    }

    private record WaitingUpdate(Request request, int index) {}

    private record PartitionQueue(PartitionLimit limit, FairQueue<WaitingUpdate> updates) {}

    private final Supplier<Optional<ClusterBacklog>> backlogs;
    private final ScheduledExecutorService timer;
    private final LongSupplier nanoClock;
    private final Map<Integer, PartitionQueue> queues = new TreeMap<>();
    private volatile int limitedCount;
    private boolean isPolling;
    private long lastPollNs;
    private long lastUseNs;
    private long overloadEndNs;

    PartitionThrottle(
            Supplier<Optional<ClusterBacklog>> backlogs, ScheduledExecutorService timer, LongSupplier nanoClock) {
        this.backlogs = backlogs;
        this.timer = timer;
        this.nanoClock = nanoClock;
        lastPollNs = nanoClock.getAsLong();
        overloadEndNs = lastPollNs;
    }

    /** While it returns 0, requests need not pass {@link #addRequest}. */
    int countLimitedPartitions() {
        return limitedCount;
    }

    /**
     * Completes within {@link WriterThrottle#MAX_DELAY_NS} with the indices of the refused updates. It completes under this
     * object's lock, so its dependents must not block.
     *
     * @param partitions the partition of each update, or a negative value if it is unknown; not empty
     */
    synchronized CompletableFuture<BitSet> addRequest(Object client, int[] partitions) {
        Request request = new Request(partitions.length, computeDeadlineNs(partitions));
        for (int index = 0; index < partitions.length; index++) {
            PartitionQueue queue = queues.get(partitions[index]);
            if (queue == null || (queue.updates().isEmpty() && queue.limit().tryAcquire())) {
                request.decideUpdate(index, false);
            } else {
                queue.updates().addElement(client, new WaitingUpdate(request, index));
            }
        }
        return request.result;
    }

    /** Must be called with each response, because the limits follow the acknowledged rates. */
    synchronized void countResults(UpdateResponse response) {
        lastUseNs = nanoClock.getAsLong();
        if (!isPolling) {
            pollBacklogs();
        }
        for (UpdateResult result : response.getResultsList()) {
            if (!result.hasError()) {
                queues.computeIfAbsent(
                                result.getPartition(),
                                _ -> new PartitionQueue(new PartitionLimit(), new FairQueue<>(_ -> 1)))
                        .limit()
                        .countAcknowledgement();
            }
        }
    }

    private long computeDeadlineNs(int[] partitions) {
        long nowNs = nanoClock.getAsLong();
        long unlimitedCount = Arrays.stream(partitions)
                .mapToObj(queues::get)
                .filter(queue -> queue == null || !queue.limit().isActive())
                .count();
        boolean isMixed = unlimitedCount >= MIN_UNLIMITED_SHARE * partitions.length;
        return nowNs
                + (isMixed && nowNs - overloadEndNs < 0
                        ? MIXED_REQUEST_TIMEOUT.toNanos()
                        : WriterThrottle.MAX_DELAY_NS);
    }

    private synchronized void pollBacklogs() {
        long nowNs = nanoClock.getAsLong();
        isPolling = limitedCount > 0 || nowNs - lastUseNs < IDLE_DELAY.toNanos();
        if (!isPolling) {
            return;
        }
        TaskGuard.scheduleTask(timer, POLL_INTERVAL.toNanos(), this::pollBacklogs);
        double elapsedS = (nowNs - lastPollNs) / 1e9;
        lastPollNs = nowNs;
        Map<Integer, Long> agesNs = backlogs.get().map(ClusterBacklog::agesNs).orElse(Map.of());
        queues.forEach((partition, queue) -> {
            queue.limit().advanceTime(elapsedS, agesNs.getOrDefault(partition, 0L) / 1e9);
            decideUpdates(queue, nowNs);
        });
        limitedCount = (int) queues.values().stream()
                .filter(queue -> queue.limit().isActive())
                .count();
    }

    private void decideUpdates(PartitionQueue queue, long nowNs) {
        while (!queue.updates().isEmpty() && queue.limit().tryAcquire()) {
            WaitingUpdate update = queue.updates().removeNext();
            update.request().decideUpdate(update.index(), false);
        }
        queue.updates().removeExpired(update -> nowNs - update.request().deadlineNs >= 0, update -> {
            overloadEndNs = nowNs + OVERLOAD_DURATION.toNanos();
            update.request().decideUpdate(update.index(), true);
        });
    }
}

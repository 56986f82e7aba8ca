package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * Sends updates in batches and retries them. Thread-safe.
 *
 * <p>A truck with pending updates is in exactly one of three states: ready, part of one batch in flight, or in backoff.
 * Its updates therefore apply in the order of submission, and a truck that is being retried does not block the others.
 */
public final class UpdateWriter implements AutoCloseable {
    /** Precedes the code and the message of a refusal that follows an attempt with an unknown outcome. */
    public static final String REFUSED_RETRY_PREFIX = "an earlier attempt may have been applied; the last failed with ";

    private static final int MAX_BATCH_UPDATES = 5_000;

    /** With each update's number and framing, a request stays below nginx's default limit of 1 MiB. */
    private static final int MAX_BATCH_BYTES = (1 << 20) - 32 * MAX_BATCH_UPDATES;

    private static final int MAX_BATCHES_IN_FLIGHT = 256;
    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 16;
    private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final ClientOptions options;
    private final GatewayPool gateways;
    private final UpdateNumbers numbers;
    private final Runnable closeHandler;
    private final Semaphore capacity;
    private final SendWindow window;

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition senderSignal = lock.newCondition();
    private final Condition drained = lock.newCondition();
    private final Map<String, TruckQueue> queues = new HashMap<>();
    private final ArrayDeque<TruckQueue> readyQueues = new ArrayDeque<>();
    private final PriorityQueue<TruckQueue> backoffQueues =
            new PriorityQueue<>(Comparator.comparingLong(queue -> queue.retryAtNanos));
    private int inFlightBatchCount;
    private long nextBatchNanos = System.nanoTime();
    private long nextExpiryNanos = System.nanoTime();
    private boolean closed;

    /** The unsent updates of one truck, oldest first. */
    private static final class TruckQueue {
        final String truckId;
        final ArrayDeque<PendingUpdate> updates = new ArrayDeque<>(1);
        int failureCount;
        int timeoutCount;
        long retryAtNanos;

        TruckQueue(String truckId) {
            this.truckId = truckId;
        }

        BatchEntry takeExpiredUpdates(long nowNanos) {
            var entry = new BatchEntry(this, new ArrayDeque<>(1));
            while (!updates.isEmpty() && updates.element().isExpired(nowNanos)) {
                entry.updates.add(updates.remove());
            }
            return entry;
        }
    }

    /** The updates of one truck in a batch. Completed updates are removed; those that remain are retried. */
    private record BatchEntry(TruckQueue queue, ArrayDeque<PendingUpdate> updates) {}

    UpdateWriter(ClientOptions options, GatewayPool gateways, UpdateNumbers numbers, Runnable closeHandler) {
        this.options = options;
        this.gateways = gateways;
        this.numbers = numbers;
        this.closeHandler = closeHandler;
        capacity = new Semaphore(options.maxPendingUpdates);
        window = new SendWindow(options.attemptTimeout.toNanos() / 2, System.nanoTime());
        Thread sender = new Thread(this::runSender, "skyline-update-writer");
        sender.setDaemon(true);
        sender.start();
    }

    /**
     * Queues {@code update}. Blocks while the writer holds its maximum of pending updates.
     *
     * @return the final result, which holds an error if the update was refused or the timeout expired. The future never
     *     completes exceptionally.
     */
    public CompletableFuture<UpdateResult> submit(Update update) {
        CompletableFuture<UpdateResult> future = new CompletableFuture<>();
        submit(update, () -> {}, future::complete);
        return future;
    }

    /**
     * The same with listeners, which must not block. What they throw is logged. The results of one truck arrive in the order of submission.
     *
     * @param retryListener runs before each retry of an attempt that may have applied the update
     */
    public void submit(Update update, Runnable retryListener, Consumer<UpdateResult> resultListener) {
        capacity.acquireUninterruptibly();
        lock.lock();
        try {
            if (closed) {
                capacity.release();
                throw new IllegalStateException("the writer is closed");
            }
            var pending = new PendingUpdate(
                    update, numbers, System.nanoTime() + options.timeout.toNanos(), retryListener, result -> {
                        capacity.release();
                        resultListener.accept(result);
                    });
            TruckQueue queue = queues.get(update.getTruckId());
            if (queue == null) {
                queue = new TruckQueue(update.getTruckId());
                queues.put(queue.truckId, queue);
                readyQueues.add(queue);
                if (readyQueues.size() == 1 || readyQueues.size() == MAX_BATCH_UPDATES) {
                    senderSignal.signal();
                }
            }
            queue.updates.add(pending);

        } finally {
            lock.unlock();
        }
    }

    /** Waits until no update is pending. */
    public void flush() {
        lock.lock();
        try {
            while (!queues.isEmpty()) {
                drained.awaitUninterruptibly();
            }
        } finally {
            lock.unlock();
        }
    }

    /** Refuses further updates and waits for the results of the pending ones. */
    @Override
    public void close() {
        lock.lock();
        try {
            boolean wasClosed = closed;
            closed = true;
            flush();
            senderSignal.signal();
            if (!wasClosed) {
                closeHandler.run();
            }
        } finally {
            lock.unlock();
        }
    }

    private void runSender() {
        lock.lock();
        try {
            while (!closed || !queues.isEmpty()) {
                long nowNanos = System.nanoTime();
                long delayNanos = Longs.min(
                        endExpiredBackoffs(nowNanos), failExpiredUpdates(nowNanos), computeBatchDelayNanos(nowNanos));
                if (delayNanos > 0) {
                    senderSignal.awaitNanos(delayNanos);
                } else {
                    List<BatchEntry> batch = takeBatch();
                    inFlightBatchCount++;
                    nextBatchNanos = nowNanos + options.batchInterval.toNanos();
                    Threads.startThread(() -> sendBatch(batch));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            lock.unlock();
        }
    }

    /** Returns the time until the next backoff ends. */
    private long endExpiredBackoffs(long nowNanos) {
        for (TruckQueue queue = backoffQueues.peek(); queue != null; queue = backoffQueues.peek()) {
            if (queue.retryAtNanos > nowNanos) {
                return queue.retryAtNanos - nowNanos;
            }
            readyQueues.add(backoffQueues.remove());
        }
        return Long.MAX_VALUE;
    }

    /** Fails the updates that reach their timeout while they wait for a batch, and returns the time until the next check. */
    private long failExpiredUpdates(long nowNanos) {
        if (nowNanos - nextExpiryNanos >= 0) {
            nextExpiryNanos = nowNanos + EXPIRY_INTERVAL_NANOS;
            List<BatchEntry> expired = new ArrayList<>();
            for (int queueCount = readyQueues.size(); queueCount > 0; queueCount--) {
                TruckQueue queue = readyQueues.remove();
                if (queue.updates.element().isExpired(nowNanos)) {
                    expired.add(queue.takeExpiredUpdates(nowNanos));
                } else {
                    readyQueues.add(queue);
                }
            }
            if (!expired.isEmpty()) {
                inFlightBatchCount++;
                Threads.startThread(() -> completeExpiredBatch(expired, nowNanos));
            }
        }
        return readyQueues.isEmpty() ? Long.MAX_VALUE : nextExpiryNanos - nowNanos;
    }

    private void completeExpiredBatch(List<BatchEntry> batch, long nowNanos) {
        for (BatchEntry entry : batch) {
            while (!entry.updates.isEmpty()) {
                entry.updates.remove().completeAtTimeout();
            }
        }
        releaseBatch(batch, 0, false, nowNanos, nowNanos);
    }

    private long computeBatchDelayNanos(long nowNanos) {
        if (readyQueues.isEmpty() || inFlightBatchCount == MAX_BATCHES_IN_FLIGHT || window.getFreeUpdateCount() <= 0) {
            return Long.MAX_VALUE;
        }
        return readyQueues.size() >= MAX_BATCH_UPDATES ? 0 : nextBatchNanos - nowNanos;
    }

    private List<BatchEntry> takeBatch() {
        List<BatchEntry> batch = new ArrayList<>();
        int updateCount = 0;
        long byteCount = 0;
        long maxUpdateCount = Math.min(MAX_BATCH_UPDATES, window.getFreeUpdateCount());
        while (!readyQueues.isEmpty()) {
            var entry = new BatchEntry(readyQueues.element(), new ArrayDeque<>(1));
            repeatAbandonedUpdates(entry.queue);
            ArrayDeque<PendingUpdate> unsent = entry.queue.updates;
            while (!unsent.isEmpty() && updateCount < maxUpdateCount) {
                byteCount += unsent.element().prepareUpdate().getSerializedSize();
                // An oversized update is sent alone, so that its refusal fails no other update.
                if (byteCount > MAX_BATCH_BYTES && updateCount > 0) {
                    break;
                }
                entry.updates.add(unsent.remove());
                updateCount++;
            }
            if (entry.updates.isEmpty()) {
                break;
            }
            readyQueues.remove();
            batch.add(entry);
        }
        window.onBatchSent(updateCount);
        return batch;
    }

    /** See {@link AbandonedTimedUpdates}. */
    private void repeatAbandonedUpdates(TruckQueue queue) {
        AbandonedTimedUpdates abandoned = numbers.abandonedTimedUpdates;
        if (abandoned.hasTruck(queue.truckId) && !queue.updates.stream().allMatch(PendingUpdate::hasTime)) {
            for (Update update : abandoned.takeFutureUpdates(queue.truckId, numbers.estimateClusterTimeMs())) {
                queue.updates.addFirst(queue.updates.element().createRepetition(update));
            }
        }
    }

    private void sendBatch(List<BatchEntry> batch) {
        List<PendingUpdate> updates =
                batch.stream().flatMap(entry -> entry.updates.stream()).toList();
        int timeoutCount =
                batch.stream().mapToInt(entry -> entry.queue.timeoutCount).max().orElse(0);
        long sentNanos = System.nanoTime();
        Gateway gateway = gateways.selectForRequest();
        List<UpdateResult> results = sendUpdates(gateway, updates, timeoutCount);
        // The refusals of one overloaded partition or gateway must not slow the others.
        boolean refused = results.stream()
                        .allMatch(result -> result.getError().getCode().equals(Status.Code.RESOURCE_EXHAUSTED.name()))
                && !gateways.isBypassed(gateway);
        boolean timedOut = results.get(0).getError().getCode().equals(Status.Code.DEADLINE_EXCEEDED.name());
        long nowNanos = System.nanoTime();
        int offset = 0;
        for (BatchEntry entry : batch) {
            int updateCount = entry.updates.size();
            completeUpdates(entry.updates, results.subList(offset, offset + updateCount), nowNanos);
            offset += updateCount;
            entry.queue.timeoutCount = timedOut ? entry.queue.timeoutCount + 1 : 0;
        }
        releaseBatch(batch, results.size(), refused, sentNanos, nowNanos);
    }

    private List<UpdateResult> sendUpdates(Gateway gateway, List<PendingUpdate> updates, int timeoutCount) {
        List<PendingUpdate> encodable = updates.stream()
                .filter(pending -> pending.encodingError == null)
                .toList();
        Iterator<UpdateResult> results = encodable.isEmpty()
                ? Collections.emptyIterator()
                : callGateway(gateway, encodable, timeoutCount).iterator();
        return updates.stream()
                .map(pending ->
                        pending.encodingError == null ? results.next() : pending.createFailure(pending.encodingError))
                .toList();
    }

    /**
     * The attempt timeout doubles with each earlier timeout, so that a slow gateway can still answer. It exceeds the
     * earliest deadline by at most its initial value.
     */
    private long computeTimeoutNanos(List<PendingUpdate> updates, int timeoutCount) {
        long nowNanos = System.nanoTime();
        long remainingNanos = updates.stream()
                .mapToLong(pending -> pending.deadlineNanos - nowNanos)
                .min()
                .orElseThrow();
        long initialNanos = Math.min(options.attemptTimeout.toNanos(), options.timeout.toNanos());
        return Longs.constrainToRange(
                remainingNanos,
                initialNanos,
                LongMath.saturatedMultiply(initialNanos, 1L << Math.min(timeoutCount, MAX_TIMEOUT_DOUBLING_COUNT)));
    }

    private List<UpdateResult> callGateway(Gateway gateway, List<PendingUpdate> updates, int timeoutCount) {
        UpdateRequest request = numbers.createRequest()
                .addAllUpdates(
                        updates.stream().map(PendingUpdate::prepareUpdate).toList())
                .build();
        Error error;
        try {
            long timeoutNanos = computeTimeoutNanos(updates, timeoutCount);
            UpdateResponse response = gateways.callGateway(gateway, timeoutNanos, stub -> stub.applyUpdates(request));
            if (response.getResultsCount() == request.getUpdatesCount()) {
                if (response.getResultsList().stream()
                        .anyMatch(result -> result.getError().getCode().equals(Status.Code.UNAVAILABLE.name()))) {
                    gateway.needsCutOffCheck = true;
                }
                return response.getResultsList();
            }
            error = Failures.toError(Status.INTERNAL.withDescription(gateway.url + " returned "
                    + response.getResultsCount() + " results; expected " + request.getUpdatesCount()));
        } catch (RuntimeException e) {
            Status status = Failures.classifyFailure(e);
            gateways.recordFailure(gateway, status);
            error = Failures.toError(Failures.describeFailure(gateway.url, status));
        }
        List<UpdateResult> results = new ArrayList<>();
        for (PendingUpdate pending : updates) {
            results.add(pending.createFailure(error));
        }
        return results;
    }

    /**
     * Completes one truck's updates up to the first that must be retried. The later ones are repeated with it, because
     * their results may depend on it: a partial update reports missing fields until the creation applies.
     */
    private void completeUpdates(ArrayDeque<PendingUpdate> updates, List<UpdateResult> results, long nowNanos) {
        int index = 0;
        while (!updates.isEmpty()
                && (!updates.element().shouldRetry(results.get(index), nowNanos) || gateways.isClosed())) {
            updates.remove().complete(results.get(index++));
        }
        for (PendingUpdate pending : updates) {
            pending.recordAttempt(results.get(index++));
        }
    }

    private void releaseBatch(List<BatchEntry> batch, int updateCount, boolean refused, long sentNanos, long nowNanos) {
        int retriedCount =
                batch.stream().mapToInt(entry -> entry.updates.size()).sum();
        lock.lock();
        try {
            if (refused) {
                window.onBatchRefused(updateCount, nowNanos);
            }
            window.onBatchEnded(updateCount, updateCount - retriedCount, sentNanos, nowNanos);
            for (BatchEntry entry : batch) {
                TruckQueue queue = entry.queue;
                if (!entry.updates.isEmpty()) {
                    entry.updates.descendingIterator().forEachRemaining(queue.updates::addFirst);
                    queue.retryAtNanos = nowNanos + RetryPolicy.computeBackoffNanos(++queue.failureCount);
                    backoffQueues.add(queue);
                } else if (queue.updates.isEmpty()) {
                    queues.remove(queue.truckId);
                } else {
                    queue.failureCount = 0;
                    readyQueues.add(queue);
                }
            }
            inFlightBatchCount--;
            senderSignal.signal();
            if (queues.isEmpty()) {
                drained.signalAll();
            }
        } finally {
            lock.unlock();
        }
    }
}

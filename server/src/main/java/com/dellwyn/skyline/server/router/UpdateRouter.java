package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.proto.partition.BatchReply;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.proto.partition.Redirect;
import com.dellwyn.skyline.server.proto.partition.Screening;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.runtime.TickSchedule;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import com.google.common.collect.Comparators;
import io.grpc.Status;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends each update to the partition that owns its truck. One thread owns the routing state, and sends one message per
 * node and flush. Partitions execute a batch at most once, so every batch can be resent after a failure.
 */
public final class UpdateRouter implements AutoCloseable {

    public static final int MAX_REQUEST_UPDATE_COUNT = 10_000;
    private static final Tick TIMER_TICK = Tick.ofMillis(25, 0);

    /** The monotonic clock stops in a suspension. This is far below the hour for which a partition recognizes a resent batch. */
    private static final Duration WALL_CLOCK_TIMEOUT = Duration.ofMinutes(10);

    private static final long HANDOFF_RETRY_NANOS = Duration.ofMillis(2).toNanos();
    private static final long REDIRECT_DELAY_NANOS = Duration.ofMillis(1).toNanos();
    private static final int MAX_HANDOFF_RETRY_STEPS = 50;
    private static final Status CLOSED = Status.UNAVAILABLE.withDescription("the gateway is shutting down");

    private final NodeRuntime runtime;
    private final Peers peers;
    private final Supplier<ClusterView> views;
    private final Supplier<ClusterLoad> loads;
    private final Leaders leaders;
    private final OwnerCache owners;
    private final SequenceConfirmer confirmer;
    private final SearchQueue fallback;
    private final Counter redirectCounter;
    private final Counter resendCounter;
    private final long sessionId;
    private final ScheduledExecutorService executor;
    private final Pacer pacer;
    private final Queue<PendingRequest> arrivals = new ConcurrentLinkedQueue<>();
    private final UpdateAdmission admission;
    private final Deque<PendingRequest> requests = new ArrayDeque<>();
    private final Map<Integer, Outbox> outboxes = new HashMap<>();
    private final Map<Integer, BatchStream> streams = new HashMap<>();
    private boolean isTimerScheduled;
    private boolean areRedirectsScheduled;
    private boolean isClosed;

    public UpdateRouter(
            Peers peers,
            Supplier<ClusterView> views,
            Supplier<ClusterLoad> loads,
            Leaders leaders,
            OwnerCache owners,
            SequenceConfirmer confirmer,
            MeterRegistry registry) {
        runtime = peers.getRuntime();
        sessionId = runtime.createUniqueId();
        executor = runtime.createScheduler("update-router");
        pacer = new Pacer(executor, TickSchedule::send, this::flushOutboxes, runtime);
        admission = new UpdateAdmission(
                runtime::getMonotonicNs,
                () -> views.get().getNodeCount(),
                registry.counter("skyline.gateway.refusals", "request", "updates"));

        this.peers = peers;
        this.views = views;
        this.loads = loads;
        this.leaders = leaders;
        this.owners = owners;
        this.confirmer = confirmer;
        this.fallback = new SearchQueue(new OwnerSearch(peers, views), executor, this::resumeAtOwner);
        redirectCounter = registry.counter("skyline.router.redirects");
        resendCounter = registry.counter("skyline.router.failed.attempts");
        registry.gauge("skyline.router.pending.updates", admission, UpdateAdmission::getPendingCount);
    }

    /** Throws INVALID_ARGUMENT if one request may not have {@code updateCount} updates. */
    public static void checkUpdateCount(int updateCount) {
        if (updateCount > MAX_REQUEST_UPDATE_COUNT) {
            throw Statuses.createInvalidArgument("updates has %d entries, but must have at most %d"
                    .formatted(updateCount, MAX_REQUEST_UPDATE_COUNT));
        }
    }

    /** Throws RESOURCE_EXHAUSTED if a request of the maximum size would be refused now. */
    public void checkBulkCapacity() {
        admission.checkCapacity(MAX_REQUEST_UPDATE_COUNT);
    }

    /** Validates {@code request} on the calling thread. Throws if it is refused as a whole. */
    public CompletableFuture<UpdateResponse> applyUpdates(UpdateRequest request) {
        return applyUpdates(request, index -> UpdateValidator.validateUpdate(request, index));
    }

    /** {@code validator} returns the stored form of the update at an index. */
    public CompletableFuture<UpdateResponse> applyUpdates(UpdateRequest request, IntFunction<FieldUpdate> validator) {
        int updateCount = request.getUpdatesCount();
        checkUpdateCount(updateCount);
        if (updateCount == 0) {
            return CompletableFuture.completedFuture(UpdateResponse.getDefaultInstance());
        }
        admission.admitUpdates(updateCount);
        PendingRequest pending =
                new PendingRequest(request, PositionGate.guardValidator(request, validator, views), runtime);
        synchronized (arrivals) {
            if (isClosed) {
                throw CLOSED.asRuntimeException();
            }
            arrivals.add(pending);
        }
        pacer.requestFlush();
        Tasks.observeFuture(pending.response, _ -> admission.finishUpdates(updateCount), _ -> {});
        // A caller that cancels its copy must not keep the count from falling.
        return pending.response.copy();
    }

    @Override
    public void close() {
        synchronized (arrivals) {
            isClosed = true;
        }
        executor.close();
        requests.addAll(arrivals);
        requests.forEach(request -> request.failRemaining(CLOSED));
        streams.values().forEach(BatchStream::cancelCall);
    }

    /** The timer runs only while something is pending. */
    private void scheduleTimer() {
        if (!isTimerScheduled
                && !(requests.isEmpty() && streams.values().stream().allMatch(BatchStream::isIdle))) {
            isTimerScheduled = true;
            TaskGuard.scheduleTask(
                    executor,
                    (isPaced() ? runtime.getTickSchedule().send() : TIMER_TICK).computeDelayNanos(runtime),
                    this::onTimer);
        }
    }

    private void onTimer() {
        isTimerScheduled = false;
        scheduleTimer();
        long nowNanos = runtime.getMonotonicNs();
        requests.removeIf(request -> {
            checkTimeout(request, nowNanos);
            return request.isFinished();
        });
        streams.values().forEach(stream -> stream.checkTimeout(nowNanos));
        if (!outboxes.values().stream().allMatch(Outbox::isEmpty)) {
            pacer.requestFlush();
        }
    }

    /** Before a request fails, its timeout is scaled to the links of the partitions that it still waits for. */
    private void checkTimeout(PendingRequest request, long nowNanos) {
        long elapsedNanos = nowNanos - request.startNanos;
        if (elapsedNanos <= request.timeout.toNanos()) {
            return;
        }
        request.timeout = request.trucks.stream()
                .filter(truck -> !truck.isFinished())
                .map(truck -> truck.partition)
                .distinct()
                .map(partition -> leaders.scaleTimeout(PendingRequest.BASE_TIMEOUT, partition))
                .reduce(request.timeout, Comparators::max);
        if (elapsedNanos > request.timeout.toNanos()) {
            request.failAfterTimeout();
        }
    }

    private int flushOutboxes() {
        for (PendingRequest request; (request = arrivals.poll()) != null; ) {
            requests.add(request);
            request.trucks.forEach(this::routeByGuess);
        }
        return sendDueBatches();
    }

    /** Returns whether the router sends only at its ticks. */
    private boolean isPaced() {
        return runtime.getTickSchedule().holdsReplies() && pacer.isLoaded();
    }

    /** A request is as slow as its most redirected update, so with short ticks redirects do not wait for the next. */
    private void scheduleRedirects() {
        if (!areRedirectsScheduled && !isPaced()) {
            areRedirectsScheduled = true;
            TaskGuard.scheduleTask(executor, REDIRECT_DELAY_NANOS, () -> {
                areRedirectsScheduled = false;
                sendDueBatches();
            });
        }
    }

    /** Precedes each send, which can be the first task after a suspension. */
    private void failSuspendedRequests() {
        long minStartMs = runtime.getWallTime().minus(WALL_CLOCK_TIMEOUT).toEpochMilli();
        while (!requests.isEmpty() && requests.getFirst().startWallTimeMs < minStartMs) {
            requests.removeFirst().failAfterTimeout();
        }
    }

    private int sendDueBatches() {
        failSuspendedRequests();
        long nowNanos = runtime.getMonotonicNs();
        ClusterView view = views.get();
        ClusterLoad load = loads.get();
        int operationCount = 0;
        for (Map.Entry<Integer, Outbox> entry : outboxes.entrySet()) {
            int partition = entry.getKey();
            Outbox outbox = entry.getValue();
            if (outbox.isEmpty()) {
                continue;
            }
            if (leaders.isUnreachable(partition) || (outbox.isOverdue(nowNanos) && leaders.isCutOff(partition))) {
                leaders.reportDelay(partition);
                fallback.addTrucks(outbox.abandonAll(), partition);
                continue;
            }
            int nodeId = leaders.getLeader(partition);
            for (PendingBatch batch : outbox.collectDueBatches(nodeId, leaders, view, load, nowNanos)) {
                getStream(nodeId).addBatch(batch, nowNanos);
                operationCount += batch.message.getOperationsCount();
            }
        }
        streams.values().forEach(BatchStream::sendBatches);
        scheduleTimer();
        return operationCount;
    }

    private void routeByGuess(PendingTruck truck) {
        int owner = owners.findOwner(truck.hash);
        truck.cachedOwner = owner;
        FieldUpdate update = truck.getNextUpdate();
        if (owner != OwnerCache.UNKNOWN) {
            routeToOwner(truck, owner, null);
        } else if (UpdateRules.getFixCount(update) == 0 || UpdateRules.isComplete(update)) {
            routeToDirectory(truck);
        } else {
            routeToOwner(truck, views.get().findRegion(UpdateValidator.getPosition(update)), null);
        }
    }

    private void routeToOwner(PendingTruck truck, int owner, @Nullable Grant grant) {
        if (owner >= views.get().getProbedPartitionCount()) {
            truck.failRemaining(Statuses.createUnknownPartition(owner).getStatus());
            return;
        }
        truck.isLookup = false;
        truck.grant = grant;
        getOutbox(owner).addTruck(truck);
    }

    private void routeToDirectory(PendingTruck truck) {
        truck.isLookup = true;
        getOutbox(TruckIds.findDirectory(truck.id, views.get().getDirectoryCount()))
                .addTruck(truck);
    }

    private void resumeAtOwner(PendingTruck truck, int owner) {
        routeToOwner(truck, owner, null);
        pacer.requestFlush();
    }

    private void onReply(int nodeId, PendingBatch batch, BatchReply reply) {
        Outbox outbox = getOutbox(batch.message.getPartition());
        if (reply.hasScreening()) {
            if (outbox.containsBatch(batch)) {
                onScreening(batch, reply.getScreening());
            }
        } else if (!reply.hasResult()) {
            onFailedAttempt(
                    nodeId, batch, Status.fromCodeValue(reply.getErrorCode()).withDescription(reply.getErrorMessage()));
        } else if (outbox.removeBatch(batch)) {
            if (!reply.getResult().getRestoring()) {
                confirmer.recordCommit(batch, reply.getResult().getSequence());
            }
            onResult(batch, reply);
            if (outbox.hasQueuedTrucks()) {
                pacer.requestFlush();
            }
        }
    }

    private void onFailedAttempt(int nodeId, PendingBatch batch, Status status) {
        int partition = batch.message.getPartition();
        boolean isExhausted = status.getCode() == Status.Code.RESOURCE_EXHAUSTED;
        resendCounter.increment();
        if (isExhausted || status.getCode() == Status.Code.FAILED_PRECONDITION) {
            batch.openAttemptCount--;
        }
        // RESOURCE_EXHAUSTED tells the client that the update never applies, which an open attempt could contradict.
        if (isExhausted && batch.openAttemptCount == 0 && getOutbox(partition).removeBatch(batch)) {
            batch.streamTrucks().forEach(truck -> truck.failRemaining(status));
        } else if (batch.nodeId == nodeId) {
            batch.nodeId = PendingBatch.NO_NODE;
            batch.attemptNanos = runtime.getMonotonicNs();
            leaders.reportFailure(partition, nodeId);
        }
    }

    private void onScreening(PendingBatch batch, Screening screening) {
        Iterator<Outcome> outcomes = screening.getResult().getOutcomesList().iterator();
        Iterator<Redirect> redirects = screening.getResult().getRedirectsList().iterator();
        for (PendingTruck truck : batch.acceptScreening(screening)) {
            rerouteTruck(truck, batch.message.getPartition(), outcomes.next(), redirects);
        }
        scheduleRedirects();
    }

    private void onResult(PendingBatch batch, BatchReply reply) {
        BatchResult result = reply.getResult();
        int partition = batch.message.getPartition();
        Iterator<Redirect> redirects = result.getRedirectsList().iterator();
        int outcomeIndex = 0;
        for (int index = 0; index < batch.message.getOperationsCount(); index++) {
            PendingTruck truck = batch.getTruck(index);
            Outcome outcome = result.getOutcomes(outcomeIndex);
            if (truck == null) {
                outcomeIndex++;
            } else if (outcome == Outcome.APPLIED
                    || outcome == Outcome.SUPERSEDED
                    || outcome == Outcome.FORGOTTEN
                    || outcome == Outcome.HOLD_REFUSED
                    || outcome == Outcome.BACKUP_TOO_OLD
                    || outcome == Outcome.NOT_NEWEST
                    || outcome == Outcome.OTHER_CARRIER
                    || outcome == Outcome.TIME_AHEAD
                    || outcome == Outcome.CLOCK_UNCONFIRMED
                    || outcome == Outcome.SEND_TIME_REFUSED
                    || (outcome == Outcome.NO_MEMORY && !truck.isLookup)) {
                int endIndex = outcomeIndex + batch.message.getOperations(index).getUpdatesCount();
                for (; outcomeIndex < endIndex; outcomeIndex++) {
                    truck.finishNext(reply, outcomeIndex);
                }
                // The truck's later updates must not overtake the refused one.
                Outcome lastOutcome = result.getOutcomes(endIndex - 1);
                while (!truck.isFinished()
                        && (lastOutcome == Outcome.SEND_TIME_REFUSED || lastOutcome == Outcome.CLOCK_UNCONFIRMED)) {
                    truck.finishNext(reply, endIndex - 1);
                }
                if (truck.cachedOwner != partition) {
                    owners.putOwner(truck.hash, partition);
                }
                if (!truck.isFinished()) {
                    rerouteTruck(truck, partition, lastOutcome, redirects);
                }
            } else {
                outcomeIndex++;
                rerouteTruck(truck, partition, outcome, redirects);
            }
        }
    }

    private void rerouteTruck(PendingTruck truck, int partition, Outcome outcome, Iterator<Redirect> redirects) {
        switch (outcome) {
            case NOT_OWNER -> routeToDirectory(truck);
            case REDIRECTED -> {
                Redirect redirect = redirects.next();
                redirectCounter.increment();
                routeToOwner(truck, redirect.getOwner(), redirect.hasGrant() ? redirect.getGrant() : null);
            }
            case NOT_REGISTERED -> onNotRegistered(truck);
            case NO_MEMORY -> truck.failRemaining(PendingRequest.NO_MEMORY);
            case RESTORING -> truck.failRemaining(RestoreGate.RESTORING);
            case IN_HANDOFF -> retryAfterHandoff(truck, partition);
            // The truck has more updates, or the attempt that committed had its operation withdrawn.
            default -> getOutbox(partition).addTruck(truck);
        }
        pacer.requestFlush();
    }

    private void onNotRegistered(PendingTruck truck) {
        ClusterLoad load = loads.get();
        Optional<Status> absenceError = truck.findAbsenceError();
        if (absenceError.isPresent()) {
            truck.failRemaining(absenceError.get());
        } else if (load.hasFullNodeId()) {
            truck.failRemaining(Status.RESOURCE_EXHAUSTED.withDescription(
                    "truck_id %s is new, but node %d has no memory for more trucks; raise its heap_mb, add nodes, or free removed and incomplete trucks with policy.tombstone_retention_seconds"
                            .formatted(truck.id.toStringUtf8(), load.getFullNodeId())));
        } else {
            routeToDirectory(truck);
        }
    }

    private void retryAfterHandoff(PendingTruck truck, int partition) {
        long delayNanos = HANDOFF_RETRY_NANOS * Math.min(truck.handoffRetryCount++, MAX_HANDOFF_RETRY_STEPS);
        TaskGuard.scheduleTask(executor, delayNanos, () -> resumeAtOwner(truck, partition));
    }

    private BatchStream getStream(int nodeId) {
        return streams.compute(
                nodeId,
                (_, stream) -> stream == null || stream.isClosed()
                        ? new BatchStream(nodeId, peers, leaders, owners, executor, this::onReply)
                        : stream);
    }

    private Outbox getOutbox(int partition) {
        return outboxes.computeIfAbsent(partition, _ -> new Outbox(partition, sessionId, runtime.getMonotonicNs()));
    }
}

package com.dellwyn.skyline.server.gateway.limit;

import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.backlog.ClusterBacklog;
import com.dellwyn.skyline.server.gateway.watch.CutAges;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.proto.ClusterLoad.Lag;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the updates and one-shot queries of all transports at once, after a delay, or not at all, as their budgets
 * decide. A request whose client has left during its delay is dropped. Thread-safe.
 */
public final class RequestAdmission {
    private static final int CORE_COUNT = Math.max(2, Runtime.getRuntime().availableProcessors());

    /** A tenth of what a core sustains. A lag that remains at this rate has another cause. */
    private static final double MIN_UPDATES_PER_CORE_SECOND = 500;

    /** See journal/burst-window.md. */
    private static final double MIN_BURST_UPDATES_PER_CORE = 500;

    /** See journal/overload-budgets.md. */
    private static final double ONE_SHOT_MEMBERS_PER_CORE_SECOND = 50_000;

    /** An explanation scans its zone's trucks, whatever the size of its response. */
    private static final int MEMBERS_PER_EXPLANATION = 800;

    /** The property is for measuring the engine at a fixed update rate, however far answers lag. */
    private static final boolean THROTTLES_WRITERS = !Boolean.getBoolean("skyline.ignoreLag");

    private static final Status BACKLOGGED = Status.RESOURCE_EXHAUSTED.withDescription(
            "updates in this truck's region arrive faster than answers can include them; retry later");

    private final PartitionThrottle partitions;
    private final WriterThrottle<ClientKey> writers;
    private final OneShotBudget<ClientKey> oneShots;
    private final BurstPacer bursts;
    private final NodeRuntime runtime;
    private final Counter refusedUpdateRequests;
    private final Counter refusedOneShots;

    /** {@code lags} is control's assessment of the cluster, {@code cutAges} measures this gateway's cuts, and {@code backlogs} all nodes' engines. */
    public RequestAdmission(
            Supplier<Lag> lags,
            Supplier<Optional<CutAges>> cutAges,
            Supplier<Optional<ClusterBacklog>> backlogs,
            ScheduledExecutorService timer,
            NodeRuntime runtime,
            MeterRegistry registry) {
        this.runtime = runtime;
        partitions = new PartitionThrottle(backlogs, timer, runtime::getMonotonicNs);
        bursts = new BurstPacer(
                MIN_BURST_UPDATES_PER_CORE * CORE_COUNT,
                cutAges,
                backlogs,
                () -> partitions.countLimitedPartitions() > 0,
                timer,
                runtime::getMonotonicNs);
        writers = new WriterThrottle<>(MIN_UPDATES_PER_CORE_SECOND * CORE_COUNT, runtime.getMonotonicNs());
        oneShots = new OneShotBudget<>(ONE_SHOT_MEMBERS_PER_CORE_SECOND * CORE_COUNT, runtime.getMonotonicNs());
        refusedUpdateRequests = registry.counter("skyline.gateway.refusals", "request", "updates");
        refusedOneShots = registry.counter("skyline.gateway.refusals", "request", "one_shot");
        Gauge.builder("skyline.gateway.limited.writers", this::countLimitedWriters)
                .register(registry);
        Gauge.builder("skyline.gateway.limited.partitions", partitions::countLimitedPartitions)
                .register(registry);
        Gauge.builder("skyline.gateway.capacity.share", bursts::getCapacityShare)
                .register(registry);
        TaskGuard.repeatTask(timer, WriterThrottle.TICK, () -> onTick(lags.get()));
    }

    /**
     * Passes the admitted updates of {@code request} to {@code call}. The others get RESOURCE_EXHAUSTED as their result, and
     * without an admitted one the request fails with it.
     *
     * @param partitionFinder returns the probable partition of an update, or a negative value
     */
    public CompletableFuture<UpdateResponse> runUpdates(
            ServiceRequestContext context,
            UpdateRequest request,
            ToIntFunction<Update> partitionFinder,
            Function<UpdateRequest, CompletableFuture<UpdateResponse>> call) {
        ClientKey client = ClientKey.fromRequest(context);
        if (!THROTTLES_WRITERS || partitions.countLimitedPartitions() == 0 || request.getUpdatesCount() == 0) {
            return runThrottled(context, client, request, call);
        }
        // A truck's updates share a queue, so none is admitted after an earlier one was refused.
        Map<String, Integer> partitionsByTruck = new HashMap<>();
        CompletableFuture<BitSet> decision = partitions.addRequest(
                client,
                request.getUpdatesList().stream()
                        .mapToInt(update -> partitionsByTruck.computeIfAbsent(
                                update.getTruckId(), _ -> partitionFinder.applyAsInt(update)))
                        .toArray());
        return runAfterEvent(context, decision, () -> {
            BitSet refusedIndices = decision.join();
            if (refusedIndices.isEmpty()) {
                return runThrottled(context, client, request, call);
            }
            refusedUpdateRequests.increment();
            if (refusedIndices.cardinality() == request.getUpdatesCount()) {
                throw BACKLOGGED.asRuntimeException();
            }
            return runThrottled(context, client, removeUpdates(request, refusedIndices), call)
                    .thenApply(response -> insertRefusals(request, refusedIndices, response));
        });
    }

    /** Throws RESOURCE_EXHAUSTED, or returns the result of {@code query}, which is cancelled when the request ends. */
    public CompletableFuture<SkylineResponse> runOneShot(
            ServiceRequestContext context,
            SkylineRequest request,
            Function<SkylineRequest, CompletableFuture<SkylineResponse>> query) {
        return runWithPermit(
                context,
                () -> {
                    CompletableFuture<SkylineResponse> answer = query.apply(request);
                    var _ = context.log().whenComplete().thenRun(() -> answer.cancel(false));
                    return answer;
                },
                // The scan for a window costs about as much as a whole answer without details.
                SkylineResponse::getTotalCount,
                request.getIncludeDetails() && !request.hasLimit());
    }

    /** Throws RESOURCE_EXHAUSTED, or returns the result of {@code call}, which keeps its permit if its client leaves. */
    public CompletableFuture<ExplainResponse> runExplanation(
            ServiceRequestContext context, Supplier<CompletableFuture<ExplainResponse>> call) {
        return runWithPermit(context, call, _ -> MEMBERS_PER_EXPLANATION, false);
    }

    private <T> CompletableFuture<T> runWithPermit(
            ServiceRequestContext context,
            Supplier<CompletableFuture<T>> call,
            ToIntFunction<T> memberCounter,
            boolean hasDetails) {
        ClientKey client = ClientKey.fromRequest(context);
        OneShotBudget<ClientKey>.Permit permit =
                admitRequest(refusedOneShots, () -> oneShots.admitQuery(client, runtime.getMonotonicNs()));
        return runAfterDelay(context, permit.delayNs, () -> runAfterEvent(context, startOneShot(permit), call))
                .whenComplete((response, failure) -> {
                    synchronized (this) {
                        if (failure == null) {
                            permit.endWithAnswer(memberCounter.applyAsInt(response), hasDetails);
                        } else {
                            permit.endWithoutAnswer();
                        }
                    }
                });
    }

    private static UpdateRequest removeUpdates(UpdateRequest request, BitSet refusedIndices) {
        return request.toBuilder()
                .clearUpdates()
                .addAllUpdates(IntStream.range(0, request.getUpdatesCount())
                        .filter(index -> !refusedIndices.get(index))
                        .mapToObj(request::getUpdates)
                        .toList())
                .build();
    }

    private static UpdateResponse insertRefusals(
            UpdateRequest request, BitSet refusedIndices, UpdateResponse response) {
        Iterator<UpdateResult> results = response.getResultsList().iterator();
        UpdateResult.Builder refusal = UpdateResult.newBuilder().setError(Statuses.toError(BACKLOGGED));
        UpdateResponse.Builder merged = response.toBuilder().clearResults();
        for (int index = 0; index < request.getUpdatesCount(); index++) {
            merged.addResults(
                    refusedIndices.get(index)
                            ? refusal.setTruckId(request.getUpdates(index).getTruckId())
                                    .build()
                            : results.next());
        }
        return merged.build();
    }

    private CompletableFuture<UpdateResponse> runThrottled(
            ServiceRequestContext context,
            ClientKey client,
            UpdateRequest request,
            Function<UpdateRequest, CompletableFuture<UpdateResponse>> call) {
        int updateCount = request.getUpdatesCount();
        return CompletableFuture.completedFuture(client)
                .thenApply(_ -> admitRequest(
                        refusedUpdateRequests,
                        () -> writers.admitUpdates(client, updateCount, runtime.getMonotonicNs())))
                .thenCompose(delayNs -> runAfterDelay(
                        context, delayNs, () -> runPaced(context, client, updateCount, () -> call.apply(request))))
                .thenApply(response -> {
                    partitions.countResults(response);
                    return response;
                });
    }

    private CompletableFuture<UpdateResponse> runPaced(
            ServiceRequestContext context,
            ClientKey client,
            int updateCount,
            Supplier<CompletableFuture<UpdateResponse>> call) {
        CompletableFuture<Boolean> isAdmitted = startBurstRequest(client, updateCount);
        if (isAdmitted == null) {
            return call.get();
        }
        return runAfterEvent(context, isAdmitted, () -> {
                    if (isAdmitted.join()) {
                        return call.get();
                    }
                    refusedUpdateRequests.increment();
                    throw Status.RESOURCE_EXHAUSTED
                            .withDescription(
                                    "this client's updates arrive faster than answers can include them; retry later")
                            .asRuntimeException();
                })
                .whenComplete((_, _) -> {
                    if (isAdmitted.join()) {
                        bursts.endRequest(updateCount);
                    }
                });
    }

    /** Returns null for a request that is no part of a burst. During its burst, all of a writer's requests fill the window. */
    private synchronized @Nullable CompletableFuture<Boolean> startBurstRequest(ClientKey client, int updateCount) {
        long nowNs = runtime.getMonotonicNs();
        if (!THROTTLES_WRITERS) {
            return null;
        }
        if (writers.tryChargeBaseline(client, updateCount, bursts.getCapacityShare(), nowNs)) {
            if (!writers.isBursting(client)) {
                return null;
            }
            bursts.addUnpacedRequest(updateCount);
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> isAdmitted = bursts.addRequest(client, updateCount);
        if (!isAdmitted.isDone()) {
            writers.onBurstDelayed(client, nowNs);
        }
        return isAdmitted;
    }

    private synchronized CompletableFuture<?> startOneShot(OneShotBudget<ClientKey>.Permit permit) {
        return permit.requestStart().whenComplete((_, refusal) -> refusedOneShots.increment(refusal == null ? 0 : 1));
    }

    private synchronized <T> T admitRequest(Counter refusals, Supplier<T> admission) {
        try {
            return admission.get();
        } catch (StatusRuntimeException e) {
            refusals.increment();
            throw e;
        }
    }

    private synchronized void onTick(Lag lag) {
        bursts.onTick(
                lag == Lag.LAG_MOST_ZONES && !writers.isLoadStarting(),
                runtime.getTickSchedule().windowFactor());
        writers.onTick(THROTTLES_WRITERS ? lag : Lag.LAG_NONE, bursts.hasSeenLag(), runtime.getMonotonicNs());
        oneShots.onTick(lag != Lag.LAG_NONE, runtime.getMonotonicNs());
    }

    private synchronized int countLimitedWriters() {
        return writers.countLimitedWriters();
    }

    private <T> CompletableFuture<T> runAfterDelay(
            ServiceRequestContext context, long delayNs, Supplier<CompletableFuture<T>> call) {
        if (delayNs == 0) {
            return runAfterEvent(context, CompletableFuture.completedFuture(true), call);
        }
        // An abandoned request must not hold its share of the body budget for the rest of its delay.
        CompletableFuture<Boolean> cancellation = context.log()
                .whenComplete()
                .thenCompose(_ -> CompletableFuture.failedFuture(Status.CANCELLED.asRuntimeException()));
        return runAfterEvent(context, runtime.completeOnTimeout(cancellation, true, Duration.ofNanos(delayNs)), call);
    }

    private <T> CompletableFuture<T> runAfterEvent(
            ServiceRequestContext context, CompletableFuture<?> event, Supplier<CompletableFuture<T>> call) {
        return event.isDone()
                ? event.thenCompose(_ -> call.get())
                : event.thenComposeAsync(
                        _ -> context.log().isComplete()
                                ? CompletableFuture.failedFuture(Status.CANCELLED.asRuntimeException())
                                : call.get(),
                        runtime::startVirtualThread);
    }
}

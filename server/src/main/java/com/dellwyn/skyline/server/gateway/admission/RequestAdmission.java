package com.dellwyn.skyline.server.gateway.admission;

import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.server.backlog.ClusterBacklog;
import com.dellwyn.skyline.server.gateway.admission.WriteAdmission.RequestKind;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Runs the updates and one-shot queries of all transports at once, after a delay, or not at all, as their budgets
 * decide. A request whose client has left during its delay is dropped. Thread-safe.
 */
public final class RequestAdmission {
    private static final int CORE_COUNT = Math.max(2, Runtime.getRuntime().availableProcessors());

    /** See journal/overload-budgets.md. */
    private static final double ONE_SHOT_MEMBERS_PER_CORE_SECOND = 50_000;

    /** An explanation scans its zone's trucks, whatever the size of its response. */
    private static final int MEMBERS_PER_EXPLANATION = 800;

    /** The property is for comparisons with no admission, as in journal/write-admission.md. Answers then lag without a bound. */
    private static final boolean IGNORES_BACKLOGS = Boolean.getBoolean("skyline.ignoreLag");

    /** The limited part of a request counts as mixed if the other part has at least this share of its updates. */
    private static final double MIN_MIXED_SHARE = 0.25;

    private final WriteAdmission writes;
    private final OneShotBudget<ClientKey> oneShots;
    private final NodeRuntime runtime;
    private final Counter refusedUpdateRequests;
    private final Counter refusedOneShots;

    /** {@code lags} is control's assessment of the cluster, and {@code backlogs} measures all nodes' engines. */
    public RequestAdmission(
            Supplier<Lag> lags,
            Supplier<ClusterBacklog> backlogs,
            ScheduledExecutorService timer,
            NodeRuntime runtime,
            MeterRegistry registry) {
        this.runtime = runtime;
        writes = new WriteAdmission(
                IGNORES_BACKLOGS ? () -> ClusterBacklog.NONE : backlogs,
                timer,
                runtime::getMonotonicNs,
                runtime.getCoreCount());
        oneShots = new OneShotBudget<>(ONE_SHOT_MEMBERS_PER_CORE_SECOND * CORE_COUNT, runtime.getMonotonicNs());
        refusedUpdateRequests = registry.counter("skyline.gateway.refusals", "request", "updates");
        refusedOneShots = registry.counter("skyline.gateway.refusals", "request", "one_shot");
        Gauge.builder("skyline.gateway.limited.writers", writes::countWaitingWriters)
                .register(registry);
        Gauge.builder("skyline.gateway.limited.partitions", writes::countLimitedPartitions)
                .register(registry);
        TaskGuard.repeatTask(timer, OneShotBudget.TICK, () -> onTick(lags.get()));
    }

    /**
     * Passes {@code request} to {@code call}, in two parts if only some of its updates are for overloaded partitions. The
     * updates of a refused part get RESOURCE_EXHAUSTED as their result, and without an admitted part the request fails with it.
     *
     * @param partitionFinder returns the probable partition of an update, or a negative value
     */
    public CompletableFuture<UpdateResponse> runUpdates(
            ServiceRequestContext context,
            UpdateRequest request,
            ToIntFunction<Update> partitionFinder,
            Function<UpdateRequest, CompletableFuture<UpdateResponse>> call) {
        Set<Integer> overloaded = writes.getOverloadedPartitions();
        if (overloaded.isEmpty()) {
            return runPart(context, request, RequestKind.UNLIMITED, call);
        }
        SplitRequest split = new SplitRequest(request, update -> {
            int partition = partitionFinder.applyAsInt(update);
            return partition < 0 || overloaded.contains(partition);
        });
        int otherCount = split.otherPart.getUpdatesCount();
        if (otherCount == 0 || otherCount == request.getUpdatesCount()) {
            return runPart(context, request, otherCount == 0 ? RequestKind.LIMITED : RequestKind.UNLIMITED, call);
        }
        boolean isMixed = otherCount >= MIN_MIXED_SHARE * request.getUpdatesCount();
        return split.mergeResponses(
                runPart(context, split.limitedPart, isMixed ? RequestKind.MIXED : RequestKind.LIMITED, call),
                runPart(context, split.otherPart, RequestKind.UNLIMITED, call));
    }

    private CompletableFuture<UpdateResponse> runPart(
            ServiceRequestContext context,
            UpdateRequest part,
            RequestKind kind,
            Function<UpdateRequest, CompletableFuture<UpdateResponse>> call) {
        WriteAdmission.Permit permit = writes.addRequest(ClientKey.fromRequest(context), part.getUpdatesCount(), kind);
        return runAfterEvent(context, permit.start, () -> call.apply(part)).whenComplete((response, _) -> {
            permit.end(response);
            refusedUpdateRequests.increment(permit.start.isCompletedExceptionally() ? 1 : 0);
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
        OneShotBudget<ClientKey>.Permit permit = admitOneShot(client);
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

    private synchronized CompletableFuture<?> startOneShot(OneShotBudget<ClientKey>.Permit permit) {
        return permit.requestStart().whenComplete((_, refusal) -> refusedOneShots.increment(refusal == null ? 0 : 1));
    }

    private synchronized OneShotBudget<ClientKey>.Permit admitOneShot(ClientKey client) {
        try {
            return oneShots.admitQuery(client, runtime.getMonotonicNs());
        } catch (StatusRuntimeException e) {
            refusedOneShots.increment();
            throw e;
        }
    }

    private synchronized void onTick(Lag lag) {
        oneShots.onTick(lag != Lag.LAG_NONE, runtime.getMonotonicNs());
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

package com.dellwyn.skyline.server.gateway.watch;

import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.Status;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Answers queries for all transports of a gateway: standing queries, one-shot queries and explanations. */
public final class QueryService implements AutoCloseable {
    /** Why a gateway that lacks nothing else is not ready. */
    public static final String NOT_FRESH_REASON = "the queries have not been fresh for 2 seconds since an outage";

    /** The other gateways and the coordinators send each moved query its whole answer. */
    private static final long DRAIN_NANOS_PER_QUERY = TimeUnit.MICROSECONDS.toNanos(500);

    private static final long MAX_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** The streams and their queries take at most this part of the heap. */
    private static final int QUERY_HEAP_DIVISOR = 3;

    /** The same for the frames that are kept for promotions. */
    private static final int FRAME_HEAP_DIVISOR = 16;

    private final List<ScheduledExecutorService> eventLoops;
    private final Executor workers;
    private final WatchServices services;
    private final ExplainService explainer;
    private final Map<ScheduledExecutorService, WatchLoop> loops = new LinkedHashMap<>();

    private volatile boolean isClosed;
    private volatile boolean isClosing;

    /** {@code eventLoops} serve the client connections, with one thread each. */
    public QueryService(
            int nodeId,
            NodeRuntime runtime,
            Fleet fleet,
            PeerChannels channels,
            Supplier<ClusterView> views,
            List<ScheduledExecutorService> eventLoops,
            MeterRegistry registry,
            int maxQueriesPerStream,
            long maxUnsentBytes,
            HeapLedger ledger,
            Supplier<ClusterLoad> loads) {
        this.eventLoops = eventLoops;
        this.workers = runtime::startVirtualThread;
        SuspensionDetector suspensions = new SuspensionDetector(
                runtime::getMonotonicMs, () -> runtime.getWallTime().toEpochMilli());
        FreshnessMonitor freshness =
                new FreshnessMonitor(fleet::confirmSequences, runtime::getMonotonicNs, suspensions::getSuspendedNanos);
        freshness.setCutOffCheck(fleet::isCutOff);
        this.services = new WatchServices(
                nodeId,
                runtime,
                channels,
                fleet,
                views,
                freshness,
                new Readiness(runtime.getMonotonicNs()),
                new WatchMetrics(registry, freshness),
                new SelectorQuota(loads, runtime::getMonotonicNs, maxUnsentBytes / 2),
                new StreamBudget(ledger.createTransientPool(maxUnsentBytes), runtime.getMonotonicNs()),
                ledger.createClientPool(ledger.getHeapBytes() / QUERY_HEAP_DIVISOR),
                ledger.createTransientPool(ledger.getHeapBytes() / FRAME_HEAP_DIVISOR),
                maxQueriesPerStream);
        ledger.addClientUsage(services.selectorQuota()::getByteCount);
        registry.gauge("skyline.gateway.unsent.bytes", services.streamBudget().pool, BytePool::getHeldBytes);
        this.explainer = new ExplainService(fleet, services);
        eventLoops.forEach(
                eventLoop -> loops.put(eventLoop, new WatchLoop(eventLoop, services, new DeliveryMeter(registry))));
        // Probes of several gateways that arrive together share the leaders' rounds of messages.
        workers.execute(freshness::sendProbe);
        TaskGuard.repeatWhile(
                eventLoops.getFirst(),
                () -> runtime.getTickSchedule().probe().computeDelayNanos(runtime),
                () -> !isClosed,
                this::onProbeTick);
    }

    private void onProbeTick() {
        boolean hasQueries = services.metrics().queryCount.get() > 0;
        int nodeCount = services.views().get().getNodeCount();
        if (services.runtime().getTickSchedule().holdsReplies()) {
            services.freshness()
                    .sendProbeUnlessConfirmed(services.fleet().findLatestConfirmation(), hasQueries, nodeCount);
        } else {
            services.freshness().sendProbeIfDue(hasQueries, nodeCount);
        }
    }

    /** Must be called on {@code eventLoop}, as must every method of the session. */
    public WatchSession openSession(ScheduledExecutorService eventLoop, MessageEncoder encoder, ClientStream stream) {
        WatchLoop loop = getLoop(eventLoop);
        MessageWriter writer = new MessageWriter(
                encoder, stream, services.freshness()::isStale, services::getMonotonicNs, loop::scheduleTask);
        WatchSession session = loop.openSession(writer);
        writer.setReadyHandler(session::onReady);
        return session;
    }

    /** Cancelling the result closes the query. */
    public CompletableFuture<SkylineResponse> querySkyline(SkylineRequest request) {
        ScheduledExecutorService eventLoop = selectRandomEventLoop(eventLoops);
        return new OneShotQuery(request, services).execute(getLoop(eventLoop), eventLoop, workers);
    }

    public CompletableFuture<ExplainResponse> explainTruck(ExplainRequest request) {
        return CompletableFuture.supplyAsync(() -> explainer.explainTruck(request), workers);
    }

    /** Measures when a random standing query gets {@code update}. */
    public void trackDelivery(SampledUpdate update) {
        List<ScheduledExecutorService> usedLoops = eventLoops.stream()
                .filter(eventLoop -> getLoop(eventLoop).hasSessions())
                .toList();
        if (!isClosing && !usedLoops.isEmpty()) {
            ScheduledExecutorService eventLoop = selectRandomEventLoop(usedLoops);
            eventLoop.execute(() -> getLoop(eventLoop).trackDelivery(update));
        }
    }

    /** Returns OK, or the reason why this gateway cannot keep the freshness promise yet.  */
    public Status checkReadiness() {
        if (!isClosing && services.fleet().isRestoring()) {
            // The restore must reach this gateway, also through a load balancer and after a restart.
            return Status.OK;
        }
        return isClosing
                ? WatchLoop.SHUTDOWN_STATUS
                : services.readiness()
                        .checkStatus(services.freshness().isEveryPartitionReachable(), services.getMonotonicNs());
    }

    public Reachability checkReachability() {
        return isClosing
                ? Reachability.UNSETTLED
                : services.readiness()
                        .checkReachability(
                                services.freshness(), this::areUnconfirmedReplicasReachable, services.getMonotonicNs());
    }

    /** Returns whether every partition has recently confirmed its sequence. */
    public boolean isEveryPartitionReachable() {
        return services.freshness().isEveryPartitionReachable();
    }

    /** Makes stale queries count for readiness again. A gateway's first check can precede all of its clients. */
    public void restartRecovery() {
        services.readiness().restartRecovery();
    }

    public boolean isClosing() {
        return isClosing;
    }

    public long getMonotonicNs() {
        return services.getMonotonicNs();
    }

    /** Ends every stream with UNAVAILABLE, gradually. Until its turn, a stream keeps getting frames. */
    @Override
    public void close() {
        isClosing = true;
        long durationNanos =
                Math.min(MAX_DRAIN_NANOS, services.metrics().queryCount.get() * DRAIN_NANOS_PER_QUERY);
        loops.forEach((eventLoop, loop) -> eventLoop.execute(() -> loop.drainSessions(durationNanos)));
        services.runtime().startTimer(Duration.ofNanos(durationNanos)).join();
        isClosed = true;
        loops.forEach((eventLoop, loop) -> CompletableFuture.runAsync(() -> TaskGuard.runLogged(loop::close), eventLoop)
                .join());
    }

    /** A node that control has marked as down leads no partition. */
    private boolean areUnconfirmedReplicasReachable() {
        ClusterView view = services.views().get();
        return services.freshness().listUnconfirmedPartitions(view.getPartitionCount()).stream()
                .map(view::getReplicaNodeIds)
                .allMatch(nodeIds -> {
                    List<Integer> unreachableIds = nodeIds.stream()
                            .filter(services.channels().getPeerHealth()::isUnreachable)
                            .toList();
                    return 2 * unreachableIds.size() <= nodeIds.size()
                            && unreachableIds.stream().allMatch(view::isNodeDown);
                });
    }

    private ScheduledExecutorService selectRandomEventLoop(List<ScheduledExecutorService> candidates) {
        return candidates.get(services.runtime().getRandom().nextInt(candidates.size()));
    }

    private WatchLoop getLoop(ScheduledExecutorService eventLoop) {
        return Objects.requireNonNull(loops.get(eventLoop), "eventLoop does not belong to this gateway");
    }
}

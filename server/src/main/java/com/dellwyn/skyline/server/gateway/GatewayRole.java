package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.server.backlog.BacklogMonitor;
import com.dellwyn.skyline.server.backlog.ClusterBacklog;
import com.dellwyn.skyline.server.cluster.ClusterAdmin;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.gateway.admission.PageReadQueue;
import com.dellwyn.skyline.server.gateway.admission.RequestAdmission;
import com.dellwyn.skyline.server.gateway.admission.RequestBudget;
import com.dellwyn.skyline.server.gateway.connection.PartialCommandBudget;
import com.dellwyn.skyline.server.gateway.watch.QueryService;
import com.dellwyn.skyline.server.memory.BytePool;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.transport.PeerChannels;
import com.google.common.collect.ImmutableList;
import com.linecorp.armeria.common.util.EventLoopGroups;
import com.linecorp.armeria.common.util.ThreadFactories;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.grpc.BindableService;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.protobuf.services.HealthStatusManager;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.util.ResourceLeakDetector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the public port: gRPC, HTTP with JSON, WebSocket, probes, metrics and the console. */
public final class GatewayRole implements AutoCloseable {
    /** Why a node that has rejoined, and whose queries are fresh, is not ready. */
    public static final String LOADING_ZONES_REASON = "the node's zones are still loading";

    private static final Duration HEALTH_INTERVAL = Duration.ofMillis(100);
    private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(200);
    private static final int MAX_STREAMS_PER_CONNECTION = 10_000;

    /** Unread unary responses may take this multiple of the limit for watch streams. */
    private static final int RESPONSE_LIMIT_FACTOR = 8;

    static {
        // Netty's default records a stack trace for every 128th buffer, which takes 4% of the event loops' time.
        if (System.getProperty("io.netty.leakDetection.level") == null) {
            ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
        }
    }

    private final EventLoopGroup eventLoops;
    private final NodeRuntime runtime;
    private final Executor workers;
    private final ClusterAdmin admin;
    private final QueryService queries;
    private final BacklogMonitor backlogs;
    private final PortDrain drain;
    private final Server server;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    /** Binds the port and starts serving. */
    public GatewayRole(
            int nodeId,
            NodeRuntime runtime,
            GatewayOptions options,
            Fleet fleet,
            PeerChannels channels,
            Supplier<ClusterView> views,
            ClusterAdmin admin,
            HeapLedger ledger,
            PrometheusMeterRegistry registry) {
        // Above the engine's priority: a loop that waits for a core looks to its clients like a failed gateway.
        eventLoops = EventLoopGroups.newEventLoopGroup(
                options.eventLoopCount(),
                ThreadFactories.builder("gateway")
                        .eventLoop(true)
                        .daemon(true)
                        .priority(Thread.MAX_PRIORITY)
                        .build());
        this.runtime = runtime;
        this.workers = runtime::startVirtualThread;
        this.admin = admin;
        drain = new PortDrain(runtime);
        GatewayOptions.Limits limits = options.limits();
        queries = new QueryService(
                nodeId,
                runtime,
                fleet,
                channels,
                views,
                ImmutableList.copyOf(eventLoops),
                registry,
                limits.maxQueriesPerStream(),
                limits.maxUnsentBytes(),
                ledger,
                admin::getClusterLoad);
        backlogs = new BacklogMonitor(runtime, channels, views);
        try {
            ServerBuilder builder = Server.builder()
                    .workerGroup(eventLoops, false)
                    .http2MaxStreamsPerConnection(MAX_STREAMS_PER_CONNECTION);
            RequestBudget budget = new RequestBudget(
                    limits.maxRequestBytes(),
                    ledger,
                    fleet::checkBulkCapacity,
                    eventLoops,
                    runtime::getMonotonicNs,
                    registry);
            registry.gauge("skyline.gateway.body.bytes", budget, RequestBudget::getHeldByteCount);
            ResponseBudget responses = new ResponseBudget(
                    ledger.createTransientPool(RESPONSE_LIMIT_FACTOR * limits.maxUnsentBytes()),
                    runtime::getMonotonicNs);
            registry.gauge("skyline.gateway.response.bytes", responses.pool(), BytePool::getHeldBytes);
            PartialCommandBudget partialCommands =
                    new PartialCommandBudget(limits.maxUnsentBytes(), runtime::getMonotonicNs);
            ledger.addTransientUsage(partialCommands.pool::getHeldBytes);
            registry.gauge("skyline.gateway.partial.command.bytes", partialCommands.pool, BytePool::getHeldBytes);
            PageReadQueue pageReads = new PageReadQueue(runtime, eventLoops, registry);
            ApiMetrics metrics = new ApiMetrics(registry, new UpdateTimer(runtime, registry, queries::trackDelivery));
            builder.decorator(metrics::serveTimed);
            RequestAdmission admission = new RequestAdmission(
                    () -> admin.getClusterLoad().getLag(), this::getBacklog, eventLoops, runtime, registry);
            new HttpApi(fleet, metrics, queries, admin, workers, admission, budget, responses, pageReads)
                    .addRoutes(builder);
            builder.service("/v1/watch", WebSocketWatchStream.createService(queries, partialCommands));
            GrpcRoutes grpc = new GrpcRoutes(builder, limits.maxRequestBytes());
            grpc.addApi(
                    new GrpcApi(fleet, metrics, queries, admin, workers, admission, responses, pageReads).bindService(),
                    budget,
                    partialCommands);
            grpc.addHealthAndReflection(createHealthService());
            OperatorRoutes.addProbes(builder, this::checkReadiness, this::checkNodeReadiness);
            OperatorRoutes.addReachability(builder, queries::checkReachability);
            registry.getPrometheusRegistry().register(new ClusterGauges(admin::getClusterLoad));
            OperatorRoutes.addMetrics(builder, registry, workers);
            OpenApiDocument.addRoute(builder);
            ConsoleRoute.addConsole(builder, GatewayRole.class.getClassLoader());
            drain.addTo(builder);
            server = PublicPort.startServer(builder, options, runtime::getMonotonicNs, registry);
        } catch (RuntimeException e) {
            queries.close();
            backlogs.close();
            stopEventLoops();
            Throwable cause = e instanceof CompletionException && e.getCause() != null ? e.getCause() : e;
            throw new IllegalStateException(
                    "cannot serve %s:%d: %s".formatted(options.host(), options.port(), cause.getMessage()), cause);
        }
        ledger.addClientUsage(() -> GatewayOptions.Limits.BYTES_PER_CONNECTION * server.numConnections());
        registry.gauge("skyline.gateway.connections", server, Server::numConnections);
    }

    List<String> listUnlistedRoutes() {
        return RouteTable.listUnlistedPatterns(server);
    }

    public int getPort() {
        return server.activeLocalPort();
    }

    /** Reports from now on that the gateway is not ready. See {@link PortDrain#announceShutdown}. */
    public void announceShutdown(@Nullable Duration delay) {
        drain.announceShutdown(delay);
    }

    /** Closes the port, lets calls finish, and ends the watch streams over up to 4 s, so that their clients reconnect elsewhere. */
    @Override
    public void close() {
        if (isClosed.getAndSet(true)) {
            return;
        }
        drain.finishCalls();
        queries.close();
        backlogs.close();
        // Armeria closes the port and the connections at once, then idles for 2 s before its acceptor thread ends.
        runtime.completeOnTimeout(
                        server.stop()
                                .whenCompleteAsync((_, _) -> stopEventLoops(), workers)
                                .thenApply(_ -> true),
                        false,
                        CLOSE_TIMEOUT)
                .join();
    }

    private BindableService createHealthService() {
        HealthStatusManager health = new HealthStatusManager();
        Runnable updateHealth = () -> {
            ServingStatus status = checkReadiness().isOk() ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
            health.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
            health.setStatus(SkylineGrpc.SERVICE_NAME, status);
            health.setStatus(
                    "skyline.partitions",
                    switch (queries.checkReachability()) {
                        case COMPLETE -> ServingStatus.SERVING;
                        case UNSETTLED -> ServingStatus.UNKNOWN;
                        case INCOMPLETE -> ServingStatus.NOT_SERVING;
                    });
        };
        updateHealth.run();
        TaskGuard.repeatTask(eventLoops, HEALTH_INTERVAL, updateHealth);
        return health.getHealthService();
    }

    /** Returns none while a partition is unreachable, because its pending updates would fill the admission's window. */
    private ClusterBacklog getBacklog() {
        ClusterBacklog backlog = backlogs.getBacklog();
        return queries.isEveryPartitionReachable() ? backlog : ClusterBacklog.NONE;
    }

    private Status checkReadiness() {
        Status nodeStatus = checkNodeReadiness();
        if (drain.isAnnounced()) {
            return nodeStatus;
        }
        Status status = queries.checkReadiness();
        if (nodeStatus.isOk() && admin.hasLoadedZones()) {
            return status;
        }
        queries.restartRecovery();
        if (!nodeStatus.isOk()) {
            return nodeStatus;
        }
        return status.isOk() ? Status.UNAVAILABLE.withDescription(LOADING_ZONES_REASON) : status;
    }

    private Status checkNodeReadiness() {
        if (drain.isAnnounced()) {
            return Status.UNAVAILABLE.withDescription("the gateway is shutting down");
        }
        return admin.hasRejoined()
                ? Status.OK
                : Status.UNAVAILABLE.withDescription(
                        admin.hasStorageFailure()
                                ? "the node's replicas cannot use data_dir, and status names the cause"
                                : "the node's replicas have not rejoined their groups");
    }

    private void stopEventLoops() {
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}

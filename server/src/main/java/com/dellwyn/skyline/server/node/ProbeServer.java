package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.cluster.ClusterAdmin;
import com.dellwyn.skyline.server.gateway.GatewayOptions;
import com.dellwyn.skyline.server.gateway.OperatorRoutes;
import com.dellwyn.skyline.server.gateway.PublicPort;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.linecorp.armeria.common.metric.NoopMeterRegistry;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.grpc.Status;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The public port of a node without the gateway role, or without a cluster: only the probes and the metrics. */
final class ProbeServer implements AutoCloseable {
    private static final int MAX_STREAMS_PER_CONNECTION = 100;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    private final InetSocketAddress address;
    private final Server server;

    private ProbeServer(
            GatewayOptions options,
            PrometheusMeterRegistry registry,
            MeterRegistry guardRegistry,
            Consumer<ServerBuilder> routes) {
        address = new InetSocketAddress(options.host(), options.port());
        ServerBuilder builder = Server.builder()
                .workerGroup(1)
                .meterRegistry(NoopMeterRegistry.get())
                .http2MaxStreamsPerConnection(MAX_STREAMS_PER_CONNECTION);
        routes.accept(builder);
        OperatorRoutes.addMetrics(builder, registry, SystemRuntime.INSTANCE::startVirtualThread);
        server = PublicPort.startServer(builder, options, SystemRuntime.INSTANCE::getMonotonicNs, guardRegistry);
    }

    static ProbeServer startForMember(GatewayOptions options, ClusterAdmin admin, PrometheusMeterRegistry registry) {
        Supplier<Status> readiness = () -> admin.hasRejoined() && admin.hasLoadedZones()
                ? Status.OK
                : Status.UNAVAILABLE.withDescription("the node's replicas or zones are still loading");
        return new ProbeServer(options, registry, registry, builder -> OperatorRoutes.addProbes(builder, readiness));
    }

    /** Answers every other request, {@code /readyz} included, with {@code UNAVAILABLE} and {@code reason}. */
    static ProbeServer startWhileWaiting(
            GatewayOptions options, Supplier<String> reason, PrometheusMeterRegistry registry) {
        // A gauge can be registered only once, and belongs to the server that follows this one.
        return new ProbeServer(
                options,
                registry,
                new SimpleMeterRegistry(),
                builder -> OperatorRoutes.addUnavailableRoutes(builder, reason));
    }

    /** Returns once another server can bind the port. */
    void releasePort() {
        CompletableFuture<Void> stop = server.stop();
        // The future of the stop completes 2 s after the port has closed.
        while (!stop.isDone() && !canBindPort()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Does not wait, because Armeria idles for 2 s after it has closed the port. */
    @Override
    public void close() {
        var unused = server.stop();
    }

    private boolean canBindPort() {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(address);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}

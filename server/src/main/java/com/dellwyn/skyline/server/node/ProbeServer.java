package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.cluster.ClusterAdmin;
import com.dellwyn.skyline.server.gateway.GatewayOptions;
import com.dellwyn.skyline.server.gateway.PublicPortGuard;
import com.dellwyn.skyline.server.runtime.SystemRuntime;
import com.dellwyn.skyline.server.security.TlsFiles;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.auth.AuthService;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;

/** The public port of a node without the gateway role: only the probes and the metrics. */
final class ProbeServer implements AutoCloseable {
    private static final int MAX_STREAMS_PER_CONNECTION = 100;

    private final Server server;

    ProbeServer(GatewayOptions options, ClusterAdmin admin, PrometheusMeterRegistry registry) {
        InetSocketAddress address = new InetSocketAddress(options.host(), options.port());
        ServerBuilder builder = Server.builder()
                .workerGroup(1)
                .maxNumConnections(options.limits().maxConnections())
                .http2MaxStreamsPerConnection(MAX_STREAMS_PER_CONNECTION)
                .disableServerHeader();
        new PublicPortGuard(options, SystemRuntime.INSTANCE::getMonotonicNs, registry).addTo(builder);
        TlsFiles tls = options.tls();
        if (tls == null) {
            builder.http(address);
        } else {
            builder.https(address).tls(tls.readKeyPair());
        }
        HttpService metrics = (_, _) -> HttpResponse.of("%s", registry.scrape());
        GatewayOptions.TokenVerifier verifier = options.tokenVerifier();
        if (verifier != null) {
            metrics = AuthService.builder()
                    .addOAuth2((_, token) -> CompletableFuture.completedFuture(
                            verifier.findAccessLevel(token.accessToken()).isPresent()))
                    .build(metrics);
        }
        server = builder.service("/healthz", (_, _) -> HttpResponse.of(HttpStatus.OK))
                .service(
                        "/readyz",
                        (_, _) -> HttpResponse.of(
                                admin.hasRejoined() && admin.hasLoadedZones()
                                        ? HttpStatus.OK
                                        : HttpStatus.SERVICE_UNAVAILABLE))
                .service("/metrics", metrics)
                .build();
        server.start().join();
    }

    /** Does not wait, because Armeria idles for 2 s after it has closed the port. */
    @Override
    public void close() {
        var unused = server.stop();
    }
}

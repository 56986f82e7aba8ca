package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.security.JwtVerifier;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.common.TlsProvider;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The settings and checks that the public port of every node has, whichever routes it serves. */
public final class PublicPort {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

    /** The longest JWT, and as much again for the cookies and the other headers of proxies. */
    private static final int MAX_HEADER_BYTES = 2 * JwtVerifier.MAX_TOKEN_LENGTH;

    private PublicPort() {}

    /** Binds the port, and serves the routes of {@code builder}. Each must be in the {@link RouteTable}. */
    public static Server startServer(
            ServerBuilder builder, GatewayOptions options, LongSupplier nanoClock, MeterRegistry registry) {
        InetSocketAddress address = new InetSocketAddress(options.host(), options.port());
        if (address.isUnresolved()) {
            throw new IllegalArgumentException("host \"%s\" does not resolve".formatted(options.host()));
        }
        Supplier<TlsKeyPair> tls = options.tls();
        if (tls != null) {
            builder.tlsProvider((TlsProvider) _ -> tls.get());
        }
        AuditLog audit = new AuditLog(nanoClock);
        AccessControl access = new AccessControl(options.tokenVerifier(), audit);
        OriginCheck origins =
                new OriginCheck(options, audit, address.getAddress().isLoopbackAddress());
        builder.port(address, tls == null ? SessionProtocol.HTTP : SessionProtocol.HTTPS)
                .maxRequestLength(options.limits().maxRequestBytes())
                .maxNumConnections(options.limits().maxConnections())
                .requestTimeout(REQUEST_TIMEOUT)
                .http1MaxHeaderSize(MAX_HEADER_BYTES)
                .http2MaxHeaderListSize(MAX_HEADER_BYTES)
                .idleTimeout(options.idleTimeout())
                .errorHandler(new Errors(options.limits().maxRequestBytes()))

                // Errors logs each failure that is not the client's.
                .unloggedExceptionsReportInterval(Duration.ZERO)

                // StreamResets replaces this limit, after whose GOAWAY gRPC clients report every call in flight as
                // RESOURCE_EXHAUSTED, which promises that an update was not applied.
                .http2MaxResetFramesPerWindow(0, 0)
                .disableServerHeader()
                .setHeader(HttpHeaderNames.X_CONTENT_TYPE_OPTIONS, "nosniff")
                .setHeader("cross-origin-resource-policy", "same-origin")

                // A request passes the decorators from the last to the first.
                .decorator(UnusedInput::serveChecked)
                .decorator(access::serveAuthorized)
                .decorator(origins::serveAllowedOrigins);
        new PublicPortGuard(options, access, nanoClock, registry).addTo(builder);
        Server server = builder.build();
        server.start().join();
        return server;
    }
}

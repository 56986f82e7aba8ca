package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.security.TokenVerifier;
import com.dellwyn.skyline.server.transport.FileDescriptors;
import com.linecorp.armeria.common.TlsKeyPair;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a gateway's public port.
 *
 * @param port 0 selects a free port
 * @param tls returns the certificate for the next handshake; null serves plain text
 * @param tokenVerifier null allows every request
 * @param allowedOrigins the origins besides its own whose pages may call the gateway
 */
public record GatewayOptions(
        String host,
        int port,
        @Nullable Supplier<TlsKeyPair> tls,
        @Nullable TokenVerifier tokenVerifier,
        Limits limits,
        Set<String> allowedOrigins,
        Duration idleTimeout,
        int eventLoopCount) {
    /** Above the 600 s for which Google's load balancers reuse a connection, the longest of the common ones. */
    public static final Duration DEFAULT_IDLE_TIMEOUT = Duration.ofSeconds(620);

    public GatewayOptions(
            String host,
            int port,
            @Nullable Supplier<TlsKeyPair> tls,
            @Nullable TokenVerifier tokenVerifier,
            Limits limits,
            Set<String> allowedOrigins,
            Duration idleTimeout) {
        this(host, port, tls, tokenVerifier, limits, allowedOrigins, idleTimeout, 2);
    }

    public GatewayOptions(
            String host,
            int port,
            @Nullable Supplier<TlsKeyPair> tls,
            @Nullable TokenVerifier tokenVerifier,
            Limits limits) {
        this(host, port, tls, tokenVerifier, limits, Set.of());
    }

    GatewayOptions(
            String host,
            int port,
            @Nullable Supplier<TlsKeyPair> tls,
            @Nullable TokenVerifier tokenVerifier,
            Limits limits,
            Set<String> allowedOrigins) {
        this(host, port, tls, tokenVerifier, limits, allowedOrigins, DEFAULT_IDLE_TIMEOUT);
    }

    /** {@code maxUnsentBytes} is the sum over all watch streams past which those that do not read lose their share. */
    public record Limits(int maxRequestBytes, int maxQueriesPerStream, int maxConnections, long maxUnsentBytes) {
        /** The heap usage of an idle connection. */
        static final long BYTES_PER_CONNECTION = 8 << 10;

        private static final long MAX_CONNECTION_COUNT =
                Math.min(20_000, Runtime.getRuntime().maxMemory() / 6 / BYTES_PER_CONNECTION);

        public static final Limits DEFAULT = createDefault(FileDescriptors.getMaxCount());

        /** Clients leave a quarter of the file descriptors to the log, the snapshots and the peers. */
        static Limits createDefault(long maxFileDescriptorCount) {
            // An unlimited count is reported as -1.
            long connectionCount = maxFileDescriptorCount < 0 ? Long.MAX_VALUE : maxFileDescriptorCount / 4 * 3;
            return new Limits(
                    32 << 20,
                    10_000,
                    (int) Math.min(MAX_CONNECTION_COUNT, connectionCount),
                    Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 32));
        }
    }

    /**
     * Returns these options with the event loops for a node of {@code coreCount} cores. Each loop has its own coordinator
     * streams, so each costs CPU time. The property {@code skyline.gatewayThreads} overrides the count, for a gateway
     * whose loops are saturated while its node has idle cores. See journal/gateway-fan-out.md.
     */
    public GatewayOptions fitEventLoops(int coreCount, boolean runsEngines) {
        int loopCount = Math.clamp(
                coreCount / (runsEngines ? 5 : 2), Runtime.getRuntime().availableProcessors() > 2 ? 2 : 1, 16);
        return new GatewayOptions(
                host,
                port,
                tls,
                tokenVerifier,
                limits,
                allowedOrigins,
                idleTimeout,
                Integer.getInteger("skyline.gatewayThreads", loopCount));
    }

    /** Returns options without TLS or tokens, with the default limits. */
    public static GatewayOptions createPlaintext(String host, int port) {
        return new GatewayOptions(host, port, null, null, Limits.DEFAULT);
    }
}

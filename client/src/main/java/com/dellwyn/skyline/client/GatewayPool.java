package com.dellwyn.skyline.client;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Selects gateways in rotation, skips those that failed recently, and opens channels to them. */
final class GatewayPool implements AutoCloseable {
    private static final int MAX_MESSAGE_BYTES = 1 << 30;
    private static final long EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(1);
    // Each probe of an unresponsive gateway delays a request by a whole attempt timeout.
    private static final long TIMEOUT_EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final int MAX_ALTERNATIVE_COUNT = 2;
    private static final long KEEP_ALIVE_SECONDS = 20;

    private final List<Gateway> gateways;
    private final Metadata headers = new Metadata();
    private final @Nullable SslContext sslContext;
    private int streamIndex;
    private int requestIndex;
    private boolean closed;

    static final class Gateway {
        final URI url;
        private @Nullable ManagedChannel sharedChannel;
        private long excludedUntilNanos = System.nanoTime();

        private Gateway(URI url) {
            this.url = url;
        }
    }

    GatewayPool(ClientOptions options) {
        gateways = options.urls.stream().map(Gateway::new).toList();
        streamIndex = ThreadLocalRandom.current().nextInt(gateways.size());
        requestIndex = streamIndex;
        if (options.token != null) {
            headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + options.token);
        }
        sslContext = options.urls.stream().anyMatch(GatewayPool::usesTls) ? createSslContext(options) : null;
    }

    synchronized Gateway selectForRequest() {
        requestIndex = findNextIndex(requestIndex);
        return gateways.get(requestIndex);
    }

    synchronized Gateway selectForStream() {
        streamIndex = findNextIndex(streamIndex);
        return gateways.get(streamIndex);
    }

    /** Returns a few gateways other than {@code gateway}, at random. */
    List<Gateway> listAlternatives(Gateway gateway) {
        List<Gateway> others = new ArrayList<>(gateways);
        others.remove(gateway);
        Collections.shuffle(others);
        return others.subList(0, Math.min(others.size(), MAX_ALTERNATIVE_COUNT));
    }

    synchronized void recordFailure(Gateway gateway, Status status) {
        boolean timedOut = status.getCode() == Status.Code.DEADLINE_EXCEEDED;
        gateway.excludedUntilNanos = System.nanoTime() + (timedOut ? TIMEOUT_EXCLUSION_NANOS : EXCLUSION_NANOS);
        resetConnectBackoff(gateway);
    }

    synchronized void resetConnectBackoff(Gateway gateway) {
        if (gateway.sharedChannel != null) {
            // Callers apply their own backoff. That of gRPC grows to two minutes.
            gateway.sharedChannel.resetConnectBackoff();
        }
    }

    /** Returns the channel that all requests to {@code gateway} share. */
    synchronized ManagedChannel getSharedChannel(Gateway gateway) {
        if (closed) {
            throw new IllegalStateException("the client is closed");
        }
        if (gateway.sharedChannel == null) {
            gateway.sharedChannel = configureChannel(gateway.url)
                    .keepAliveTime(KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
                    .build();
        }
        return gateway.sharedChannel;
    }

    /** Opens a connection that the caller shuts down. All channels of the process share one event loop group. */
    ManagedChannel openChannel(Gateway gateway, Executor callbackExecutor) {
        return configureChannel(gateway.url).executor(callbackExecutor).build();
    }

    @Override
    public synchronized void close() {
        closed = true;
        for (Gateway gateway : gateways) {
            if (gateway.sharedChannel != null) {
                gateway.sharedChannel.shutdownNow();
            }
        }
    }

    private int findNextIndex(int previousIndex) {
        long nowNanos = System.nanoTime();
        for (int offset = 1; offset <= gateways.size(); offset++) {
            int index = (previousIndex + offset) % gateways.size();
            if (nowNanos - gateways.get(index).excludedUntilNanos >= 0) {
                return index;
            }
        }
        return (previousIndex + 1) % gateways.size();
    }

    private NettyChannelBuilder configureChannel(URI url) {
        int defaultPort = usesTls(url) ? 443 : 80;
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(
                        url.getHost(), url.getPort() < 0 ? defaultPort : url.getPort())
                .disableRetry()
                .disableServiceConfigLookUp()
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
        return usesTls(url) ? builder.sslContext(sslContext) : builder.usePlaintext();
    }

    private static boolean usesTls(URI url) {
        return url.getScheme().equals("https");
    }

    private static SslContext createSslContext(ClientOptions options) {
        try {
            SslContextBuilder builder = GrpcSslContexts.forClient();
            if (options.caCertificate != null) {
                builder.trustManager(options.caCertificate.toFile());
            }
            return builder.build();
        } catch (IOException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "the CA certificate is " + options.caCertificate + "; expected a readable PEM certificate file", e);
        }
    }
}

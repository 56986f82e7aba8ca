package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineGrpc.SkylineBlockingStub;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Selects gateways in rotation, skips those that are silent, slow or cut off or failed recently, and opens channels to them. */
final class GatewayPool implements AutoCloseable {
    private static final int MAX_MESSAGE_BYTES = 1 << 30;
    private static final long EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(1);
    // Each probe of an unresponsive gateway delays a request by a whole attempt timeout.
    private static final long TIMEOUT_EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final int MAX_ALTERNATIVE_COUNT = 2;

    /** The minimum of gRPC. Only a ping reveals a dead connection to an export after its first page. */
    private static final long KEEP_ALIVE_SECONDS = 10;

    private final List<Gateway> gateways;
    private final List<ClientInterceptor> tokenInterceptors = new ArrayList<>();
    private final @Nullable TrustedAuthority authority;
    private final long pingTimeoutMs;
    private final Map<Gateway, SharedChannel> sharedChannels = new HashMap<>();
    private final Set<ManagedChannel> pageChannels = ConcurrentHashMap.newKeySet();
    private final Map<Gateway, Long> exclusionEndsNanos = new HashMap<>();
    private final EventLoops eventLoops = new EventLoops();
    private final Thread monitor;
    private long streamCount;
    private int streamIndex;
    private int requestIndex;
    private boolean closed;

    GatewayPool(ClientOptions options) {
        gateways = options.urls.stream().map(Gateway::new).toList();
        streamIndex = ThreadLocalRandom.current().nextInt(gateways.size());
        requestIndex = streamIndex;
        pingTimeoutMs = 2 * Longs.constrainToRange(options.attemptTimeout.toMillis(), 1, Integer.MAX_VALUE);
        if (options.token != null) {
            tokenInterceptors.add(
                    MetadataUtils.newAttachHeadersInterceptor(TokenInterceptor.createHeaders(options.token)));
        } else if (options.tokenProvider != null) {
            tokenInterceptors.add(new TokenInterceptor(options.tokenProvider, options.monotonicClockNanos));
        }
        authority = options.urls.stream().anyMatch(GatewayPool::usesTls)
                ? new TrustedAuthority(options.caCertificate)
                : null;
        monitor = Threads.createThread(
                "skyline-gateway-monitor",
                new GatewayMonitor(
                        gateways,
                        eventLoops,
                        gateway -> openChannel(gateway, selectLoop()),
                        this::abandonConnection,
                        this::listAlternatives,
                        options.silenceTimeout));
        if (gateways.size() > 1) {
            monitor.start();
        }
    }

    /**
     * Skips a gateway with more pending requests than the mean, so a slow one gets requests only as fast as it answers them.
     * Selecting the minimum instead would send all requests to a gateway that fails them at once. A recovering gateway is skipped
     * too, because it would answer late.
     */
    synchronized Gateway selectForRequest() {
        long nowNanos = System.nanoTime();
        boolean skipsRecovering =
                gateways.stream().anyMatch(gateway -> isPreferred(gateway, nowNanos) && !gateway.isRecovering());
        Predicate<Gateway> isEligible = gateway -> !(skipsRecovering && gateway.isRecovering());
        double meanRequestCount = gateways.stream()
                .filter(gateway -> isPreferred(gateway, nowNanos) && isEligible.test(gateway))
                .mapToInt(gateway -> gateway.pendingRequestCount.get())
                .average()
                .orElse(Double.POSITIVE_INFINITY);
        for (int count = 0; count < gateways.size(); count++) {
            requestIndex = findNextIndex(requestIndex);
            Gateway gateway = gateways.get(requestIndex);
            if (isEligible.test(gateway) && gateway.pendingRequestCount.get() <= meanRequestCount) {
                break;
            }
        }
        return gateways.get(requestIndex);
    }

    /** Returns whether requests now go to other gateways than {@code gateway}, which has failed or is not usable. */
    synchronized boolean isBypassed(Gateway gateway) {
        long nowNanos = System.nanoTime();
        return !isPreferred(gateway, nowNanos) && gateways.stream().anyMatch(other -> isPreferred(other, nowNanos));
    }

    /** Each rotation starts at a random gateway, so that a periodic pattern of costly streams does not load only a few. */
    synchronized Gateway selectForStream() {
        if (streamCount > 0 && streamCount % gateways.size() == 0 && gateways.size() > 2) {
            streamIndex += ThreadLocalRandom.current().nextInt(gateways.size() - 1);
        }
        streamCount++;
        streamIndex = findNextIndex(streamIndex);
        return gateways.get(streamIndex);
    }

    /** Returns a few gateways other than {@code gateway}, at random. */
    List<Gateway> listAlternatives(Gateway gateway) {
        List<Gateway> others = new ArrayList<>(gateways);
        others.removeIf(other -> other == gateway || !other.isUsable());
        Collections.shuffle(others);
        return others.subList(0, Math.min(others.size(), MAX_ALTERNATIVE_COUNT));
    }

    synchronized void recordFailure(Gateway gateway, Status status) {
        if (status.getCause() instanceof SSLException && authority != null && authority.reloadFile()) {
            // A channel keeps its context. The calls in progress continue.
            sharedChannels.values().forEach(shared -> shared.channel.shutdown());
            sharedChannels.clear();
        }
        gateway.needsCutOffCheck = true;
        if (status.getCode() == Status.Code.UNAVAILABLE) {
            gateway.startRecovery();
        }
        boolean timedOut = status.getCode() == Status.Code.DEADLINE_EXCEEDED;
        exclusionEndsNanos.put(gateway, System.nanoTime() + (timedOut ? TIMEOUT_EXCLUSION_NANOS : EXCLUSION_NANOS));
        resetConnectBackoff(gateway);
    }

    synchronized void resetConnectBackoff(Gateway gateway) {
        SharedChannel shared = sharedChannels.get(gateway);
        if (shared != null) {
            // Callers apply their own backoff. That of gRPC grows to two minutes.
            shared.channel.resetConnectBackoff();
        }
    }

    /** Runs {@code call} on the channel that all requests share. It fails with UNAVAILABLE if the gateway falls silent. */
    <T> T callGateway(Gateway gateway, long timeoutNanos, Function<SkylineBlockingStub, T> call) {
        SharedChannel shared = getSharedChannel(gateway);
        long startNanos = System.nanoTime();
        SkylineBlockingStub stub =
                SkylineGrpc.newBlockingStub(shared.channel).withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS);
        try {
            T result = monitorCall(gateway, () -> call.apply(stub));
            shared.recordResponse();
            return result;
        } catch (StatusRuntimeException e) {
            if (e.getStatus().getCode() == Status.Code.DEADLINE_EXCEEDED) {
                reconnectSilentChannels(startNanos);
            }
            throw e;
        }
    }

    /**
     * Waits for the first page of {@code call}, which gets a connection of its own: a proxy can stop reading a whole connection
     * while one of its streams is not consumed. Closing the result cancels the call.
     */
    <P> Stream<P> openPageStream(Gateway gateway, long timeoutNanos, Function<SkylineBlockingStub, Iterator<P>> call) {
        ManagedChannel channel;
        synchronized (this) {
            requireOpen();
            channel = openCallChannel(gateway);
            pageChannels.add(channel);
        }
        Runnable closer = () -> {
            channel.shutdownNow();
            pageChannels.remove(channel);
        };
        var timer = new CompletableFuture<Boolean>().completeOnTimeout(true, timeoutNanos, TimeUnit.NANOSECONDS);
        var unused = timer.thenAccept(isExpired -> {
            if (isExpired) {
                closer.run();
            }
        });
        try {
            Iterator<P> pages = monitorCall(gateway, () -> {
                Iterator<P> attempt = call.apply(SkylineGrpc.newBlockingStub(channel));
                return attempt.hasNext() ? attempt : Collections.emptyIterator();
            });
            if (timer.complete(false)) {
                return Streams.stream(pages).onClose(closer);
            }
        } catch (RuntimeException e) {
            if (timer.complete(false)) {
                closer.run();
                throw e;
            }
        }
        throw Status.DEADLINE_EXCEEDED.asRuntimeException();
    }

    /** Cancels {@code call} if the gateway becomes unusable before it returns. */
    private static <T> T monitorCall(Gateway gateway, Supplier<T> call) {
        // The context stays open after a success, because the result can be a stream.
        Context.CancellableContext context = Context.current().withCancellation();
        Consumer<Status> cancelHandler = status -> context.cancel(status.asException());
        gateway.addCall(cancelHandler);
        gateway.pendingRequestCount.incrementAndGet();
        Context previous = context.attach();
        try {
            T result = call.get();
            gateway.recordResponse();
            return result;
        } finally {
            context.detach(previous);
            gateway.pendingRequestCount.decrementAndGet();
            gateway.removeCall(cancelHandler);
        }
    }

    EventLoops.Loop selectLoop() {
        return eventLoops.selectLoop();
    }

    /** Opens a connection that the caller shuts down. Its callbacks run on {@code loop}. */
    ManagedChannel openChannel(Gateway gateway, EventLoops.Loop loop) {
        return loop.configureChannel(configureChannel(gateway.url))
                .directExecutor()
                .build();
    }

    @Override
    public synchronized void close() {
        closed = true;
        monitor.interrupt();
        sharedChannels.values().forEach(shared -> shared.channel.shutdownNow());
        pageChannels.forEach(ManagedChannel::shutdownNow);
        eventLoops.close();
    }

    synchronized boolean isClosed() {
        return closed;
    }

    synchronized void requireOpen() {
        if (closed) {
            throw new IllegalStateException("the client is closed");
        }
    }

    private synchronized SharedChannel getSharedChannel(Gateway gateway) {
        requireOpen();
        return sharedChannels.computeIfAbsent(gateway, unused -> new SharedChannel(openCallChannel(gateway)));
    }

    private ManagedChannel openCallChannel(Gateway gateway) {
        return selectLoop()
                .configureChannel(configureChannel(gateway.url))
                .keepAliveTime(KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(pingTimeoutMs, TimeUnit.MILLISECONDS)
                .build();
    }

    /** One fault can break all connections, and an attempt timeout on each would use up a call's timeout. */
    private synchronized void reconnectSilentChannels(long startNanos) {
        sharedChannels.values().forEach(shared -> shared.reconnectIfSilentSince(startNanos));
    }

    /** Later calls open a new connection, because TCP retries the old one less and less often. */
    private synchronized void abandonConnection(Gateway gateway) {
        SharedChannel shared = sharedChannels.get(gateway);
        if (shared != null) {
            shared.channel.enterIdle();
        }
    }

    /** Prefers a gateway without a recent failure, and then one that is usable. */
    private int findNextIndex(int previousIndex) {
        long nowNanos = System.nanoTime();
        int fallbackIndex = -1;
        for (int offset = 1; offset <= gateways.size(); offset++) {
            int index = (previousIndex + offset) % gateways.size();
            Gateway gateway = gateways.get(index);
            if (isPreferred(gateway, nowNanos)) {
                return index;
            }
            if (gateway.isUsable() && fallbackIndex < 0) {
                fallbackIndex = index;
            }
        }
        return fallbackIndex < 0 ? (previousIndex + 1) % gateways.size() : fallbackIndex;
    }

    private boolean isPreferred(Gateway gateway, long nowNanos) {
        return gateway.isUsable() && nowNanos - exclusionEndsNanos.getOrDefault(gateway, nowNanos) >= 0;
    }

    private NettyChannelBuilder configureChannel(URI url) {
        int defaultPort = usesTls(url) ? 443 : 80;
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(
                        url.getHost(), url.getPort() < 0 ? defaultPort : url.getPort())
                .disableRetry()
                .disableServiceConfigLookUp()
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .intercept(tokenInterceptors)
                .intercept(new ShutdownRaceInterceptor());
        return authority != null && usesTls(url)
                ? builder.sslContext(authority.getSslContext())
                : builder.usePlaintext();
    }

    private static boolean usesTls(URI url) {
        return url.getScheme().equals("https");
    }
}

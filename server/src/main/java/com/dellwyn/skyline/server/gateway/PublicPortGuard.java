package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.gateway.connection.ConnectionGuard;
import com.dellwyn.skyline.server.gateway.connection.SlicedReads;
import com.dellwyn.skyline.server.transport.AnonymousBudget;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.stream.ClosedStreamException;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/** Bounds what the connections of a public port cost in sum, whichever routes they call. Thread-safe. */
final class PublicPortGuard {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    private static final long MAX_ANONYMOUS_BYTES = Math.min(64 << 20, HEAP_BYTES / 16);

    /** An idle TLS connection takes tens of KiB, mostly outside the heap. */
    private static final int MAX_ANONYMOUS_COUNT = Math.clamp(HEAP_BYTES / (512 << 10), 256, 4_096);

    /** A process that opens thousands of TLS connections at once takes seconds to send its first token. */
    private static final Duration MAX_ACCEPT_DELAY = Duration.ofSeconds(10);

    /** A request takes about 8 KiB apart from its body, so these take a quarter of the heap. */
    private static final long MAX_REQUEST_COUNT = HEAP_BYTES / 4 / (8 << 10);

    /** Unlike the budget, this includes the requests of closed HTTP/1 connections, which Armeria keeps for 1 s. */
    private static final long MAX_ANONYMOUS_REQUEST_COUNT =
            MAX_ANONYMOUS_BYTES / ConnectionGuard.HELD_BYTES_PER_REQUEST;

    /** A connection with at most this many requests is served also above those two limits. */
    private static final int LIGHT_REQUEST_COUNT = 16;

    private static final AttributeKey<ConnectionGuard> GUARD = AttributeKey.valueOf(PublicPortGuard.class, "guard");

    private final AccessControl access;
    private final boolean requiresTokens;
    private final LongSupplier nanoClock;
    private final AnonymousBudget budget;
    private final AtomicInteger authenticatedRequestCount = new AtomicInteger();

    /** Counted apart, so that they never cause the refusal of a client with a token. */
    private final AtomicInteger anonymousRequestCount = new AtomicInteger();

    PublicPortGuard(GatewayOptions options, AccessControl access, LongSupplier nanoClock, MeterRegistry registry) {
        this.access = access;
        requiresTokens = options.tokenVerifier() != null;
        this.nanoClock = nanoClock;
        budget = new AnonymousBudget(
                MAX_ANONYMOUS_COUNT,
                options.limits().maxConnections(),
                MAX_ANONYMOUS_BYTES,
                MAX_ACCEPT_DELAY,
                nanoClock);
        registry.gauge("skyline.gateway.anonymous.connections", budget, AnonymousBudget::getConnectionCount);
        registry.gauge("skyline.gateway.anonymous.bytes", budget, AnonymousBudget::getHeldByteCount);
        registry.gauge(
                "skyline.gateway.open.requests",
                this,
                guard -> guard.authenticatedRequestCount.get() + guard.anonymousRequestCount.get());
    }

    /** Must follow the server's other decorators, so that it sees the requests that they refuse. */
    void addTo(ServerBuilder server) {
        server.childChannelPipelineCustomizer(this::guardConnection).decorator(this::serveRequest);
    }

    static void resetConnection(Channel channel) {
        channel.eventLoop().execute(channel.attr(GUARD).get()::closeConnection);
    }

    private void guardConnection(ChannelPipeline pipeline) {
        pipeline.channel().config().setRecvByteBufAllocator(new SlicedReads(nanoClock));
        ConnectionGuard guard = new ConnectionGuard(pipeline.channel(), budget, nanoClock);
        pipeline.channel().attr(GUARD).set(guard);
        if (!requiresTokens) {
            guard.onAuthenticated();
        } else {
            Channel acceptor = pipeline.channel().parent();
            acceptor.eventLoop()
                    .execute(() -> budget.limitConnections(acceptor.eventLoop(), acceptor.config()::setAutoRead));
        }
        pipeline.addFirst(guard);
    }

    private HttpResponse serveRequest(HttpService delegate, ServiceRequestContext context, HttpRequest request)
            throws Exception {
        Channel channel = Objects.requireNonNull(context.log().partial().channel());
        if (!channel.isOpen()) {
            return HttpResponse.ofFailure(ClosedStreamException.get());
        }
        ConnectionGuard guard = channel.attr(GUARD).get();
        if (guard.isAnonymous() && access.hasValidToken(request.headers())) {
            guard.onAuthenticated();
        }
        AtomicInteger requestCount = guard.isAnonymous() ? anonymousRequestCount : authenticatedRequestCount;
        int totalCount = requestCount.incrementAndGet();
        guard.onRequestStart(request.headers());
        var _ = context.log().whenComplete().thenRun(() -> {
            requestCount.decrementAndGet();
            guard.onRequestEnd();
        });
        long maxCount = guard.isAnonymous() ? MAX_ANONYMOUS_REQUEST_COUNT : MAX_REQUEST_COUNT;
        if (totalCount <= maxCount || guard.getRequestCount() <= LIGHT_REQUEST_COUNT) {
            return delegate.serve(context, request);
        }
        // Unread refusals take memory too.
        if (guard.isAnonymous() || totalCount > 2 * maxCount) {
            guard.closeConnection();
        }
        return Errors.createRefusal(
                request,
                Status.RESOURCE_EXHAUSTED.withDescription(
                        "the gateway already has the maximum of %d requests in progress".formatted(maxCount)));
    }
}

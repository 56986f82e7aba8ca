package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Takes a gateway out of service without failing a request, in two steps. A load balancer that polls {@code /readyz} gets
 * time to notice. One that does not gets refused connections, while the requests that it has sent finish. Thread-safe.
 */
final class PortDrain {
    /** HAProxy's default takes three failed checks, 2 s apart. */
    private static final Duration DEFAULT_DELAY = Duration.ofSeconds(7);

    /**
     * Two successful probes whose interval is within these bounds indicate a load balancer. A start script stops at its
     * first success.
     */
    private static final long MIN_PROBE_GAP_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long MAX_PROBE_GAP_NS = TimeUnit.SECONDS.toNanos(35);

    private static final Duration MAX_FINISH_TIME = Duration.ofSeconds(2);

    /** A busy connection of a proxy carries another request within this time, whose response ends the connection. */
    private static final Duration QUIET_TIME = Duration.ofMillis(100);

    private final NodeRuntime runtime;
    private final AtomicInteger callCount = new AtomicInteger();
    private volatile @Nullable Channel listener;
    private volatile boolean isAnnounced;
    private volatile CompletableFuture<?> delayEnd = CompletableFuture.completedFuture(null);
    private volatile boolean isListenerClosed;
    private volatile boolean hasRecentCall;
    private @Nullable Long lastProbeNs;
    private boolean isPolled;

    PortDrain(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    void addTo(ServerBuilder server) {
        server.childChannelPipelineCustomizer(
                        pipeline -> listener = pipeline.channel().parent())
                .decorator(this::serveRequest);
    }

    /** Returns whether the gateway must report that it is not ready. */
    boolean isAnnounced() {
        return isAnnounced;
    }

    /** {@link #finishCalls} will wait until {@code delay} has passed. If that is null, it waits only for a load balancer. */
    void announceShutdown(@Nullable Duration delay) {
        isAnnounced = true;
        if (delay != null || hasLoadBalancer()) {
            delayEnd = runtime.startTimer(delay == null ? DEFAULT_DELAY : delay);
        }
    }

    /** Refuses new connections, and blocks until no call other than a stream is in progress. */
    void finishCalls() {
        isAnnounced = true;
        delayEnd.join();
        isListenerClosed = true;
        Channel channel = listener;
        if (channel == null) {
            return;
        }
        channel.close().awaitUninterruptibly();
        long startNs = runtime.getMonotonicNs();
        do {
            hasRecentCall = callCount.get() > 0;
            runtime.startTimer(QUIET_TIME).join();
        } while (hasRecentCall && runtime.getMonotonicNs() - startNs < MAX_FINISH_TIME.toNanos());
    }

    private HttpResponse serveRequest(HttpService delegate, ServiceRequestContext context, HttpRequest request)
            throws Exception {
        RouteTable.Rule rule = RouteTable.getRule(context);
        if (context.path().equals("/readyz")) {
            var _ = context.log().whenComplete().thenAccept(log -> {
                if (log.responseStatus().equals(HttpStatus.OK)) {
                    recordProbe();
                }
            });
        } else if (rule.scope() != null && !rule.isStream()) {
            callCount.incrementAndGet();
            var _ = context.log().whenComplete().thenRun(callCount::decrementAndGet);
            if (isListenerClosed) {
                hasRecentCall = true;
                // Sends "Connection: close" or a GOAWAY. Streams that share the connection continue.
                var _ = context.initiateConnectionShutdown();
            }
        }
        return delegate.serve(context, request);
    }

    private synchronized void recordProbe() {
        long nowNs = runtime.getMonotonicNs();
        if (lastProbeNs == null || nowNs - lastProbeNs >= MIN_PROBE_GAP_NS) {
            isPolled = lastProbeNs != null && nowNs - lastProbeNs <= MAX_PROBE_GAP_NS;
            lastProbeNs = nowNs;
        }
    }

    private synchronized boolean hasLoadBalancer() {
        return isPolled && lastProbeNs != null && runtime.getMonotonicNs() - lastProbeNs <= MAX_PROBE_GAP_NS;
    }
}

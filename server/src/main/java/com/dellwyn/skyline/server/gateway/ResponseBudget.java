package com.dellwyn.skyline.server.gateway;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the encoded unary responses that clients have not read, which a gRPC call without a deadline holds for ever. Past
 * the limit, the connection that holds the most is reset, and a stalled one before any other. One response alone may exceed the
 * limit. Thread-safe.
 */
final class ResponseBudget {
    /** The limit on requests in progress bounds the smaller responses. */
    private static final int MIN_COUNTED_BYTES = 4 << 10;

    /** A connection is stalled once its oldest response is {@link #STALL_TIMEOUT_NS} older than all need at this rate. */
    private static final int MIN_BYTES_PER_SECOND = 64 << 10;

    private static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private record Response(int byteCount, long startNs) {}

    private record Backlog(Channel channel, long byteCount, boolean isStalled) {}

    private final long maxByteCount;
    private final LongSupplier nanoClock;
    private final Table<Channel, ServiceRequestContext, Response> responses = HashBasedTable.create();
    private long heldByteCount;

    ResponseBudget(long maxByteCount, LongSupplier nanoClock) {
        this.maxByteCount = maxByteCount;
        this.nanoClock = nanoClock;
    }

    synchronized long getHeldByteCount() {
        return heldByteCount;
    }

    /** Charges the request's only response until it is sent, or the request fails. */
    void addResponse(ServiceRequestContext context, int byteCount) {
        if (byteCount >= MIN_COUNTED_BYTES) {
            Channel channel = Objects.requireNonNull(context.log().partial().channel());
            addBytes(channel, context, byteCount);
            var _ = context.log().whenComplete().thenRun(() -> removeBytes(channel, context));
        }
    }

    private synchronized void addBytes(Channel channel, ServiceRequestContext context, int byteCount) {
        if (!channel.isOpen()) {
            return;
        }
        responses.put(channel, context, new Response(byteCount, nanoClock.getAsLong()));
        heldByteCount += byteCount;
        while (heldByteCount > maxByteCount && responses.size() > 1) {
            Backlog victim = Collections.max(
                    responses.rowKeySet().stream().map(this::measureBacklog).toList(),
                    Comparator.comparing(Backlog::isStalled).thenComparingLong(Backlog::byteCount));
            heldByteCount -= victim.byteCount();
            responses.row(victim.channel()).clear();
            PublicPortGuard.resetConnection(victim.channel());
        }
    }

    private synchronized void removeBytes(Channel channel, ServiceRequestContext context) {
        Response response = responses.remove(channel, context);
        heldByteCount -= response == null ? 0 : response.byteCount();
    }

    private Backlog measureBacklog(Channel channel) {
        long nowNs = nanoClock.getAsLong();
        long byteCount = 0;
        long maxAgeNs = 0;
        for (Response response : responses.row(channel).values()) {
            byteCount += response.byteCount();
            maxAgeNs = Math.max(maxAgeNs, nowNs - response.startNs());
        }
        long transferNs = TimeUnit.SECONDS.toNanos(byteCount) / MIN_BYTES_PER_SECOND;
        return new Backlog(channel, byteCount, maxAgeNs > STALL_TIMEOUT_NS + transferNs);
    }
}

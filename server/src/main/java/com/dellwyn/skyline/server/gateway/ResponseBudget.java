package com.dellwyn.skyline.server.gateway;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Comparator;
import java.util.Objects;

/**
 * Bounds the encoded unary responses that clients have not read, which a gRPC call without a deadline holds for ever. Past
 * the limit, the connection that holds the most is reset. One response alone may exceed the limit. Thread-safe.
 */
final class ResponseBudget {
    /** The limit on requests in progress bounds the smaller responses. */
    private static final int MIN_COUNTED_BYTES = 4 << 10;

    private final long maxByteCount;
    private final Table<Channel, ServiceRequestContext, Integer> byteCounts = HashBasedTable.create();
    private long heldByteCount;

    ResponseBudget(long maxByteCount) {
        this.maxByteCount = maxByteCount;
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
        byteCounts.put(channel, context, byteCount);
        heldByteCount += byteCount;
        while (heldByteCount > maxByteCount && byteCounts.size() > 1) {
            Channel largest = Collections.max(byteCounts.rowKeySet(), Comparator.comparingLong(this::sumBytes));
            heldByteCount -= sumBytes(largest);
            byteCounts.row(largest).clear();
            PublicPortGuard.resetConnection(largest);
        }
    }

    private synchronized void removeBytes(Channel channel, ServiceRequestContext context) {
        heldByteCount -= Objects.requireNonNullElse(byteCounts.remove(channel, context), 0);
    }

    private long sumBytes(Channel channel) {
        return byteCounts.row(channel).values().stream()
                .mapToLong(Integer::longValue)
                .sum();
    }
}

package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.server.memory.BytePool;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Bounds the encoded unary responses that clients have not read, which a gRPC call without a deadline holds for ever. Past
 * the limit, stalled connections are reset, and then the largest. One response alone may exceed the limit. Thread-safe.
 */
record ResponseBudget(BytePool pool, LongSupplier nanoClock) {
    /** The limit on requests in progress bounds the smaller responses. */
    private static final int MIN_COUNTED_BYTES = 4 << 10;

    private static final AttributeKey<BytePool.Account> ACCOUNT = AttributeKey.valueOf(ResponseBudget.class, "account");

    /** Charges the request's only response until it is sent, or the request fails. */
    void addResponse(ServiceRequestContext context, int byteCount) {
        if (byteCount < MIN_COUNTED_BYTES) {
            return;
        }
        Channel channel = Objects.requireNonNull(context.log().partial().channel());
        synchronized (pool) {
            if (!channel.hasAttr(ACCOUNT)) {
                BytePool.Account opened = pool.openAccount(() -> PublicPortGuard.resetConnection(channel));
                channel.attr(ACCOUNT).set(opened);
                channel.closeFuture().addListener(_ -> opened.close());
            }
            BytePool.Account account = channel.attr(ACCOUNT).get();
            addBytes(account, byteCount);
            while (!pool.evictStalled(nanoClock.getAsLong()) && pool.getHeldBytes() > byteCount) {
                pool.evictLargest();
            }
            var _ = context.log().whenComplete().thenRun(() -> addBytes(account, -byteCount));
        }
    }

    /** A sent response restarts the connection's timeout, and a new one only adds its transfer time. */
    private void addBytes(BytePool.Account account, int byteCount) {
        synchronized (pool) {
            long deadlineNs = byteCount > 0 && account.getBytes() > 0
                    ? account.getDeadlineNs()
                    : nanoClock.getAsLong()
                            + BytePool.STALL_TIMEOUT_NS
                            + BytePool.computeTransferNs(account.getBytes());
            account.addBytes(byteCount);
            account.setDeadline(deadlineNs + BytePool.computeTransferNs(byteCount));
            if (account.getBytes() == 0) {
                account.clearDeadline();
            }
        }
    }
}

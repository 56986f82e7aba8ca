package com.dellwyn.skyline.server.gateway.connection;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AttributeKey;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The state of the queues below Armeria in which a response's bytes can wait. Confined to the event loop. */
public final class SendQueue {
    private static final AttributeKey<Http2Stream> RESERVE_OWNER =
            AttributeKey.valueOf(SendQueue.class, "reserveOwner");

    /** Covers what WebSocket, HTTP/2 and TLS add to one write. */
    private static final int MAX_FRAMING_BYTES = 128;

    private final Channel channel;
    private final LongSupplier nanoClock;
    private final @Nullable StreamWindow window;
    private final SlicedReads reads;
    private long expiredSliceCount;

    /** Must be called while the request's headers are handled, because its stream is then the newest. */
    public SendQueue(ServiceRequestContext context, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        channel = Objects.requireNonNull(context.log().partial().channel());
        reads = channel.config().getRecvByteBufAllocator();
        window = context.sessionProtocol().isMultiplex() ? createWindow(context) : null;
    }

    /** Returns how many bytes HTTP/2 flow control admits now. Each flush of a session calls it. */
    public int getWindowBytes() {
        if (window == null) {
            return Integer.MAX_VALUE;
        }
        long nowNs = nanoClock.getAsLong();
        if (expiredSliceCount != reads.getExpiredSliceCount()) {
            expiredSliceCount = reads.getExpiredSliceCount();
            window.onInputBacklog(nowNs);
        }
        window.updateReserve(nowNs);
        return window.getWindowBytes();
    }

    public Object getConnectionKey() {
        return channel.id();
    }

    public int getSharedWindowBytes() {
        return window == null ? Integer.MAX_VALUE : window.getSharedBytes();
    }

    public boolean isWindowUpdateDue() {
        return window != null && window.isUpdateDue();
    }

    /** Must directly precede each write. */
    public void prepareWrite(int byteCount) {
        if (window != null) {
            window.prepareWrite(byteCount);
        }
    }

    /** Returns how many bytes of a message the socket would transmit at once. Unlimited on a system other than Linux. */
    public int getSocketWindowBytes() {
        return channel instanceof UnixChannel socket && socket.isOpen()
                ? Math.max(0, TcpInfo.getWindowBytes(socket.fd().intValue()) - MAX_FRAMING_BYTES)
                : Integer.MAX_VALUE;
    }

    /** Closes an HTTP/1 connection without waiting for its queue, which Armeria's abort of the response would do. */
    public void resetExclusiveConnection() {
        if (window == null && channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            var _ = channel.close();
        }
    }

    private StreamWindow createWindow(ServiceRequestContext context) {
        Http2Connection connection =
                channel.pipeline().get(Http2ConnectionHandler.class).connection();
        Http2Stream stream =
                Objects.requireNonNull(connection.stream(connection.remote().lastStreamCreated()));
        boolean keepsReserve = channel.attr(RESERVE_OWNER).compareAndSet(null, stream);
        StreamWindow newWindow = new StreamWindow(connection, stream, keepsReserve, nanoClock.getAsLong());
        if (keepsReserve) {
            var _ = context.log()
                    .whenComplete()
                    .thenRunAsync(
                            () -> {
                                channel.attr(RESERVE_OWNER).set(null);
                                newWindow.releaseReserve();
                                channel.flush();
                            },
                            channel.eventLoop());
        }
        return newWindow;
    }
}

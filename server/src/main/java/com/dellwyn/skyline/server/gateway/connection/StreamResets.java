package com.dellwyn.skyline.server.gateway.connection;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Limits the RST_STREAM frames that one HTTP/2 connection receives, and sends those that follow an early response. */
public final class StreamResets {
    /** All calls of a connection may time out at once, twice. */
    public static final int BURST_COUNT = 20_000;

    /** A reset counts this many times on a connection without a token. */
    public static final int ANONYMOUS_WEIGHT = 100;

    private static final long RESET_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1) / 2_000;

    private final Http2Connection connection;
    private final Http2Connection.PropertyKey halfCloseKey;

    /** When the resets so far are paid for, at one per {@link #RESET_INTERVAL_NS}. */
    private long debtEndNs;

    /** {@code handlerContext} is that of the pipeline's {@link Http2ConnectionHandler}. */
    StreamResets(ChannelHandlerContext handlerContext, ConnectionGuard guard, LongSupplier nanoClock) {
        Http2ConnectionHandler handler = (Http2ConnectionHandler) handlerContext.handler();
        connection = handler.connection();
        halfCloseKey = connection.newKey();
        debtEndNs = nanoClock.getAsLong();
        handler.decoder()
                .frameListener(new Http2FrameListenerDecorator(handler.decoder().frameListener()) {
                    @Override
                    public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode)
                            throws Http2Exception {
                        super.onRstStreamRead(context, streamId, errorCode);
                        if (!tryChargeResets(guard.isAnonymous() ? ANONYMOUS_WEIGHT : 1, nanoClock.getAsLong())) {
                            guard.closeConnection();
                        }
                    }
                });
        connection.addListener(new Http2ConnectionAdapter() {
            /**
             * Ends a request whose response is complete with NO_ERROR (RFC 9113, section 8.1). Armeria would send
             * CANCEL, which clients may report instead of the response's status.
             */
            @Override
            public void onStreamHalfClosed(Http2Stream stream) {
                if (stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL && stream.getProperty(halfCloseKey) == null) {
                    var _ = handler.resetStream(
                            handlerContext, stream.id(), Http2Error.NO_ERROR.code(), handlerContext.newPromise());
                }
            }
        });
    }

    int getStreamCount() {
        return connection.numActiveStreams();
    }

    /** The client of a WebSocket answers the server's close frame on the half-closed stream. */
    void allowHalfCloseOfNewestStream() {
        connection.stream(connection.remote().lastStreamCreated()).setProperty(halfCloseKey, true);
    }

    private boolean tryChargeResets(int resetCount, long nowNs) {
        debtEndNs = nowNs + Math.max(0, debtEndNs - nowNs) + resetCount * RESET_INTERVAL_NS;
        return debtEndNs - nowNs <= BURST_COUNT * RESET_INTERVAL_NS;
    }
}

package com.dellwyn.skyline.server.gateway.connection;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Passes the downloads of one anonymous HTTP/2 connection to Armeria a few at a time. A download is a GET without a body
 * or a token. A browser requests many files at once, and until Armeria has a request, it takes only the memory of its
 * headers. Confined to the event loop. See journal/bugs/console-downloads-reset.md.
 */
public final class DownloadQueue extends Http2FrameListenerDecorator {
    /** A response ends when it is in the socket, so a low limit costs no round trips. */
    public static final int MAX_STARTED_COUNT = 2;

    /** Estimates for Netty's state of a stream, and for the objects of one header beside its text. */
    private static final int HELD_BYTES_PER_STREAM = 1 << 10;

    private static final int HELD_BYTES_PER_HEADER = 160;

    private final ChannelHandlerContext handlerContext;
    private final Http2ConnectionHandler handler;
    private final ConnectionGuard guard;
    private final SequencedMap<Integer, Http2Headers> queuedHeadersByStream = new LinkedHashMap<>();

    /** Has the queued and the started downloads. */
    private final Map<Integer, Integer> byteCountsByStream = new HashMap<>();

    private long heldByteCount;

    /** {@code handlerContext} is that of {@code handler}. */
    DownloadQueue(ChannelHandlerContext handlerContext, Http2ConnectionHandler handler, ConnectionGuard guard) {
        super(handler.decoder().frameListener());
        this.handlerContext = handlerContext;
        this.handler = handler;
        this.guard = guard;
        handler.decoder().frameListener(this);
        handler.connection().addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamClosed(Http2Stream stream) {
                removeDownload(stream.id());
            }
        });
    }

    int getQueuedCount() {
        return queuedHeadersByStream.size();
    }

    int getStartedCount() {
        return byteCountsByStream.size() - queuedHeadersByStream.size();
    }

    /** Returns the memory of the streams and headers of all downloads. */
    long getHeldByteCount() {
        return heldByteCount;
    }

    /** For the request during which this queue was created. */
    void addStartedRequest(RequestHeaders headers) {
        Http2Connection connection = handler.connection();
        int streamId = connection.remote().lastStreamCreated();
        if (headers.method() == HttpMethod.GET && headers.isEndOfStream() && connection.stream(streamId) != null) {
            addDownload(streamId, headers);
        }
    }

    /** Netty's decoder calls only this overload. */
    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int streamDependency,
            short weight,
            boolean isExclusive,
            int padding,
            boolean isEndOfStream)
            throws Http2Exception {
        if (guard.isAnonymous() && isDownload(streamId, headers)) {
            boolean mustWait = getQueuedCount() > 0 || getStartedCount() >= MAX_STARTED_COUNT;
            addDownload(streamId, headers);
            if (mustWait) {
                queuedHeadersByStream.put(streamId, headers);
                return;
            }
        }
        super.onHeadersRead(context, streamId, headers, streamDependency, weight, isExclusive, padding, isEndOfStream);
    }

    /** The stream of trailers is still open, whereas Netty creates that of a request without a body as half-closed. */
    private boolean isDownload(int streamId, Http2Headers headers) {
        return handler.connection().stream(streamId).state() == Http2Stream.State.HALF_CLOSED_REMOTE
                && headers.contains(HttpHeaderNames.METHOD, HttpMethod.GET.name())
                && !headers.contains(HttpHeaderNames.AUTHORIZATION);
    }

    private void addDownload(
            int streamId, Iterable<? extends Map.Entry<? extends CharSequence, ? extends CharSequence>> headers) {
        int byteCount = HELD_BYTES_PER_STREAM;
        for (Map.Entry<? extends CharSequence, ? extends CharSequence> header : headers) {
            byteCount += HELD_BYTES_PER_HEADER
                    + header.getKey().length()
                    + header.getValue().length();
        }
        byteCountsByStream.put(streamId, byteCount);
        heldByteCount += byteCount;
    }

    private void removeDownload(int streamId) {
        Integer byteCount = byteCountsByStream.remove(streamId);
        if (byteCount == null) {
            return;
        }
        heldByteCount -= byteCount;
        if (queuedHeadersByStream.remove(streamId) == null && getQueuedCount() > 0) {
            // A stream closes within a write or a read, which must not be reentered.
            handlerContext.executor().execute(() -> guard.runCharged(this::startNextDownload));
        }
    }

    private void startNextDownload() {
        if (getQueuedCount() == 0 || !handlerContext.channel().isOpen()) {
            return;
        }
        Map.Entry<Integer, Http2Headers> next = queuedHeadersByStream.pollFirstEntry();
        try {
            listener.onHeadersRead(handlerContext, next.getKey(), next.getValue(), 0, true);
        } catch (Http2Exception | RuntimeException e) {
            handler.onError(handlerContext, false, e);
        }
        handlerContext.fireChannelReadComplete();
        handlerContext.channel().flush();
    }
}

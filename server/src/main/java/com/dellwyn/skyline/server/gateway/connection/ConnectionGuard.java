package com.dellwyn.skyline.server.gateway.connection;

import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.transport.AnonymousBudget;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The first handler of a public connection's pipeline. It stops reading from a client that leaves its responses unread,
 * and charges the connection to the {@link AnonymousBudget} until it has sent a valid token. Confined to the event loop.
 */
public final class ConnectionGuard extends ChannelDuplexHandler implements AnonymousBudget.Connection {
    /** HTTP/1 has no flow control. The requests in the rest of one read come on top of this. */
    private static final int MAX_PIPELINED_REQUEST_COUNT = 64;

    /** Bounds the replies that belong to no request, such as those to HTTP/2 pings. */
    private static final int MAX_UNSENT_BYTES = 16 << 20;

    /** Netty drains a socket whose peer has closed its side, even while reading is paused. */
    private static final int MAX_PAUSED_INPUT_BYTES = 16 << 10;

    /** An estimate for a request without a token, with its headers and its response. */
    public static final int HELD_BYTES_PER_REQUEST = 16 << 10;

    /** Armeria answers some requests of 20 bytes itself, and queues their responses behind an unfinished one. */
    private static final int HELD_BYTES_PER_INPUT_BYTE = 128;

    /** In HTTP/2, a long call does not retain the input of the calls that have ended beside it. */
    private static final int MAX_RETAINED_BYTES_PER_STREAM = 1 << 20;

    /** Even one byte of a body retains its buffer. */
    private static final int MIN_COUNTED_READ_BYTES = 16;

    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Channel channel;
    private final LongSupplier nanoClock;
    private final AnonymousBudget.Account account;
    private @Nullable StreamResets http2Streams;
    private @Nullable DownloadQueue downloads;
    private int requestCount;

    /** The bytes received since the connection last had neither a request nor unsent bytes. */
    private long inputByteCount;

    private long pausedInputByteCount;
    private boolean isAnonymous = true;
    private boolean isWaitingForBudget;
    private boolean isPaused;
    private boolean isPollScheduled;

    /**
     * Whether Armeria would read now. It also pauses reading, for an unconsumed body, so the guard restores this value
     * after its own pause.
     */
    private boolean isReadRequested;

    public ConnectionGuard(Channel channel, AnonymousBudget budget, LongSupplier nanoClock) {
        this.channel = channel;
        this.nanoClock = nanoClock;
        account = budget.openAccount(
                ((InetSocketAddress) channel.remoteAddress()).getAddress(), channel.eventLoop(), this);
        var _ = channel.closeFuture().addListener(_ -> account.onClosed());
    }

    public boolean isAnonymous() {
        return isAnonymous;
    }

    public int getRequestCount() {
        return requestCount;
    }

    public void onAuthenticated() {
        isAnonymous = !account.tryAuthenticate();
    }

    /** Must be called while the request's headers are handled. */
    public void onRequestStart(RequestHeaders headers) {
        requestCount++;
        boolean hadQueue = downloads != null;
        detectHttp2();
        if (downloads != null && !hadQueue) {
            downloads.addStartedRequest(headers);
        }
        if (http2Streams != null && headers.method() == HttpMethod.CONNECT) {
            http2Streams.allowHalfCloseOfNewestStream();
        }
    }

    /** Runs {@code task} as part of the connection's CPU time. */
    void runCharged(Runnable task) {
        account.runCharged(0, task);
    }

    /** May be called on any thread. */
    public void onRequestEnd() {
        if (channel.eventLoop().inEventLoop()) {
            requestCount--;
            if (requestCount == 0 && (isAnonymous || isPaused)) {
                channel.eventLoop().execute(this::checkBacklog);
            }
        } else {
            channel.eventLoop().execute(this::onRequestEnd);
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        isWaitingForBudget = !account.tryContinueReading();
        pauseIfBlocked();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        pausedInputByteCount = isPaused ? pausedInputByteCount + input.readableBytes() : 0;
        if (pausedInputByteCount > MAX_PAUSED_INPUT_BYTES) {
            input.release();
            closeConnection();
            return;
        }
        if (isAnonymous) {
            inputByteCount += Math.max(MIN_COUNTED_READ_BYTES, input.readableBytes());
            account.runCharged(input.readableBytes(), () -> context.fireChannelRead(input));
            isWaitingForBudget = !account.tryContinueReading();
        } else {
            context.fireChannelRead(input);
        }
        detectHttp2();
        pauseIfBlocked();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (isAnonymous) {
            account.runCharged(0, context::fireChannelReadComplete);
        } else {
            context.fireChannelReadComplete();
        }
        if (isAnonymous || isPaused) {
            // The requests whose responses have just been flushed end before this task.
            channel.eventLoop().execute(this::checkBacklog);
        }
    }

    @Override
    public void read(ChannelHandlerContext context) {
        if (isPaused) {
            isReadRequested = true;
            channel.config().setAutoRead(false);
        } else {
            context.read();
        }
    }

    @Override
    public void resumeReading() {
        isWaitingForBudget = false;
        checkBacklog();
    }

    /** Resets the TCP connection. Unlike a GOAWAY with an error code, that makes no call look refused. */
    @Override
    public void closeConnection() {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            channel.unsafe().close(channel.voidPromise());
        }
    }

    private void detectHttp2() {
        Http2ConnectionHandler handler =
                http2Streams == null ? channel.pipeline().get(Http2ConnectionHandler.class) : null;
        if (handler != null) {
            ChannelHandlerContext handlerContext = channel.pipeline().context(handler);
            http2Streams = new StreamResets(handlerContext, this, nanoClock);
            downloads = isAnonymous ? new DownloadQueue(handlerContext, handler, this) : null;
        }
    }

    private boolean isBlocked() {
        return isWaitingForBudget
                || (http2Streams == null && requestCount > MAX_PIPELINED_REQUEST_COUNT)
                || getUnsentByteCount() > MAX_UNSENT_BYTES;
    }

    private void pauseIfBlocked() {
        if (!isPaused && isBlocked()) {
            isPaused = true;
            isReadRequested = channel.config().isAutoRead();
            channel.config().setAutoRead(false);
        }
    }

    /** Updates the account, and ends a pause that has no cause any more. No event reports all changes, so it polls. */
    private void checkBacklog() {
        if (!channel.isOpen()) {
            return;
        }
        long heldByteCount = isAnonymous ? estimateHeldBytes() : 0;
        account.setHeldBytes(heldByteCount);
        if (isPaused && !isBlocked()) {
            isPaused = false;
            channel.config().setAutoRead(isReadRequested);
        }
        if (!isPollScheduled && (heldByteCount > 0 || (isPaused && !isWaitingForBudget))) {
            isPollScheduled = true;
            TaskGuard.scheduleTask(channel.eventLoop(), POLL_INTERVAL_NS, () -> {
                isPollScheduled = false;
                checkBacklog();
            });
        }
    }

    private long estimateHeldBytes() {
        long unsentByteCount = getUnsentByteCount();
        if (requestCount == 0 && unsentByteCount == 0) {
            inputByteCount = 0;
        }
        long streamCount = requestCount;
        long retainedByteCount = inputByteCount * HELD_BYTES_PER_INPUT_BYTE;
        if (http2Streams != null && downloads != null) {
            streamCount = Math.max(streamCount, (long) http2Streams.getStreamCount() - downloads.getQueuedCount());
            // A download retains no input other than its headers.
            long callCount = streamCount - downloads.getStartedCount();
            retainedByteCount = Math.min(retainedByteCount, callCount * MAX_RETAINED_BYTES_PER_STREAM)
                    + downloads.getHeldByteCount();
        }
        return streamCount * HELD_BYTES_PER_REQUEST + retainedByteCount + unsentByteCount;
    }

    private long getUnsentByteCount() {
        ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
        return buffer == null ? 0 : buffer.totalPendingWriteBytes();
    }
}

package com.dellwyn.skyline.server.gateway.connection;

import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The HTTP/2 flow control of one watch stream. Confined to the event loop.
 *
 * <p>Other responses can use up the connection's window, and the client's window update can wait for seconds behind its
 * requests. So a stream may hide a reserve of that window from Netty, and return it for its own writes. Invariant: Netty's
 * window plus the reserve is what the client has granted. See journal/cold-gateways.md.
 */
public final class StreamWindow {
    /** A client that grants nothing for this long may be waiting for the reserve to be used. */
    public static final long EXHAUSTION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /**
     * The reserve is at most the window divided by this. Clients usually grant more once half of the window is used, so
     * the other responses must be able to use that half.
     */
    private static final int RESERVE_DIVISOR = 4;

    private static final int MAX_RESERVE_BYTES = 256 << 10;

    /** A client that has made other calls may have more of them in the socket. */
    private final BooleanSupplier hasOtherCalls;

    private final Http2RemoteFlowController controller;
    private final Http2Stream connection;
    private final Http2Stream stream;
    private boolean keepsReserve;
    private int targetReserveBytes;
    private int reserveBytes;
    private long lastOpenWindowNs;

    /** The largest window so far, with the reserve. */
    private long maxGrantedBytes;

    private long lastHalfOpenWindowNs;

    /** Cleared for a client that has left half of its window used for {@link #EXHAUSTION_TIMEOUT_NS}. */
    private boolean expectsUpdateAtHalf = true;

    /** At most one stream of a connection may have {@code keepsReserve}. */
    StreamWindow(Http2Connection connection, Http2Stream stream, boolean keepsReserve, long nowNs) {
        this.hasOtherCalls =
                () -> connection.numActiveStreams() > 1 || connection.remote().lastStreamCreated() > stream.id();
        this.controller = connection.remote().flowController();
        this.connection = connection.connectionStream();
        this.stream = stream;
        this.keepsReserve = keepsReserve;
        lastOpenWindowNs = nowNs;
        lastHalfOpenWindowNs = nowNs;
        updateReserve(nowNs);
    }

    int getWindowBytes() {
        return (int) Math.min((long) controller.windowSize(connection) + reserveBytes, controller.windowSize(stream));
    }

    /** Returns the connection's window without the reserve, or no limit if the reserve protects against no other call. */
    int getSharedBytes() {
        return keepsReserve && hasOtherCalls.getAsBoolean() ? controller.windowSize(connection) : Integer.MAX_VALUE;
    }

    /** Returns whether other calls share the window, and so much of it is used that the client has probably granted more. */
    boolean isUpdateDue() {
        return expectsUpdateAtHalf && keepsReserve && hasOtherCalls.getAsBoolean() && !isHalfOpen();
    }

    /** Restarts the timeouts for a grant, which may already be in the socket, behind requests that the gateway has not read. */
    void onInputBacklog(long nowNs) {
        lastOpenWindowNs = nowNs;
        lastHalfOpenWindowNs = nowNs;
    }

    /** Must be called several times a second. */
    void updateReserve(long nowNs) {
        int sharedBytes = controller.windowSize(connection);
        maxGrantedBytes = Math.max(maxGrantedBytes, (long) sharedBytes + reserveBytes);
        lastHalfOpenWindowNs = isHalfOpen() ? nowNs : lastHalfOpenWindowNs;
        expectsUpdateAtHalf &= nowNs - lastHalfOpenWindowNs < EXHAUSTION_TIMEOUT_NS;
        if (keepsReserve && sharedBytes > 0) {
            lastOpenWindowNs = nowNs;
            targetReserveBytes = Math.clamp(
                    ((long) sharedBytes + reserveBytes) / RESERVE_DIVISOR, targetReserveBytes, MAX_RESERVE_BYTES);
            addToReserve(Math.min(sharedBytes, targetReserveBytes - reserveBytes));
        } else if (keepsReserve && nowNs - lastOpenWindowNs >= EXHAUSTION_TIMEOUT_NS) {
            releaseReserve();
        }
    }

    /** Must directly precede the write and flush of {@code byteCount} bytes. */
    void prepareWrite(int byteCount) {
        int returnedBytes = Math.min(reserveBytes, byteCount - controller.windowSize(connection));
        if (returnedBytes > 0) {
            // An exclusive dependency puts this stream before all whose bytes are queued.
            controller.updateDependencyTree(stream.id(), connection.id(), Http2CodecUtil.DEFAULT_PRIORITY_WEIGHT, true);
            addToReserve(-returnedBytes);
        }
    }

    /** Returns the reserve permanently. Queued responses use it at the connection's next flush. */
    void releaseReserve() {
        keepsReserve = false;
        addToReserve(-reserveBytes);
    }

    private boolean isHalfOpen() {
        return (long) controller.windowSize(connection) + reserveBytes >= maxGrantedBytes / 2;
    }

    private void addToReserve(int byteCount) {
        try {
            if (byteCount != 0) {
                controller.incrementWindowSize(connection, -byteCount);
                reserveBytes += byteCount;
            }
        } catch (Http2Exception e) {
            throw new IllegalStateException("the client has granted a connection window above 2^31 - 1 bytes", e);
        }
    }
}

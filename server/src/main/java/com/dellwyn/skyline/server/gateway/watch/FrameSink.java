package com.dellwyn.skyline.server.gateway.watch;

import io.grpc.Status;

/** The transport of a watch session. It is called on the session's event loop. */
public interface FrameSink {
    /**
     * Returns whether the transport has passed on all earlier writes. When that becomes true, the transport calls
     * {@link WatchSession#onReady}.
     */
    boolean isReady();

    /** An empty batch is a keepalive, which only the packed encoding transmits. */
    void write(FrameBatch batch);

    /** Ends the stream with {@code status}. */
    void abort(Status status);
}

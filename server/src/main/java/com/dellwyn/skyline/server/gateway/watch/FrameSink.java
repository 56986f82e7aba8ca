package com.dellwyn.skyline.server.gateway.watch;

import io.grpc.Status;

/** The transport of a watch session. It is called on the session's event loop. */
interface FrameSink {
    /**
     * Returns whether all earlier writes have left this machine. After a result of false, the sink calls {@link
     * WatchSession#onReady} once it is ready.
     */
    boolean isReady();

    /** Follows a call of {@link #isReady} that returned true. An empty batch is a keepalive, which only the packed encoding transmits. */
    void write(FrameBatch batch);

    /** The session has closed, and writes no more. */
    default void close() {}

    /** Ends the stream with {@code status}. */
    void abort(Status status);
}

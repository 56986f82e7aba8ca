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

    /** Returns an upper bound on the written bytes that are still on this machine, as of the last {@link #isReady}. */
    default long getUnsentByteCount() {
        return 0;
    }

    /** Returns a total that grows while the client reads, also within one large message. */
    default long getSentByteCount() {
        return 0;
    }

    /** Returns whether a write decodes each change and encodes it again, which costs far more than a copy. */
    default boolean expandsChanges() {
        return false;
    }

    /** Returns whether answers may refer to blocks. */
    default boolean acceptsBlocks() {
        return false;
    }

    /** Ends the stream at once, and discards what has not left this machine. */
    default void reset() {}

    /** The session has closed, and writes no more. */
    default void close() {}

    /** Ends the stream with {@code status}. */
    void abort(Status status);

    /** See {@link ClientStream#getConnectionKey}. */
    default Object getConnectionKey() {
        return this;
    }

    /** See {@link ClientStream#isWindowUpdateDue}. */
    default boolean isWindowUpdateDue() {
        return false;
    }

    /** See {@link ClientStream#getSharedWindowBytes}. */
    default int getSharedWindowBytes() {
        return Integer.MAX_VALUE;
    }
}

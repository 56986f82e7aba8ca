package com.dellwyn.skyline.server.gateway.watch;

import io.grpc.Status;

/** The outbound side of a gRPC call or a WebSocket. It is called on the connection's event loop. */
public interface ClientStream {
    /** Returns a value that is equal for the streams of one connection. */
    default Object getConnectionKey() {
        return this;
    }

    /** Returns how many bytes a write would pass to the socket at once: 0 while an earlier write has not reached it. */
    int getWindowBytes();

    /** Returns how many bytes would not wait in the socket for the client's TCP window: 0 if earlier bytes wait there. */
    int getSocketWindowBytes();

    /** Writes the next part of {@code message}. The stream may keep the array, so that part must not change. */
    void writeBytes(byte[] message, int startOffset, int endOffset);

    /** Writes bytes that precede those of the next write in the same message. */
    default void writeFragment(byte[] fragment) {
        writeBytes(fragment, 0, fragment.length);
    }

    /** Returns the written bytes that wait behind the part that the transport is sending. */
    default long getQueuedByteCount() {
        return 0;
    }

    /** Returns whether the client has asked for blocks. */
    default boolean acceptsBlocks() {
        return false;
    }

    /** Ends the stream with {@code status}. */
    void abort(Status status);

    /** Ends the stream without a status, and discards the bytes that wait for the client. */
    void reset();

    /** Returns whether the shared window is about to grow, by an update that can wait for seconds behind the other calls. */
    default boolean isWindowUpdateDue() {
        return false;
    }

    /** Returns what is left of a window that other calls share, without the reserve for listings. Unlimited if none do. */
    default int getSharedWindowBytes() {
        return Integer.MAX_VALUE;
    }
}

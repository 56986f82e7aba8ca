package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.PackedAnswer;

/** Receives the events of one query of a {@link PackedStream}. The calls for one stream never overlap. */
public interface PackedListener {
    /**
     * Receives one entry of a frame. After a reconnect, the first entry has {@code reset} set, unless {@link #canResume}.
     *
     * @param answer the reset flag and the changes. Its query id and revision are local to the connection: ignore them.
     * @param revision 1 for the subscription plus the number of moves that the answer reflects, also across reconnects
     * @param cut the cut of the answer. The array is shared and never changes: keep it if needed, but do not modify it.
     */
    void onAnswer(PackedAnswer answer, int revision, long[] cut, boolean stale);

    /**
     * Receives an entry that the gateway sent with {@code stale: false}, but that may have waited in this process for
     * longer than {@link ClientOptions#setFrameWaitTimeout}, or have taken longer than {@link
     * ClientOptions#setMaxFrameDelay} to get here. By default it counts as stale.
     */
    default void onDelayedAnswer(PackedAnswer answer, int revision, long[] cut) {
        onAnswer(answer, revision, cut, true);
    }

    /**
     * Returns whether this listener keeps its answer through a disconnect. The first entry after a reconnect then usually
     * holds only the missed changes.
     */
    default boolean canResume() {
        return false;
    }

    /** The query was refused, and has ended. */
    void onError(Error error);

    /** The connection was lost or could not be made. The stream reconnects by itself. */
    default void onDisconnect(Error cause) {}
}

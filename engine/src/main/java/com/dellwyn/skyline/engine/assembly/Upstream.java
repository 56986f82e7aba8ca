package com.dellwyn.skyline.engine.assembly;

import com.dellwyn.skyline.engine.stream.StreamId;

/** Carries a zone's messages to the partitions. Those for one subscription must arrive in order. */
public interface Upstream {
    /** Sends the result of {@code FilterSet.encodeDifference}, for all streams of {@code subscription}. */
    void sendFilters(long subscription, byte[] difference);

    void sendInventory(StreamId stream, byte[] inventory);

    /** Replaces the stream with a new one. */
    void resubscribe(StreamId stream);
}

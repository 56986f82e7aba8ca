package com.dellwyn.skyline.server.transport;

import java.util.concurrent.atomic.AtomicLong;

/** The unread bytes that all {@link BoundedSender}s of one service may keep in direct memory. Thread-safe. */
public final class BacklogBudget {
    /** Stalled peers cannot take this much from a stream, so its ordinary messages still pass. */
    private static final long MIN_STREAM_BYTES = 1 << 20;

    private final AtomicLong usedBytes = new AtomicLong();
    private final long totalBytes;

    /** The JVM's limit for direct memory equals {@code heapBytes}. */
    public BacklogBudget(long heapBytes) {
        totalBytes = heapBytes / 4;
    }

    /** Returns the limit of a stream that is charged {@code ownBytes}: half of what the other streams leave. */
    long getStreamLimit(long ownBytes) {
        return Math.max(MIN_STREAM_BYTES, (totalBytes - (usedBytes.get() - ownBytes)) / 2);
    }

    void addBytes(long byteCount) {
        if (byteCount != 0) {
            usedBytes.addAndGet(byteCount);
        }
    }
}

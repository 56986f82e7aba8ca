package com.dellwyn.skyline.server.gateway.watch;

import com.google.protobuf.ByteString;

/**
 * The packed changes that a query's client has not been sent. Small deltas, which are nearly all, are copied into one
 * reused array: that allocates nothing, and touches no memory outside the query. The rest is kept by reference.
 */
final class PendingChanges {
    private static final int TAIL_CAPACITY = 240;

    private final byte[] tail = new byte[TAIL_CAPACITY];
    private int tailSize;

    /** The changes that precede the tail. */
    private ByteString head = ByteString.EMPTY;

    /** Appends {@code changes}, and returns by how many bytes the retained memory grew. */
    int append(ByteString changes) {
        if (changes.size() <= TAIL_CAPACITY - tailSize) {
            changes.copyTo(tail, tailSize);
            tailSize += changes.size();
            return 0;
        }
        int growth = tailSize + changes.size();
        head = toByteString().concat(changes);
        tailSize = 0;
        return growth;
    }

    /** Returns by how many bytes the retained memory shrank. */
    int clear() {
        int releasedByteCount = head.size();
        if (releasedByteCount > 0) {
            head = ByteString.EMPTY;
        }
        tailSize = 0;
        return releasedByteCount;
    }

    int getByteCount() {
        return head.size() + tailSize;
    }

    ByteString toByteString() {
        return head.concat(ByteString.copyFrom(tail, 0, tailSize));
    }
}

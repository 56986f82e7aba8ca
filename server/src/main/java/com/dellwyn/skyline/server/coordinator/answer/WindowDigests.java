package com.dellwyn.skyline.server.coordinator.answer;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.List;

/** The current digest of one window, and the earlier ones, which are a chain of records in the zone's {@link DeltaLog}. */
final class WindowDigests {
    int current;

    /** The record with the digest that preceded the current one. */
    long lastAddress = DeltaLog.NO_RECORD;

    private final DeltaLog log;

    WindowDigests(DeltaLog log) {
        this.log = log;
    }

    /** Sets the digest that a cut has led to. */
    void appendDigest(int digest) {
        if (digest != current) {
            lastAddress = log.appendDelta(lastAddress, ByteString.copyFrom(Ints.toByteArray(current)), List.of());
            current = digest;
        }
    }

    /** Returns whether the window had {@code digest} when the log ended at {@code endAddress}, which must not be discarded. */
    boolean hadDigest(int digest, long endAddress) {
        ByteString replaced = log.readChanges(lastAddress, endAddress, Integer.MAX_VALUE);
        return replaced != null
                && digest == (replaced.isEmpty() ? current : Ints.fromByteArray(replaced.toByteArray()));
    }
}

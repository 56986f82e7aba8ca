package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.server.transport.PeerChannels;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the deltas with details that one zone has encoded and not sent, together with those of the node's other zones.
 * They grow with queries times members, and the log, the transport and the gateway each copy them. Thread-safe.
 */
final class DetailBudget {
    private final AtomicLong nodeByteCount;
    private final AtomicLong zoneByteCount = new AtomicLong();
    private final AtomicBoolean hasDroppedDelta = new AtomicBoolean();
    private final long maxPendingBytes;
    private final long maxDeltaBytes;

    /** The zones of a node share {@code nodeByteCount}. */
    DetailBudget(long heapBytes, AtomicLong nodeByteCount) {
        this.nodeByteCount = nodeByteCount;
        maxPendingBytes = Math.min(heapBytes / 32, PeerChannels.MAX_MESSAGE_BYTES / 4);
        maxDeltaBytes = Math.min(heapBytes / 8, PeerChannels.MAX_MESSAGE_BYTES / 2);
    }

    long getMaxDeltaBytes() {
        return maxDeltaBytes;
    }

    /**
     * Raises the charge of one delta from {@code chargedBytes} to {@code deltaBytes}. Returns false, and releases the whole
     * charge, if the delta must be dropped. Only the other deltas count against the shared limit, so that one always fits.
     */
    boolean tryCharge(long chargedBytes, long deltaBytes) {
        if (addBytes(deltaBytes - chargedBytes) - deltaBytes <= maxPendingBytes && deltaBytes <= maxDeltaBytes) {
            return true;
        }
        addBytes(-deltaBytes);
        hasDroppedDelta.set(true);
        return false;
    }

    /** Releases all charges of the zone, and returns whether it has dropped a delta since the last call. */
    boolean releaseCharges() {
        nodeByteCount.addAndGet(-zoneByteCount.getAndSet(0));
        return hasDroppedDelta.getAndSet(false);
    }

    private long addBytes(long byteCount) {
        zoneByteCount.addAndGet(byteCount);
        return nodeByteCount.addAndGet(byteCount);
    }
}

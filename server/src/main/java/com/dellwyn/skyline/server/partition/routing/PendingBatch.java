package com.dellwyn.skyline.server.partition.routing;

import com.dellwyn.skyline.server.proto.partition.UpdateBatch;
import java.util.List;

/** A batch that a gateway has sent, and resends unchanged until it has a result. */
final class PendingBatch {
    static final int NO_NODE = -1;

    final UpdateBatch message;

    /** The truck of each operation of the message. */
    final List<PendingTruck> trucks;

    /** The node that has the latest attempt, or {@link #NO_NODE} if that attempt has failed. */
    int nodeId = NO_NODE;

    /** When the latest attempt started or failed. */
    long attemptNanos;

    /** The attempts that were not definitely rejected, and so may apply. */
    int openAttemptCount;

    PendingBatch(UpdateBatch message, List<PendingTruck> trucks) {
        this.message = message;
        this.trucks = trucks;
    }
}

package com.dellwyn.skyline.server.partition.handoff;

import com.dellwyn.skyline.server.proto.partition.Command;

/** Other partitions, as a leader's background tasks use them. Calls block, and throw a gRPC status. */
public interface RemotePartitions {
    /** Returns only if {@code partition} has a leader that a quorum has just confirmed. */
    void requireQuorum(int partition);

    /** Commits an idempotent step in {@code partition}, and returns a sequence that includes it. Throws ABORTED if it is refused. */
    long commitStep(int partition, Command.Builder step);
}

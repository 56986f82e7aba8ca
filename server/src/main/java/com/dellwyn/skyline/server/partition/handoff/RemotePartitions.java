package com.dellwyn.skyline.server.partition.handoff;

import com.dellwyn.skyline.server.proto.partition.Command;
import java.util.List;
import java.util.function.IntFunction;

/** Other partitions, as a leader's background tasks use them. Calls block, and throw a gRPC status. */
public interface RemotePartitions {
    /** Returns only if {@code partition} has a leader that a quorum has just confirmed. */
    void requireQuorum(int partition);

    /** Commits an idempotent step in {@code partition}, and returns a sequence that includes it. Throws ABORTED if it is refused. */
    long commitStep(int partition, Command.Builder step);

    /** Returns the result of the blocking {@code call} for each of {@code partitions}, in their order. The calls may overlap. */
    default <T> List<T> callPartitions(List<Integer> partitions, IntFunction<T> call) {
        return partitions.stream().map(call::apply).toList();
    }
}

package com.dellwyn.skyline.server.partition.handoff;

import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.proto.partition.Command;
import java.util.function.Function;

/** A partition that this node leads, as its background tasks use it. Calls block, and throw a gRPC status. */
public interface LedPartition {
    int getPartition();

    /** Runs {@code reader} on the committed state. */
    <T> T readState(Function<PartitionState, T> reader);

    /** Commits {@code command}, and returns its sequence. */
    long commitCommand(Command.Builder command);
}

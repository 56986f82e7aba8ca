package com.dellwyn.skyline.bench.replication;

import java.util.concurrent.CompletableFuture;

/** One node's members of the benchmark's Raft groups, on one library. */
interface ReplicatedLogs {
    boolean isLeader(int group);

    CompletableFuture<?> append(int group, byte[] entry);

    CompletableFuture<?> transferLeadership(int group, int nodeId);
}

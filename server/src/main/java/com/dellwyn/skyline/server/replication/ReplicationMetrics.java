package com.dellwyn.skyline.server.replication;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;

/** The meters that all groups of a node share. */
public record ReplicationMetrics(
        Timer syncTime,
        Counter entries,
        Counter logBytes,
        Counter diskErrors,
        Counter elections,
        Counter outvotedLeaders,
        Timer snapshotTime,
        Counter snapshotsInstalled) {
    public static ReplicationMetrics register(MeterRegistry registry) {
        return new ReplicationMetrics(
                registry.timer("skyline.raft.fsync"),
                registry.counter("skyline.raft.entries"),
                registry.counter("skyline.raft.written.bytes"),
                registry.counter("skyline.raft.disk.errors"),
                registry.counter("skyline.raft.elections.won"),
                registry.counter("skyline.raft.leaders.outvoted"),
                registry.timer("skyline.raft.snapshot.write"),
                registry.counter("skyline.raft.snapshots.installed"));
    }
}

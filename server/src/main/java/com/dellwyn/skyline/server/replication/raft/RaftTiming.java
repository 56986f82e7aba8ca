package com.dellwyn.skyline.server.replication.raft;

import com.dellwyn.skyline.server.replication.EventLoop;
import com.dellwyn.skyline.server.replication.log.WriteAheadLog;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TickSchedule.Tick;
import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * MicroRaft's executor and clock for one group. Its timeouts are whole seconds, so both run {@link #TIME_SCALE} times
 * faster than the event loop's clock. Tasks run inline, so MicroRaft must never be called from one of its callbacks.
 *
 * <p>MicroRaft's leader timeout is fixed, so {@link #setTimeoutMs} lengthens it by slowing this clock.
 */
final class RaftTiming extends Clock implements RaftNodeExecutor {
    static final long LEADER_TIMEOUT_MS = 600;

    private static final int TIME_SCALE = 10;
    private static final long HEARTBEAT_INTERVAL_MS = 100;
    private static final long ELECTION_TIMEOUT_MS = 150;
    private static final int MAX_DOUBLING_COUNT = 4;
    private static final int MAX_ENTRIES_PER_APPEND = 256;

    private final NodeRuntime runtime;
    private final EventLoop loop;
    private final WriteAheadLog log;
    private final PeerTimeouts timeouts;
    private final RandomGenerator random;
    private final Consumer<Runnable> timerRunner;
    private final BooleanSupplier hasLiveLeader;

    private double slowdownFactor = 1;
    private long slowdownStartMs;

    /** The rounds since the last pre-vote. From the third on their timeout doubles, until a vote can arrive in time. */
    private int electionRoundCount;

    /** The clock at {@link #slowdownStartMs}. It starts above the timeout, because "no heartbeat yet" is time 0. */
    private long baseClockMs = LEADER_TIMEOUT_MS * TIME_SCALE;

    /** {@code timerRunner} runs each expired timer. {@code hasLiveLeader} is true while no election is near. */
    RaftTiming(HostContext host, Consumer<Runnable> timerRunner, BooleanSupplier hasLiveLeader) {
        this.hasLiveLeader = hasLiveLeader;
        runtime = host.runtime();
        loop = host.loop();
        log = host.getWriteAheadLog();
        timeouts = host.timeouts();
        random = host.runtime().getRandom();
        this.timerRunner = timerRunner;
    }

    static RaftConfig createConfig(int snapshotIntervalEntries, int maxPendingEntries) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(HEARTBEAT_INTERVAL_MS * TIME_SCALE / 1000)
                .setLeaderHeartbeatTimeoutSecs(LEADER_TIMEOUT_MS * TIME_SCALE / 1000)
                .setLeaderElectionTimeoutMillis(ELECTION_TIMEOUT_MS * TIME_SCALE)
                .setAppendEntriesRequestBatchSize(MAX_ENTRIES_PER_APPEND)
                .setCommitCountToTakeSnapshot(snapshotIntervalEntries)
                .setMaxPendingLogEntryCount(maxPendingEntries)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .setRaftNodeReportPublishPeriodSecs(60 * TIME_SCALE)
                .build();
    }

    /**
     * Sets the leader timeout from now on. Election timeouts grow in proportion, and heartbeats keep their interval.
     */
    void setTimeoutMs(long timeoutMs) {
        baseClockMs = millis();
        slowdownStartMs = loop.getTimeMs();
        slowdownFactor = (double) timeoutMs / LEADER_TIMEOUT_MS;
    }

    /** Advances the clock by one leader timeout. */
    void expireLeaderTimeout() {
        baseClockMs += LEADER_TIMEOUT_MS * TIME_SCALE;
    }

    double getSlowdownFactor() {
        return slowdownFactor;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    /** A flush task would count the leader's whole log as durable. {@link RaftGroup#onSynced} replaces it. */
    @Override
    public void submit(Runnable task) {
        if (!(task instanceof FlushTask)) {
            loop.execute(() -> timerRunner.accept(task));
        }
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        long delayMs = unit.toMillis(delay) / TIME_SCALE;
        if (task instanceof LeaderBackoffResetTask || (task instanceof HeartbeatTask && hasLiveLeader.getAsBoolean())) {
            // The timers of all groups share one cycle, and their heartbeats one message per peer.
            Tick tick = task instanceof HeartbeatTask
                    ? runtime.getTickSchedule().raftHeartbeat()
                    : Tick.ofMillis((double) delayMs, 0);
            loop.scheduleAtTick(1, tick, () -> timerRunner.accept(task));
            return;
        }
        // MicroRaft's own jitter shrinks with the scale, and would be too small to prevent split votes.
        double jitter = random.nextDouble();
        if (task instanceof LeaderElectionTimeoutTask) {
            // A vote takes a round trip, and a sync at each end that may wait for another.
            double factor = Math.max(slowdownFactor, 1 << Math.clamp(electionRoundCount++ - 1, 0, MAX_DOUBLING_COUNT));
            delayMs = (long) ((Math.max(delayMs * factor, (double) timeouts.getMinRoundTripMs(loop.getTimeMs()))
                            + 4 * log.getRecentSyncMs())
                    * (1 + jitter));
        } else if (task instanceof PreVoteTimeoutTask) {
            electionRoundCount = 0;
            delayMs = (long) (delayMs * slowdownFactor * (1 + jitter));
        } else {
            delayMs = (long) (delayMs * (1 - jitter / 4));
        }
        loop.schedule(delayMs, () -> timerRunner.accept(task));
    }

    @Override
    public long millis() {
        return baseClockMs + (long) ((loop.getTimeMs() - slowdownStartMs) * TIME_SCALE / slowdownFactor);
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        throw new UnsupportedOperationException("the Raft clock has no time zone");
    }
}

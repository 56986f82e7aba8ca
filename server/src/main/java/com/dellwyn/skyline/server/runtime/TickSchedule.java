package com.dellwyn.skyline.server.runtime;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * When the nodes of a cluster send and compute. All derive the same schedule from their view, so an update passes each
 * stage just before the next one runs. Messages grow with the pairs of nodes, so larger clusters of smaller machines have
 * longer ticks. Nodes that briefly disagree on the schedule only add latency. See journal/tick-schedule.md.
 *
 * @param send when gateways send update batches
 * @param proposal when leaders propose the batches
 * @param reply when leaders send the replies that they hold
 * @param feedback when coordinators send their zones' filters, or null for at once
 * @param raftHeartbeat when leaders send heartbeats
 * @param probe when gateways confirm the partitions' sequences
 * @param raftCycle how long the Raft thread collects messages after a busy cycle
 * @param ageAllowance the part of a cut's age, or of a peer's silence, that is due to long ticks, and so is no sign of overload
 * @param flushFactor multiplies the time between a gateway's writes to a client
 */
public record TickSchedule(
        Tick send,
        Tick proposal,
        Tick reply,
        @Nullable Tick feedback,
        Tick raftHeartbeat,
        Tick probe,
        Duration raftCycle,
        Duration ageAllowance,
        int flushFactor) {
    /**
     * Instants that all nodes share: {@code phase} after each multiple of {@code period} on the {@link EpochClock}.
     * See journal/write-path.md.
     */
    public record Tick(Duration period, Duration phase) {
        public static Tick ofMillis(double periodMs, long phaseMs) {
            return new Tick(Duration.ofNanos((long) (periodMs * 1e6)), Duration.ofMillis(phaseMs));
        }

        /** Returns the number of the latest instant. */
        public long countPeriods(NodeRuntime runtime) {
            return (runtime.getEpochClock().getTimeNs() - phase.toNanos()) / period.toNanos();
        }

        /** Returns the time until the next instant, in (0, period]. */
        public long computeDelayNanos(NodeRuntime runtime) {
            long nowNanos = runtime.getEpochClock().getTimeNs();
            return period.toNanos() - Math.floorMod(nowNanos - phase.toNanos(), period.toNanos());
        }
    }

    public static final TickSchedule SHORT = new TickSchedule(
            Tick.ofMillis(25, 0),
            Tick.ofMillis(25, 5),
            Tick.ofMillis(50, 30),
            null,
            Tick.ofMillis(100, 0),
            Tick.ofMillis(250, 0),
            Duration.ofNanos(500_000),
            Duration.ZERO,
            1);

    public static final TickSchedule MEDIUM = new TickSchedule(
            Tick.ofMillis(50, 0),
            Tick.ofMillis(50, 16),
            Tick.ofMillis(50, 45),
            null,
            Tick.ofMillis(100, 0),
            Tick.ofMillis(250, 0),
            Duration.ofMillis(2),
            Duration.ZERO,
            1);

    /** One message per pair of nodes, kind and tick. */
    public static final TickSchedule LONG = new TickSchedule(
            Tick.ofMillis(200, 0),
            Tick.ofMillis(200, 45),
            Tick.ofMillis(200, 100),
            Tick.ofMillis(400, 20),
            Tick.ofMillis(200, 50),
            Tick.ofMillis(200, 160),
            Duration.ofMillis(8),
            Duration.ofMillis(500),
            2);

    private static final String OVERRIDE = System.getProperty("skyline.ticks", "");
    private static final long EPOCH_DELAY_NS = 200_000;
    private static final int MAX_SHORT_NODE_COUNT = 8;

    /** Counts the cores after a node's first, which its fixed work takes. */
    private static final int MAX_MEDIUM_NODES_PER_CORE = 16;

    /** Returns the schedule for {@code nodeCount} nodes with {@code coreCount} cores each. */
    public static TickSchedule selectSchedule(int nodeCount, int coreCount) {
        return switch (OVERRIDE) {
            case "short" -> SHORT;
            case "medium" -> MEDIUM;
            case "long" -> LONG;
            case "" -> {
                if (nodeCount <= MAX_SHORT_NODE_COUNT) {
                    yield SHORT;
                }
                yield nodeCount <= MAX_MEDIUM_NODES_PER_CORE * (coreCount - 1) ? MEDIUM : LONG;
            }
            default ->
                throw new IllegalArgumentException(
                        "skyline.ticks is '%s', but must be short, medium or long".formatted(OVERRIDE));
        };
    }

    /** Returns when leaders close an epoch, which is just after a proposal. Seals and cuts follow without a timer. */
    public Tick getEpochTick() {
        return new Tick(
                Comparators.max(EpochClock.EPOCH_DURATION, proposal.period()),
                proposal.phase().plusNanos(EPOCH_DELAY_NS));
    }

    /** Returns whether every message of the write path waits for its tick, so that each hop takes a whole period. */
    public boolean holdsReplies() {
        return feedback != null;
    }
}

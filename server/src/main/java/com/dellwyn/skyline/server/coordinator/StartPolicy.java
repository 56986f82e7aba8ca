package com.dellwyn.skyline.server.coordinator;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.coordinator.log.Standby;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides where a zone gets its cuts from. The signs of the owner's health are its log's progress and control's marks. */
final class StartPolicy {
    /** What placement says of the zone on this node. */
    enum Placement {
        /** Gateways ask for it because they have lost its owner. */
        FALLBACK,
        /** Its queries arrive once it is ready. */
        WARMING,
        ASSIGNED
    }

    /** A gateway that has left a healthy owner reconnects within this time, and its queries return. */
    private static final long OWNER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A zone that stops following early resets the queries that have yet to move, so it tolerates a slow owner. */
    private static final long FOLLOWING_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1_200);

    /** The owner learns of a planned move at about the same time, and then starts its stream. */
    private static final long STREAM_START_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    /** An owner sends one part of a checkpoint per tick, so a starved one can take longer than a load from the partitions. */
    private static final long IMPAIRED_CHECKPOINT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /** Gateways move their queries within this time after a change of the map. */
    private static final long RELOCATION_DURATION_NS = TimeUnit.SECONDS.toNanos(5);

    private static final long MAX_TIMELY_REPLAY_NS = TimeUnit.MILLISECONDS.toNanos(700);

    /** A follower that is behind must replay at most this share of its last step's entries in the next. */
    private static final double MAX_BACKLOG_RATIO = 0.8;

    private StartPolicy() {}

    /** Returns the next state of a zone that has waited for {@code waitNs}, which may be {@code WAITING} again. */
    static ZoneState selectFirstState(
            Placement placement, @Nullable Standby standby, ClusterView view, long waitNs, long nowNs) {
        if (standby != null && standby.hasCheckpoint()) {
            if (!standby.isAdvancing(
                    nowNs, placement == Placement.FALLBACK ? OWNER_TIMEOUT_NS : FOLLOWING_TIMEOUT_NS)) {
                return ZoneState.TAKING_OVER;
            }
            return placement == Placement.FALLBACK && waitNs < OWNER_TIMEOUT_NS
                    ? ZoneState.WAITING
                    : ZoneState.FOLLOWING;
        }
        long timeoutNs = switch (placement) {
            case FALLBACK -> OWNER_TIMEOUT_NS;
            case WARMING -> STREAM_START_TIMEOUT_NS;
            case ASSIGNED -> 0;
        };
        boolean isCheckpointExpected = standby != null
                && isLogAdvancing(standby, nowNs)
                && (waitNs < IMPAIRED_CHECKPOINT_TIMEOUT_NS || !isOwnerImpaired(standby, view));
        return isCheckpointExpected || waitNs < timeoutNs ? ZoneState.WAITING : ZoneState.SUBSCRIBING;
    }

    /**
     * Returns whether a follower is too slow for the log, given that {@code entryCount} entries arrived while it replayed
     * {@code lastEntryCount} in {@code lastDurationNs}. It evaluates every cut, whereas a live zone merges its backlog into one.
     */
    static boolean isFallingBehind(int lastEntryCount, long lastDurationNs, int entryCount) {
        return lastDurationNs > MAX_TIMELY_REPLAY_NS && entryCount > MAX_BACKLOG_RATIO * lastEntryCount;
    }

    /**
     * The log of another zone is followed only while queries move from it, because a sibling shard never loses all its clients.
     * So is that of an impaired owner, whose own gateway may not learn of the new map.
     *
     * @param servingNs the time for which {@code zone} has followed without being warmed
     */
    static boolean shouldKeepFollowing(
            ZoneKey zone, Placement placement, Standby standby, ClusterView view, long servingNs, long nowNs) {
        boolean hasHealthyOwner = standby.getKey().equals(zone) && !isOwnerImpaired(standby, view);
        boolean expectsQueries = standby.hasClients() && (hasHealthyOwner || servingNs < RELOCATION_DURATION_NS);
        return isLogAdvancing(standby, nowNs) && (placement == Placement.WARMING || expectsQueries);
    }

    /** The log of such an owner can advance and still be late by seconds. */
    private static boolean isOwnerImpaired(Standby standby, ClusterView view) {
        return view.isNodeDown(standby.getOwnerNodeId()) || view.isNodeSlow(standby.getOwnerNodeId());
    }

    private static boolean isLogAdvancing(Standby standby, long nowNs) {
        return standby.isAdvancing(nowNs, FOLLOWING_TIMEOUT_NS);
    }
}

package com.dellwyn.skyline.server.coordinator;

import java.util.List;

/**
 * The lifecycle of a zone on one coordinator.
 *
 * <pre>
 * WAITING -> SUBSCRIBING       there is no standby, so the zone loads from the partitions
 * WAITING -> TAKING_OVER       the standby's log has stopped
 * WAITING -> FOLLOWING         the standby's log advances, as in a planned move
 * TAKING_OVER -> SUBSCRIBING   the evaluator has replayed the log
 * FOLLOWING -> SUBSCRIBING     the log has stopped, or its owner has no more clients
 * SUBSCRIBING -> LIVE          the zone has assembled a cut
 * any -> STOPPED               the zone is not needed, or a task failed
 * </pre>
 */
enum ZoneState {
    /** Holds its commands until it has a source of trucks, and memory. */
    WAITING,
    /** The evaluator replays a standby, while the assembler starts its streams on another thread. */
    TAKING_OVER,
    /** Publishes the cuts of another coordinator's log, so that queries move between the two without a reset. */
    FOLLOWING,
    /** Waits for a snapshot from every partition. A zone that has replayed a log answers at its last cut meanwhile. */
    SUBSCRIBING,
    /** Assembles its own cuts, and sends its log to its standbys. */
    LIVE,
    STOPPED;

    boolean canEnter(ZoneState next) {
        List<ZoneState> successors = switch (this) {
            case WAITING -> List.of(TAKING_OVER, FOLLOWING, SUBSCRIBING, STOPPED);
            case TAKING_OVER, FOLLOWING -> List.of(SUBSCRIBING, STOPPED);
            case SUBSCRIBING -> List.of(LIVE, STOPPED);
            case LIVE, STOPPED -> List.of(STOPPED);
        };
        return successors.contains(next);
    }
}

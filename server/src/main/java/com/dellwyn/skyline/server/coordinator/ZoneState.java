package com.dellwyn.skyline.server.coordinator;

/**
 * The lifecycle of a zone's evaluator.
 *
 * <pre>
 * WAITING -> LOADING   the zone fits in memory, and it is its turn
 * LOADING -> LIVE      the zone has assembled a cut
 * any -> STOPPED       the zone is not needed, or a task failed
 * </pre>
 */
enum ZoneState {
    /** Holds its commands. */
    WAITING,
    /** Waits for a snapshot from every partition. */
    LOADING,
    LIVE,
    STOPPED;

    boolean canEnter(ZoneState next) {
        return next == STOPPED || (this == WAITING && next == LOADING) || (this == LOADING && next == LIVE);
    }
}

package com.dellwyn.skyline.bench.history;

import java.util.Locale;

/** What a violation breaks. The first five are the guarantees of docs/concepts.md. */
public enum Promise {
    DURABILITY,
    EXACTNESS,
    MONOTONIC_CUTS,
    FRESHNESS,
    NO_MIXING,
    /** Freshness failed after every node had rejoined, but before the gateways' own readiness confirmed it. */
    REJOIN_FRESHNESS,
    /** A frame arrived 2.5 s old and not stale. Either its flag was false, or it spent over 500 ms in transit. */
    LATE_FRAME,
    /** The same by the gateway's flag, for a frame that the client library delivered as stale because it had waited. */
    LATE_SERVER_FLAG,
    /** A query was in no frame of its stream for 1.5 s. Either the gateway skipped it for 1 s, or the transit took 500 ms. */
    LISTING,
    /** The update rules, linearizable reads, the change feed, revisions and error codes. */
    API_RULES,
    /** Holds, releases and reads are linearizable, no hold expires early, and the feed shows each hold once. */
    HOLDS,

    /** A partition that keeps a majority applies updates before the fault is healed. */
    AVAILABILITY,
    /** No node crashes, and the whole service returns after a fault is healed. */
    RECOVERY,
    /** The search for a replay of a truck's feed exhausted its budget, so that truck is neither proved right nor wrong. */
    UNDECIDED;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}

package com.dellwyn.skyline.server.partition.clock;

/**
 * How a replica's wall clock compares with those of its partition's voters. Each comparison derives the state from the
 * current samples alone, so any state can follow any other. A start or a step of the local clock leads to {@link #SAMPLING},
 * unless the replica is the only voter.
 */
public enum ClockState {
    /** Fewer than a majority of the clocks have a current sample. A leader proposes nothing. */
    SAMPLING,

    /** A majority agrees with the local clock. Only in this state does a leader assign times. */
    CONFIRMED,

    /** No majority agrees with any clock. A leader refuses the updates that need the time. */
    DISPUTED,

    /** A majority agrees with another clock, but not with the local one. A leader transfers its leadership. */
    OUTVOTED
}

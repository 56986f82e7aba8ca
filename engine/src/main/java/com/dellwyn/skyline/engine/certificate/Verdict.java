package com.dellwyn.skyline.engine.certificate;

/** What the rivals of a truck imply for all pickups of a tile. */
public enum Verdict {
    /** A rival is a witness, so the probability is 0. */
    PRUNED,
    /** No rival can dominate a fix, so the probability is 1. */
    CERTAIN,
    UNDECIDED
}

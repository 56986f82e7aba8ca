package com.dellwyn.skyline.engine.certificate;

/** What the rivals of a truck imply for all pickups of a tile. Loops without branches compute the ordinals. */
public enum Verdict {
    /** No rival can dominate a fix, so the probability is 1. */
    CERTAIN,
    UNDECIDED,
    /** A rival is a witness, so the probability is 0. */
    PRUNED;

    private static final Verdict[] VALUES = values();

    public static Verdict fromOrdinal(int ordinal) {
        return VALUES[ordinal];
    }
}

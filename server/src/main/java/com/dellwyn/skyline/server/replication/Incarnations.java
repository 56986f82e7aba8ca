package com.dellwyn.skyline.server.replication;

/**
 * The incarnation of a group counts its recoveries. It is the high bits of the Raft term, so it is stored and spread
 * with the term, and no log of an earlier incarnation wins an election.
 */
public final class Incarnations {
    private static final int TERM_BIT_COUNT = 20;

    private Incarnations() {}

    public static int getIncarnation(long term) {
        return (int) (term >> TERM_BIT_COUNT);
    }

    /** Returns the offset of {@code term} from the first term of its incarnation. */
    public static long getTermOffset(long term) {
        return term % (1 << TERM_BIT_COUNT);
    }

    /** Returns whether {@code term} is the first of its incarnation, which has no leader and only the entries of a recovery. */
    static boolean isRecoveryTerm(int term) {
        return term > 0 && getTermOffset(term) == 0;
    }

    /** Returns the first term of the incarnation after that of {@code term}. */
    public static int computeNextFirstTerm(int term) {
        return Math.multiplyExact(getIncarnation(term) + 1, 1 << TERM_BIT_COUNT);
    }
}

package com.dellwyn.skyline.engine.feedback;

import com.dellwyn.skyline.engine.model.Criteria;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A <em>key</em> is the static criteria and a distance level in one {@code long}. Each of the four fields is a cost
 * below a guard bit, so one subtraction compares them all. The level is the highest field, and a key sorts after every
 * other key that covers it.
 */
final class Keys {
    static final int DIMENSION_COUNT = 4;
    static final int MAX_LEVEL = (1 << 17) - 1;

    private static final int RATING_SHIFT = 15;
    private static final int PRICE_SHIFT = 25;
    private static final int LEVEL_SHIFT = 46;
    private static final long HOURS_MASK = (1L << (RATING_SHIFT - 1)) - 1;
    private static final long RATING_MASK = (1L << (PRICE_SHIFT - 1)) - (1L << RATING_SHIFT);
    private static final long PRICE_MASK = (1L << (LEVEL_SHIFT - 1)) - (1L << PRICE_SHIFT);
    private static final long LEVEL_MASK = (long) MAX_LEVEL << LEVEL_SHIFT;
    private static final long[] MASKS = {HOURS_MASK, RATING_MASK, PRICE_MASK, LEVEL_MASK};

    /** Covers no truck's key, and is covered by every key. */
    static final long NONE = HOURS_MASK | RATING_MASK | PRICE_MASK | LEVEL_MASK;

    private static final long GUARDS = ~NONE;

    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED.length() > FilterCells.FANOUT
            ? LongVector.SPECIES_512
            : LongVector.SPECIES_PREFERRED;

    private Keys() {}

    static long pack(long criteria, int level) {
        return Criteria.getCost(criteria, 2)
                | (long) Criteria.getCost(criteria, 1) << RATING_SHIFT
                | (long) Criteria.getCost(criteria, 0) << PRICE_SHIFT
                | (long) level << LEVEL_SHIFT;
    }

    /** Returns whether no guard bit is set. */
    static boolean isValid(long key) {
        return (key & GUARDS) == 0;
    }

    /** Returns whether {@code key} is no higher than {@code other} in any field. */
    static boolean covers(long key, long other) {
        return (((other | GUARDS) - key) & GUARDS) == GUARDS;
    }

    /** Returns a bit for each of the 16 keys from {@code offset} that covers {@code other}. It has no branch. */
    static int matchCovering(long[] keys, int offset, long other) {
        LongVector minuend = LongVector.broadcast(LONGS, other | GUARDS);
        long mask = 0;
        for (int lane = 0; lane < FilterCells.FANOUT; lane += LONGS.length()) {
            mask |= minuend.sub(LongVector.fromArray(LONGS, keys, offset + lane))
                            .and(GUARDS)
                            .eq(GUARDS)
                            .toLong()
                    << lane;
        }
        return (int) mask;
    }

    /** Returns the field of {@code dimension} without shifting it. */
    static long maskField(long key, int dimension) {
        return key & MASKS[dimension];
    }

    static int getLevel(long key) {
        return (int) (key >>> LEVEL_SHIFT);
    }

    static long addLevels(long key, int levelCount) {
        return (key & ~LEVEL_MASK) | Math.min(MAX_LEVEL, (key >>> LEVEL_SHIFT) + levelCount) << LEVEL_SHIFT;
    }

    /** Returns the lower value of each field. */
    static long selectBest(long left, long right) {
        return Math.min(left & HOURS_MASK, right & HOURS_MASK)
                | Math.min(left & RATING_MASK, right & RATING_MASK)
                | Math.min(left & PRICE_MASK, right & PRICE_MASK)
                | Math.min(left & LEVEL_MASK, right & LEVEL_MASK);
    }

    /** Returns the higher value of each field. */
    static long selectWorst(long left, long right) {
        return left ^ right ^ selectBest(left, right);
    }
}

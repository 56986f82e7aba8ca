package com.dellwyn.skyline.engine.model;

/**
 * The three static criteria in one {@code long}. Each is a 20-bit cost (lower is better) below a guard bit, so one
 * subtraction compares all three.
 */
public final class Criteria {
    public static final int COUNT = 3;
    public static final int MAX_PRICE = 1_000_000;
    public static final int MAX_RATING = 500;
    public static final int MAX_HOURS = 10_000;

    private static final int FIELD_BITS = 21;
    private static final int COST_MASK = (1 << 20) - 1;

    /** The guard bit of each field. */
    public static final long GUARDS = 1L << 20 | 1L << (20 + FIELD_BITS) | 1L << (20 + 2 * FIELD_BITS);

    /** Criteria that every truck is no worse than. */
    public static final long WORST = packCosts(COST_MASK, COST_MASK, COST_MASK);

    private Criteria() {}

    /** Packs a price in thousandths, a rating in hundredths and hours in hundredths. */
    public static long pack(int price, int rating, int hours) {
        return packCosts(price, MAX_RATING - rating, MAX_HOURS - hours);
    }

    public static long packCosts(int first, int second, int third) {
        return first | (long) second << FIELD_BITS | (long) third << (2 * FIELD_BITS);
    }

    /** Returns the cost of the criterion with {@code index} in [0, COUNT). */
    public static int getCost(long criteria, int index) {
        return (int) (criteria >>> (index * FIELD_BITS)) & COST_MASK;
    }

    public static int getPrice(long criteria) {
        return getCost(criteria, 0);
    }

    public static int getRating(long criteria) {
        return MAX_RATING - getCost(criteria, 1);
    }

    public static int getHours(long criteria) {
        return MAX_HOURS - getCost(criteria, 2);
    }

    /** Returns whether {@code left} is no worse than {@code right} on all three criteria. */
    public static boolean isNoWorse(long left, long right) {
        return (((right | GUARDS) - left) & GUARDS) == GUARDS;
    }

    /** Returns the better value of each criterion. */
    public static long selectBest(long left, long right) {
        return left ^ ((left ^ right) & maskWorseFields(left, right));
    }

    /** Returns the worse value of each criterion. */
    public static long selectWorst(long left, long right) {
        return right ^ ((left ^ right) & maskWorseFields(left, right));
    }

    private static long maskWorseFields(long left, long right) {
        long guards = ((left | GUARDS) - right) & GUARDS;
        return guards - (guards >>> 20);
    }
}

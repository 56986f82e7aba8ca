package com.dellwyn.skyline.engine.zone;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * How many filters each candidate supports. A few very strong trucks would otherwise support most filters of a zone, and
 * their loss would break all of those at once. See journal/feedback.md. Reads may be concurrent.
 */
final class SupportCounts {
    private static final int MAX_PREFERRED_COUNT = 500;

    private int[] countsBySlot = {};

    void adjustCount(int slot, int difference) {
        countsBySlot = IntArrays.grow(countsBySlot, slot + 1);
        countsBySlot[slot] += difference;
    }

    /** Returns whether the truck in {@code slot} should support another filter only if no other truck can. */
    boolean isSaturated(int slot) {
        return slot < countsBySlot.length && countsBySlot[slot] >= MAX_PREFERRED_COUNT;
    }
}

package com.dellwyn.skyline.engine.storage;

/** Converts bit masks to lists of indices. */
public final class Bits {
    private static final int GROUP_SIZE = 4;

    private Bits() {}

    /**
     * Writes {@code base} plus the index of each bit of {@code mask} to {@code target} from {@code count} on, and returns the
     * new count. {@code target} needs room for 64 more elements, of which those after the new count are overwritten too.
     */
    public static int appendIndices(long mask, int base, int[] target, int count) {
        long rest = mask;
        int next = count;
        // Groups make the loop's end predictable.
        do {
            for (int index = 0; index < GROUP_SIZE; index++, rest &= rest - 1) {
                target[next++] = base + Long.numberOfTrailingZeros(rest);
            }
        } while (rest != 0);
        return count + Long.bitCount(mask);
    }
}

package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.geometry.Species;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/**
 * The slots of trucks that are near one truck and no worse on the static criteria, at first in order of distance. Pairs
 * refer to positions, so a removal leaves a gap.
 */
final class RivalList {
    static final int GAP = -1;

    /** Padded with gaps to a whole number of vectors. */
    int[] slots = {};

    int size;

    /** Every listed cloud, except the witnesses that pairs have added, may come within this distance of the truck's centre. */
    double radius;

    /** Whether every such truck with a fix within {@link #radius} is listed. Otherwise the list is a sample. */
    boolean isComplete;

    private int initialSize;
    private int gapCount;

    void reset(int expectedSize) {
        int capacity = computeCapacity(expectedSize);
        if (slots.length < capacity || slots.length > 2 * capacity) {
            slots = new int[capacity];
        }
        Arrays.fill(slots, GAP);
        size = 0;
        gapCount = 0;
        initialSize = expectedSize;
    }

    /** Returns the position of {@code slot}, or -1. */
    int findPosition(int slot) {
        for (int first = 0; first < size; first += Species.INTS.length()) {
            VectorMask<Integer> matches =
                    IntVector.fromArray(Species.INTS, slots, first).eq(slot);
            if (matches.anyTrue()) {
                return first + matches.firstTrue();
            }
        }
        return -1;
    }

    void addRival(int slot) {
        if (size == slots.length) {
            slots = Arrays.copyOf(slots, computeCapacity(size));
            Arrays.fill(slots, size, slots.length, GAP);
        }
        slots[size++] = slot;
    }

    void removeRival(int position) {
        slots[position] = GAP;
        gapCount++;
    }

    /** Returns whether so many rivals came or left that a new list is better. */
    boolean isDegraded() {
        return size - initialSize > initialSize / 2 + 16 || gapCount > initialSize / 2 + 4;
    }

    private static int computeCapacity(int size) {
        return (1 + (size + size / 8) / Species.MAX_FLOAT_COUNT) * Species.MAX_FLOAT_COUNT;
    }
}

package com.dellwyn.skyline.engine.index;

/** Quickselect, which the k-d trees use to find medians in linear time. */
public final class Selection {
    private Selection() {}

    /** Reorders the distinct {@code keys[from, to)} so that {@code keys[rank]} splits the lower from the higher. */
    public static void select(long[] keys, int from, int to, int rank) {
        int low = from;
        int high = to - 1;
        while (low < high) {
            int pivotIndex = low + (int) ((((keys[low] + high) * 0x9E3779B97F4A7C15L) >>> 33) % (high - low + 1));
            long pivot = keys[pivotIndex];
            keys[pivotIndex] = keys[high];
            int lowerEnd = low;
            for (int index = low; index < high; index++) {
                long key = keys[index];
                keys[index] = keys[lowerEnd];
                keys[lowerEnd] = key;
                // No branch: its outcome would be random. Keys differ by less than 2^63.
                lowerEnd += (int) ((key - pivot) >>> 63);
            }
            keys[high] = keys[lowerEnd];
            keys[lowerEnd] = pivot;
            if (lowerEnd == rank) {
                return;
            } else if (lowerEnd < rank) {
                low = lowerEnd + 1;
            } else {
                high = lowerEnd - 1;
            }
        }
    }
}

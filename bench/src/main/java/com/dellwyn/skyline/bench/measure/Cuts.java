package com.dellwyn.skyline.bench.measure;

import java.util.Arrays;
import java.util.List;

/** Comparisons of cuts. The empty array is the cut that includes nothing. */
public final class Cuts {
    private Cuts() {}

    public static long[] toArray(List<Long> cut) {
        return cut.stream().mapToLong(Long::longValue).toArray();
    }

    /** Returns the cut that includes every sequence. */
    static long[] createUnbounded(int partitionCount) {
        long[] cut = new long[partitionCount];
        Arrays.fill(cut, Long.MAX_VALUE);
        return cut;
    }

    public static boolean includesSequence(long[] cut, int partition, long sequence) {
        return partition < cut.length && sequence <= cut[partition];
    }

    /** Returns whether no component of {@code cut} is below that of {@code other}. */
    public static boolean includesCut(long[] cut, long[] other) {
        for (int partition = 0; partition < other.length; partition++) {
            if (!includesSequence(cut, partition, other[partition])) {
                return false;
            }
        }
        return true;
    }
}

package com.dellwyn.skyline.bench.measure;

import java.util.Arrays;

/** An append-only list of acknowledgements in time order, for one writer at a time and any number of readers. */
final class AckLog {
    private static final int STRIDE = 3;

    /** The partition, sequence and time of each entry. Replaced before {@link #size} exposes an entry. */
    private volatile long[] entries = new long[STRIDE * 256];

    private volatile int size;

    void append(int partition, long sequence, long ackNanos) {
        int index = size;
        if (STRIDE * index == entries.length) {
            entries = Arrays.copyOf(entries, 2 * entries.length);
        }
        long[] target = entries;
        target[STRIDE * index] = partition;
        target[STRIDE * index + 1] = sequence;
        target[STRIDE * index + 2] = ackNanos;
        size = index + 1;
    }

    private long getAckNanos(int index) {
        return entries[STRIDE * index + 2];
    }

    private boolean isIncluded(int index, long[] cut) {
        long[] source = entries;
        return Cuts.includesSequence(cut, (int) source[STRIDE * index], source[STRIDE * index + 1]);
    }

    /**
     * Returns the time of the first entry that {@code cut} does not include, or {@code Long.MAX_VALUE}. Requires rising
     * sequences of one partition. The search gallops from the end, where a fresh cut lies.
     */
    long findFirstExcludedNanos(long[] cut) {
        int entryCount = size;
        int firstExcluded = entryCount;
        int step = 1;
        while (step <= firstExcluded && !isIncluded(firstExcluded - step, cut)) {
            firstExcluded -= step;
            step *= 2;
        }
        for (step /= 2; step > 0; step /= 2) {
            if (step <= firstExcluded && !isIncluded(firstExcluded - step, cut)) {
                firstExcluded -= step;
            }
        }
        return firstExcluded == entryCount ? Long.MAX_VALUE : getAckNanos(firstExcluded);
    }
}

package com.dellwyn.skyline.engine.index;

import com.dellwyn.skyline.engine.storage.Bits;
import java.util.Arrays;

/** The state of a breadth-first search of a {@link TruckIndex}, and then its result. Mutable and reused. */
public final class Frontier {
    /** The blocks reached, each with a mask of its matching lanes. After the last level, the matching items. */
    int[] items = new int[KeyTable.WIDTH];

    long[] masks = new long[KeyTable.WIDTH];
    int size;

    /** The bounds of the last search, and of the last one whose result was visited. */
    long bound;

    long visitedBound;

    /** Keeps the compiler from removing the prefetching reads. */
    long prefetchedSum;

    private int[] spare = new int[KeyTable.WIDTH];

    /** Keeps at most {@code maxCount} items of the last search's result, evenly spaced. */
    public void sampleResult(int maxCount) {
        if (size > maxCount) {
            for (int position = 0; position < maxCount; position++) {
                items[position] = items[(int) ((long) position * size / maxCount)];
            }
            size = maxCount;
        }
    }

    /** Starts at the top block. */
    void reset() {
        items[0] = 0;
        size = 1;
    }

    /** Replaces the blocks with their matching items, which are the blocks of the level below. */
    void descend() {
        int keptCount = 0;
        for (int position = 0; position < size; position++) {
            long mask = masks[position];
            items[keptCount] = items[position];
            masks[keptCount] = mask;
            keptCount += (int) ((mask | -mask) >>> 63);
        }
        int itemCount = 0;
        for (int position = 0; position < keptCount; position++) {
            if (itemCount + KeyTable.WIDTH > spare.length) {
                spare = Arrays.copyOf(spare, 2 * spare.length);
            }
            itemCount = Bits.appendIndices(masks[position], items[position] * KeyTable.WIDTH, spare, itemCount);
        }
        reserve(itemCount);
        System.arraycopy(spare, 0, items, 0, itemCount);
        size = itemCount;
    }

    void reserve(int itemCount) {
        if (items.length < itemCount) {
            items = new int[2 * itemCount];
            masks = new long[items.length];
        }
    }
}

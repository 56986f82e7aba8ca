package com.dellwyn.skyline.engine.index;

import com.dellwyn.skyline.engine.storage.Bits;
import java.util.Arrays;

/** The state of a breadth-first search of a {@link TruckIndex}, and then its result. Mutable and reused. */
public final class Frontier {
    /** The blocks reached, each with a mask of its matching lanes. {@link #descend} makes those of the last level the matching items. */
    int[] items = new int[KeyTable.WIDTH];

    long[] masks = new long[KeyTable.WIDTH];
    int size;

    /** The bounds of the last search, and of the last one whose result was visited. */
    long bound;

    long visitedBound;

    /** Keeps the compiler from removing the prefetching reads. */
    long prefetchedSum;

    /** The slots that a visitor gets at once. */
    final int[] group = new int[TruckIndex.MAX_GROUP_SIZE];

    private boolean isSampled;
    private int[] spare = new int[KeyTable.WIDTH];

    /** Returns whether the result of the last search is only a sample. */
    public boolean isSampled() {
        return isSampled;
    }

    /** Returns how many leaves the last search read. Must precede its visit. */
    public int getLeafCount() {
        return size;
    }

    /** Returns the number of matching lanes. */
    int countMatches() {
        int matchCount = 0;
        for (int position = 0; position < size; position++) {
            matchCount += Long.bitCount(masks[position]);
        }
        return matchCount;
    }

    /** Keeps at most {@code maxCount} matches of the last search, evenly spaced. Must precede its visit. */
    public void sampleResult(int maxCount) {
        int matchCount = countMatches();
        if (matchCount <= maxCount) {
            return;
        }
        isSampled = true;
        // The share of the matches so far, in fixed point, gives the number that is kept of each block.
        long share = ((long) maxCount << Integer.SIZE) / matchCount;
        long keptSum = 0;
        for (int position = 0; position < size; position++) {
            keptSum = (keptSum & 0xFFFF_FFFFL) + share * Long.bitCount(masks[position]);
            // The lowest lanes are no fair sample of their block.
            int rotation = (int) (keptSum >>> Byte.SIZE);
            long rotated = Long.rotateRight(masks[position], rotation);
            masks[position] = Long.rotateLeft(Long.expand((1L << (keptSum >>> Integer.SIZE)) - 1, rotated), rotation);
        }
    }

    /** Starts at the top block. */
    void reset() {
        isSampled = false;
        items[0] = 0;
        size = 1;
    }

    /** Replaces the blocks with their matching items, which are the blocks of the level below. */
    void descend() {
        dropUnmatchedBlocks();
        int itemCount = 0;
        for (int position = 0; position < size; position++) {
            if (itemCount + KeyTable.WIDTH > spare.length) {
                spare = Arrays.copyOf(spare, 2 * spare.length);
            }
            itemCount = Bits.appendIndices(masks[position], items[position] * KeyTable.WIDTH, spare, itemCount);
        }
        reserve(itemCount);
        System.arraycopy(spare, 0, items, 0, itemCount);
        size = itemCount;
    }

    void dropUnmatchedBlocks() {
        int keptCount = 0;
        for (int position = 0; position < size; position++) {
            long mask = masks[position];
            items[keptCount] = items[position];
            masks[keptCount] = mask;
            keptCount += (int) ((mask | -mask) >>> 63);
        }
        size = keptCount;
    }

    void reserve(int itemCount) {
        if (items.length < itemCount) {
            items = new int[2 * itemCount];
            masks = new long[items.length];
        }
    }
}

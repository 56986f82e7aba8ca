package com.dellwyn.skyline.engine.storage;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Brings blocks of a {@link BlockStore} into the cache. Java has no prefetch instruction, so a loop over slots calls one
 * of these methods at each position, and at the start of each group it reads one element of each cache line. That loop
 * has so few instructions that dozens of misses overlap, and one miss alone costs as much as 20 overlapping ones. Slots
 * that are negative or beyond the store are skipped. Mutable and reused.
 */
public final class Prefetcher {
    public static final int GROUP_SIZE = 64;

    private static final int CACHE_LINE_BYTES = 64;

    /** Longer blocks are long enough for the hardware's prefetcher. */
    private static final int MAX_LINE_COUNT = 32;

    /** Addresses are written in steps of this many, which makes the end of that loop predictable. */
    private static final int STEP_LINE_COUNT = 4;

    /** Keeps the compiler from removing the reads. */
    int sum;

    private final int[] addresses = new int[GROUP_SIZE * MAX_LINE_COUNT];
    private final int[] ranges = new int[2 * GROUP_SIZE];

    /** Reads up to {@code maxLength} bytes of each block. */
    public void prefetchBytes(BlockStore<byte[]> store, IntArrayList slots, int position, int maxLength) {
        if (position % GROUP_SIZE == 0) {
            byte[][] segments = store.getSegments();
            int shift = store.getOffsetBitCount();
            int mask = (1 << shift) - 1;
            int total = 0;
            for (int index = 0, count = collectAddresses(store, slots, position, 0, maxLength, CACHE_LINE_BYTES);
                    index < count;
                    index++) {
                total += segments[addresses[index] >>> shift][addresses[index] & mask];
            }
            sum = total;
        }
    }

    /** Reads each block but its last {@code skippedLength} floats. */
    public void prefetchFloats(BlockStore<float[]> store, IntArrayList slots, int position, int skippedLength) {
        if (position % GROUP_SIZE == 0) {
            float[][] segments = store.getSegments();
            int shift = store.getOffsetBitCount();
            int mask = (1 << shift) - 1;
            int count = collectAddresses(
                    store, slots, position, skippedLength, Integer.MAX_VALUE, CACHE_LINE_BYTES / Float.BYTES);
            int total = 0;
            for (int index = 0; index < count; index++) {
                total += Float.floatToRawIntBits(segments[addresses[index] >>> shift][addresses[index] & mask]);
            }
            sum = total;
        }
    }

    /** Reads the row of {@code rowSize} elements, at most a cache line, that {@code table} has for each slot. */
    public void prefetchRows(long[] table, int rowSize, IntArrayList slots, int position) {
        long total = 0;
        for (int index = position; index < Math.min(slots.size(), position + GROUP_SIZE); index++) {
            int offset = rowSize * slots.getInt(index);
            total += offset >= 0 && offset < table.length ? table[offset] + table[offset + rowSize - 1] : 0;
        }
        sum = (int) total;
    }

    /** The same for the first element of each row. */
    public void prefetchRows(int[] table, int rowSize, IntArrayList slots, int position) {
        int total = 0;
        for (int index = position; index < Math.min(slots.size(), position + GROUP_SIZE); index++) {
            int offset = rowSize * slots.getInt(index);
            total += offset >= 0 && offset < table.length ? table[offset] : 0;
        }
        sum = total;
    }

    private int collectAddresses(
            BlockStore<?> store, IntArrayList slots, int position, int skippedLength, int maxLength, int lineLength) {
        int slotCount = Math.min(GROUP_SIZE, slots.size() - position);
        int[] elements = slots.elements();
        for (int index = 0; index < slotCount; index++) {
            int slot = elements[position + index];
            boolean isValid = slot >= 0 && slot < store.getSlotLimit();
            ranges[2 * index] = isValid ? store.getAddress(slot) : 0;
            ranges[2 * index + 1] = isValid ? store.getLength(slot) : 0;
        }
        int limit = Math.min(maxLength, (MAX_LINE_COUNT - 1) * lineLength);
        int count = 0;
        for (int index = 0; index < slotCount; index++) {
            int first = ranges[2 * index];
            int span = Math.max(0, Math.min(ranges[2 * index + 1] - skippedLength, limit) - 1);
            int lineCount = ((span + lineLength - 1) >> Integer.numberOfTrailingZeros(lineLength)) + 1;
            int line = 0;
            do {
                for (int step = 0; step < STEP_LINE_COUNT; step++, line++) {
                    addresses[count + line] = first + line * lineLength;
                }
            } while (line < lineCount);
            count += lineCount;
            addresses[count - 1] = first + span;
        }
        return count;
    }
}

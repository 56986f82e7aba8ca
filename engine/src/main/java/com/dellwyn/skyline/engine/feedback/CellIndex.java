package com.dellwyn.skyline.engine.feedback;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Finds the slots that were added for a cell. Older pairs are grouped in buckets, and recent ones are in a short log, so an
 * addition writes one cache line and a search reads a few. Nothing is removed before {@link #replacePairs}.
 */
final class CellIndex {
    /** A slot and the high byte of its cell fit in an int. */
    static final int MAX_SLOT_COUNT = 1 << 24;

    private static final int BUCKET_COUNT = 1 << Byte.SIZE;

    /** The log may have this many pairs, and one more for this many older ones. */
    private static final int MIN_LOG_LENGTH = 64;

    private static final int OLDER_PAIRS_PER_LOGGED = 16;

    private final LongArrayList recentPairs = new LongArrayList();

    /** By the low byte of a cell, the end of its bucket in {@code entries}. Empty without entries. */
    private int[] bucketEnds = {};

    private int[] entries = {};

    static long packPair(int cell, int slot) {
        return (long) slot << Character.SIZE | cell;
    }

    long countBytes() {
        return (long) Integer.BYTES * (bucketEnds.length + entries.length)
                + (long) Long.BYTES * recentPairs.elements().length;
    }

    /** Returns false, without adding the pair, if the log is full. The caller must then call {@link #replacePairs}. */
    boolean tryAddPair(int cell, int slot) {
        return recentPairs.size() < MIN_LOG_LENGTH + entries.length / OLDER_PAIRS_PER_LOGGED
                && recentPairs.add(packPair(cell, slot));
    }

    /** Replaces the contents with {@code pairs}, which are from {@link #packPair}. */
    void replacePairs(long[] pairs) {
        recentPairs.clear();
        entries = new int[pairs.length];
        bucketEnds = new int[BUCKET_COUNT + 1];
        for (long pair : pairs) {
            bucketEnds[getBucket(pair) + 1]++;
        }
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            bucketEnds[bucket + 1] += bucketEnds[bucket];
        }
        for (long pair : pairs) {
            entries[bucketEnds[getBucket(pair)]++] = (int) (pair >>> Byte.SIZE);
        }
    }

    /** Adds to {@code slots} the slot of each pair whose cell is retracted in {@code changes}. */
    void collectSlots(FilterSet.Changes changes, IntArrayList slots) {
        long[] pairs = recentPairs.elements();
        for (int position = 0; position < recentPairs.size(); position++) {
            if (changes.isRetracted((char) pairs[position])) {
                slots.add((int) (pairs[position] >>> Character.SIZE));
            }
        }
        if (entries.length == 0) {
            return;
        }
        for (int cell : changes.retractedCells()) {
            int bucket = getBucket(cell);
            for (int position = bucket == 0 ? 0 : bucketEnds[bucket - 1]; position < bucketEnds[bucket]; position++) {
                if ((byte) entries[position] == (byte) (cell >>> Byte.SIZE)) {
                    slots.add(entries[position] >>> Byte.SIZE);
                }
            }
        }
    }

    private static int getBucket(long pair) {
        return (int) pair & (BUCKET_COUNT - 1);
    }
}

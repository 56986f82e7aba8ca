package com.dellwyn.skyline.server.router;

import com.google.common.annotations.VisibleForTesting;

/**
 * The last known owner of each truck: a table of {@linkplain #createHint hints} with linear probing, which grows with the
 * fleet. Readers take no lock, because a wrong or lost entry only costs a redirect. Thread-safe.
 */
public final class OwnerCache {
    static final int UNKNOWN = -1;

    private static final int OWNER_BITS = 16;
    private static final long OWNER_MASK = (1L << OWNER_BITS) - 1;
    private static final int INITIAL_CAPACITY = 1 << 12;

    /** The table takes at most a sixteenth of the heap, and 256 MB. */
    private static final int MAX_CAPACITY =
            Integer.highestOneBit(Math.clamp(Runtime.getRuntime().maxMemory() / 16 / Long.BYTES, 1 << 18, 1 << 25));

    private final int maxCapacity;

    /** 0 marks a free entry. At least a quarter are free. */
    private volatile long[] entries = new long[INITIAL_CAPACITY];

    private int entryCount;

    public OwnerCache() {
        this(MAX_CAPACITY);
    }

    @VisibleForTesting
    OwnerCache(int maxCapacity) {
        this.maxCapacity = maxCapacity;
    }

    /** Returns the upper 48 bits of the hash of a truck id, above {@code owner} + 1. */
    public static long createHint(long hash, int owner) {
        return (hash & ~OWNER_MASK) | (owner + 1);
    }

    /** Returns the owner for the hash of a truck id, or {@link #UNKNOWN}. */
    public int findOwner(long hash) {
        long[] table = entries;
        return (int) (table[findIndex(table, hash)] & OWNER_MASK) - 1;
    }

    long countBytes() {
        return (long) Long.BYTES * entries.length;
    }

    void putOwner(long hash, int owner) {
        putHint(createHint(hash, owner));
    }

    /** In a full table, a new truck replaces the one at its first index, unless that is free. */
    synchronized void putHint(long hint) {
        long[] table = entries;
        int index = findIndex(table, hint);
        if (table[index] != 0) {
            table[index] = hint;
        } else if (entryCount < table.length / 4 * 3) {
            table[index] = hint;
            entryCount++;
        } else if (table.length < maxCapacity) {
            entries = copyEntries(table, 2 * table.length);
            putHint(hint);
        } else if (index != getFirstIndex(table, hint)) {
            table[getFirstIndex(table, hint)] = hint;
        }
    }

    private static long[] copyEntries(long[] table, int capacity) {
        long[] copy = new long[capacity];
        for (long entry : table) {
            if (entry != 0) {
                copy[findIndex(copy, entry)] = entry;
            }
        }
        return copy;
    }

    /** Returns the index of the matching entry, or else of a free one. */
    private static int findIndex(long[] table, long hash) {
        int index = getFirstIndex(table, hash);
        while (table[index] != 0 && ((table[index] ^ hash) & ~OWNER_MASK) != 0) {
            index = (index + 1) & (table.length - 1);
        }
        return index;
    }

    private static int getFirstIndex(long[] table, long hash) {
        return (int) (hash >>> OWNER_BITS) & (table.length - 1);
    }
}

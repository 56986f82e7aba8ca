package com.dellwyn.skyline.server.partition.routing;

/**
 * The last known owner of each truck, in 4 bytes per truck: a 4-way set-associative table of 16-bit fingerprints.
 * Threads share it without locks, because a wrong or lost entry only costs a redirect.
 */
public final class OwnerCache {
    static final int UNKNOWN = -1;

    private static final int WAY_COUNT = 4;

    /** The table takes 16 MB from a heap of 1 GB on, and a sixty-fourth of a smaller one. */
    private static final int ENTRY_COUNT =
            Integer.highestOneBit(Math.clamp(Runtime.getRuntime().maxMemory() >> 8, 1 << 19, 1 << 22));

    private static final int OWNER_MASK = 0xffff;

    /** The fingerprint above owner + 1, or 0. */
    private final int[] entries = new int[ENTRY_COUNT];

    /** Returns the owner for the hash of a truck id, or {@link #UNKNOWN}. */
    public int findOwner(long hash) {
        int entry = entries[findEntry(hash)];
        return (entry & ~OWNER_MASK) == getFingerprint(hash) ? (entry & OWNER_MASK) - 1 : UNKNOWN;
    }

    void putOwner(long hash, int owner) {
        entries[findEntry(hash)] = getFingerprint(hash) | (owner + 1);
    }

    /** Returns the index of the matching entry, or else of the one to replace. */
    private int findEntry(long hash) {
        int first = (int) hash & (ENTRY_COUNT - WAY_COUNT);
        for (int index = first; index < first + WAY_COUNT; index++) {
            if (entries[index] == 0 || (entries[index] & ~OWNER_MASK) == getFingerprint(hash)) {
                return index;
            }
        }
        return (int) hash & (ENTRY_COUNT - 1);
    }

    private static int getFingerprint(long hash) {
        return (int) (hash >>> 32) & ~OWNER_MASK;
    }
}

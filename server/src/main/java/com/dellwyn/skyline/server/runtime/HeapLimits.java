package com.dellwyn.skyline.server.runtime;

/**
 * Limits for the sum of a node's base, rows, candidate engines and zones, as shares of its heap. The higher its limit, the
 * more a use of memory matters. See docs/overload.md.
 */
public final class HeapLimits {
    /** Pruners for selectors get certificates up to this share. */
    public static final double SECONDARY_PRUNER_SHARE = 0.65;

    /** From this share on, idle zones make room for loading ones. */
    public static final double FULL_SHARE = 0.75;

    /** Above this share, secondary pruners release their certificates. */
    public static final double MAX_SECONDARY_PRUNER_SHARE = 0.8;

    /** Zones load, and new leaders build certificates, up to this share. */
    public static final double LOADING_SHARE = 0.85;

    /** Above this share, the largest zone fails. */
    public static final double MAX_SHARE = 0.9;

    /** No zone may grow past this share, not even for the copy of an array. */
    public static final double MAX_TRANSIENT_SHARE = 0.95;

    private static final long FIXED_BASE_BYTES = 44 << 20;
    private static final int HEAP_BYTES_PER_BASE_BYTE = 64;

    private HeapLimits() {}

    /** Returns what an idle node needs, with an allowance for its caches and for the requests in progress. */
    public static long computeBaseBytes(long heapBytes) {
        return FIXED_BASE_BYTES + heapBytes / HEAP_BYTES_PER_BASE_BYTE;
    }
}

package com.dellwyn.skyline.server.memory;

/** What the garbage collector knows about the heap. The defaults describe a heap that holds exactly what is counted. Thread-safe. */
public interface HeapProbe {
    HeapProbe NONE = new HeapProbe() {};

    /**
     * Returns what a recent full collection has found beyond {@code countedBytes}. That may include memory that was just released,
     * so it may stop new work, but must not end any. It must be called several times a second.
     */
    default long computeUncountedBytes(long countedBytes) {
        return 0;
    }

    /** Returns the memory that the collector leaves unused behind the arrays of an engine or a replica of {@code byteCount} bytes. */
    default long estimatePaddingBytes(long byteCount) {
        return 0;
    }

    /** Returns whether an array of {@code arrayBytes} finds contiguous memory beside at most {@code liveBytes}. */
    default boolean canAllocateArray(long arrayBytes, long liveBytes) {
        return true;
    }
}

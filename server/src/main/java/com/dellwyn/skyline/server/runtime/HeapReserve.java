package com.dellwyn.skyline.server.runtime;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the heap that a failover will need resident, as arrays that are dropped when it begins. A virtual machine whose
 * host backs memory lazily takes seconds for the first touch of that much. The reserve is empty unless something calls
 * {@link #resize}. See journal/zone-log.md. Thread-safe.
 */
public final class HeapReserve {
    public static final HeapReserve INSTANCE = new HeapReserve(
            Runtime.getRuntime().maxMemory(),
            () -> Thread.ofPlatform().name("heap-reserve").daemon().start(System::gc));

    /** Two regions with the array's header. The allocation of a larger array would delay a safepoint. */
    static final int CHUNK_BYTES = (4 << 20) - 64;

    /** The calls of {@link #resize} that leave the heap to the failover. */
    static final int PAUSED_CALL_COUNT = 5;

    private static final double MAX_HEAP_SHARE = 0.12;
    private static final double MAX_HEAP_SHARE_WITH_OTHER_DATA = 0.7;

    /** Smaller failovers fit in the free heap. */
    private static final int MIN_CHUNK_COUNT = 16;

    /** The first touch of a gigabyte within seconds slows the whole machine. */
    private static final int MAX_ADDED_CHUNK_COUNT = 16;

    private final long maxHeapBytes;
    private final Runnable collectionStarter;
    private final List<byte[]> chunks = new ArrayList<>();
    private volatile long targetBytes;
    private int pausedCallCount;

    HeapReserve(long maxHeapBytes, Runnable collectionStarter) {
        this.maxHeapBytes = maxHeapBytes;
        this.collectionStarter = collectionStarter;
    }

    public void setTargetBytes(long byteCount) {
        targetBytes = byteCount;
    }

    /** Frees the reserve for the allocations that follow. It does not block. */
    public synchronized void release() {
        pausedCallCount = PAUSED_CALL_COUNT;
        if (!chunks.isEmpty()) {
            chunks.clear();
            collectionStarter.run();
        }
    }

    /**
     * Brings the reserve a step nearer to its target, and returns true, unless it has recently been released. {@code oldBytes} is the
     * size of the old generation. Call it only if {@link System#gc} starts a concurrent collection.
     */
    public boolean resize(long oldBytes) {
        long chunkCount;
        synchronized (this) {
            if (pausedCallCount > 0) {
                pausedCallCount--;
                return false;
            }
            double freeBytes = MAX_HEAP_SHARE_WITH_OTHER_DATA * maxHeapBytes - oldBytes + getByteCount();
            chunkCount = (long) Math.min((double) targetBytes, Math.min(freeBytes, MAX_HEAP_SHARE * maxHeapBytes))
                    / CHUNK_BYTES;
            chunkCount = chunkCount < MIN_CHUNK_COUNT ? 0 : chunkCount;
            chunkCount = Math.min(chunkCount, chunks.size() + MAX_ADDED_CHUNK_COUNT);
            while (chunks.size() > chunkCount) {
                chunks.removeLast();
            }
        }
        while (getByteCount() < chunkCount * CHUNK_BYTES) {
            if (!tryAddChunk(new byte[CHUNK_BYTES])) {
                return false;
            }
        }
        return true;
    }

    synchronized long getByteCount() {
        return (long) chunks.size() * CHUNK_BYTES;
    }

    private synchronized boolean tryAddChunk(byte[] chunk) {
        return pausedCallCount == 0 && chunks.add(chunk);
    }
}

package com.dellwyn.skyline.server.runtime;

import java.lang.management.ManagementFactory;

/**
 * The capacities of a heap whose generations have fixed bounds, as with the serial collector. An array must fit in one of
 * them, so its allocation can fail while a third of the heap is free.
 */
public record HeapGenerations(long oldBytes, long edenBytes) {
    /** A heap in which an array can take all free memory. */
    public static final HeapGenerations UNBOUNDED = new HeapGenerations(Long.MAX_VALUE, Long.MAX_VALUE);

    /** Returns the generations of this JVM. */
    static HeapGenerations readGenerations() {
        return new HeapGenerations(readCapacityBytes("Tenured Gen"), readCapacityBytes("Eden Space"));
    }

    /** Returns whether an array of {@code arrayBytes} is certain to fit after a full collection that leaves {@code liveBytes}. */
    public boolean canAllocateArray(long arrayBytes, long liveBytes) {
        if (liveBytes <= oldBytes) {
            return arrayBytes <= Math.max(edenBytes, oldBytes - liveBytes);
        }
        // The compaction goes on in eden at the first object that does not fit, which can divide the free memory in
        // two.
        return 2 * arrayBytes <= edenBytes - (liveBytes - oldBytes);
    }

    private static long readCapacityBytes(String poolName) {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals(poolName))
                .mapToLong(pool -> pool.getUsage().getMax())
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }
}

package com.dellwyn.skyline.server.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * The capacities of a heap whose generations have fixed bounds, as with the serial collector. An array must fit in one of
 * them, so its allocation can fail while a third of the heap is free.
 *
 * @param freeBlockProbe measures whether a generation has that many free bytes, which may take a full collection
 */
public record HeapGenerations(long oldBytes, long edenBytes, LongPredicate freeBlockProbe) {
    /** A heap in which an array can take all free memory. */
    public static final HeapGenerations UNBOUNDED = new HeapGenerations(Long.MAX_VALUE, Long.MAX_VALUE, _ -> true);

    /** For what other threads allocate between a measurement and the array. */
    private static final double MARGIN_SHARE_OF_EDEN = 0.04;

    /** Returns the generations of this JVM. */
    static HeapGenerations readGenerations() {
        return findPool("Tenured Gen")
                .flatMap(old -> findPool("Eden Space").map(eden -> createGenerations(old, eden)))
                .orElse(UNBOUNDED);
    }

    /** Returns whether an array of {@code arrayBytes} fits beside at most {@code liveBytes}. It measures only in case of doubt. */
    public boolean canAllocateArray(long arrayBytes, long liveBytes) {
        // A compaction goes on in eden at the first object that does not fit, which can divide the free memory in two.
        long certainBytes = liveBytes <= oldBytes
                ? Math.max(edenBytes, oldBytes - liveBytes)
                : (edenBytes - (liveBytes - oldBytes)) / 2;
        return arrayBytes <= certainBytes
                || freeBlockProbe.test(arrayBytes + (long) (MARGIN_SHARE_OF_EDEN * edenBytes));
    }

    private static HeapGenerations createGenerations(MemoryPoolMXBean old, MemoryPoolMXBean eden) {
        return new HeapGenerations(old.getUsage().getMax(), eden.getUsage().getMax(), byteCount -> {
            if (byteCount <= measureFreeBlockBytes(old, eden)) {
                return true;
            }
            System.gc();
            return byteCount <= measureFreeBlockBytes(old, eden);
        });
    }

    /** Only the old generation expands for an allocation. */
    private static long measureFreeBlockBytes(MemoryPoolMXBean old, MemoryPoolMXBean eden) {
        MemoryUsage oldUsage = old.getUsage();
        MemoryUsage edenUsage = eden.getUsage();
        return Math.max(oldUsage.getMax() - oldUsage.getUsed(), edenUsage.getCommitted() - edenUsage.getUsed());
    }

    private static Optional<MemoryPoolMXBean> findPool(String name) {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals(name))
                .findFirst();
    }
}

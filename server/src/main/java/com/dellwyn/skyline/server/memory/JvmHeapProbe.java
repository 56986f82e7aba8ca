package com.dellwyn.skyline.server.memory;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Probes the heap of this JVM. */
public final class JvmHeapProbe implements HeapProbe {
    private static final Set<String> FULL_COLLECTOR_NAMES =
            Set.of("G1 Old Generation", "MarkSweepCompact", "PS MarkSweep");
    private static final long VALIDITY_NS = TimeUnit.SECONDS.toNanos(30);

    /** For what other threads allocate between a measurement and the array. */
    private static final double MARGIN_SHARE_OF_EDEN = 0.04;

    /** A structure has about this many arrays that grow with it. G1 gives each of half a region or more whole regions. */
    private static final int LARGE_ARRAY_COUNT = 10;

    private static final double MAX_PADDING_SHARE = 0.125;

    /** Is 0 for the other collectors. */
    private final long regionBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("G1HeapRegionSize")
            .getValue());

    private final Optional<GarbageCollectorMXBean> fullCollector =
            ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                    .filter(collector -> FULL_COLLECTOR_NAMES.contains(collector.getName()))
                    .findFirst();
    private final Map<String, MemoryPoolMXBean> poolsByName = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .collect(Collectors.toMap(MemoryPoolMXBean::getName, pool -> pool));
    private final LongSupplier nanoClock;
    private long collectionCount;
    private long uncountedBytes;
    private long deadlineNs;
    private long lastCallNs;

    public JvmHeapProbe(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        lastCallNs = nanoClock.getAsLong();
    }

    @Override
    public synchronized long computeUncountedBytes(long countedBytes) {
        long nowNs = nanoClock.getAsLong();
        long newCount =
                fullCollector.map(GarbageCollectorMXBean::getCollectionCount).orElse(0L);
        if (newCount != collectionCount && nowNs - lastCallNs < VALIDITY_NS) {
            var usages = fullCollector.orElseThrow().getLastGcInfo().getMemoryUsageAfterGc();
            long survivingBytes = usages.entrySet().stream()
                    .filter(entry -> poolsByName.containsKey(entry.getKey()))
                    .mapToLong(entry -> entry.getValue().getUsed())
                    .sum();
            uncountedBytes = Math.max(0, survivingBytes - countedBytes);
            deadlineNs = nowNs + VALIDITY_NS;
        }
        collectionCount = newCount;
        lastCallNs = nowNs;
        return nowNs - deadlineNs < 0 ? uncountedBytes : 0;
    }

    @Override
    public long estimatePaddingBytes(long byteCount) {
        return byteCount < regionBytes
                ? 0
                : Math.min((long) (MAX_PADDING_SHARE * byteCount), LARGE_ARRAY_COUNT * regionBytes / 2);
    }

    /** With the serial collector an array must fit in one generation, so it can fail while a third of the heap is free. */
    @Override
    public boolean canAllocateArray(long arrayBytes, long liveBytes) {
        MemoryPoolMXBean old = poolsByName.get("Tenured Gen");
        MemoryPoolMXBean eden = poolsByName.get("Eden Space");
        if (old == null || eden == null) {
            return true;
        }
        return fitsInGeneration(
                arrayBytes, liveBytes, old.getUsage().getMax(), eden.getUsage().getMax(), byteCount -> {
                    if (byteCount > measureFreeBlockBytes(old, eden)) {
                        System.gc();
                    }
                    return byteCount <= measureFreeBlockBytes(old, eden);
                });
    }

    /** Calls {@code hasFreeBlock} only in case of doubt, because it may run a full collection. */
    static boolean fitsInGeneration(
            long arrayBytes, long liveBytes, long oldBytes, long edenBytes, LongPredicate hasFreeBlock) {
        // A compaction continues in eden at the first object that does not fit, which can divide the free memory in
        // two.
        long certainBytes = liveBytes <= oldBytes
                ? Math.max(edenBytes, oldBytes - liveBytes)
                : (edenBytes - (liveBytes - oldBytes)) / 2;
        return arrayBytes <= certainBytes || hasFreeBlock.test(arrayBytes + (long) (MARGIN_SHARE_OF_EDEN * edenBytes));
    }

    /** Only the old generation expands for an allocation. */
    private static long measureFreeBlockBytes(MemoryPoolMXBean old, MemoryPoolMXBean eden) {
        return Math.max(
                old.getUsage().getMax() - old.getUsage().getUsed(),
                eden.getUsage().getCommitted() - eden.getUsage().getUsed());
    }
}

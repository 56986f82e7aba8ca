package com.dellwyn.skyline.server.runtime;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Set;

/** Reads the results of the JVM's collections that compact the whole heap. A concurrent collector has none. */
final class FullCollections {
    private static final Set<String> COLLECTOR_NAMES = Set.of("G1 Old Generation", "MarkSweepCompact", "PS MarkSweep");

    private static final List<GarbageCollectorMXBean> COLLECTORS =
            ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                    .filter(collector -> COLLECTOR_NAMES.contains(collector.getName()))
                    .toList();

    private FullCollections() {}

    static long getCount() {
        return COLLECTORS.isEmpty() ? 0 : COLLECTORS.getFirst().getCollectionCount();
    }

    /** Returns the heap usage after the last one, or 0 before the first. */
    static long getSurvivingBytes() {
        GcInfo info = COLLECTORS.isEmpty() ? null : COLLECTORS.getFirst().getLastGcInfo();
        return info == null
                ? 0
                : ManagementFactory.getMemoryPoolMXBeans().stream()
                        .filter(pool -> pool.getType() == MemoryType.HEAP)
                        .map(MemoryPoolMXBean::getName)
                        .map(info.getMemoryUsageAfterGc()::get)
                        .mapToLong(MemoryUsage::getUsed)
                        .sum();
    }
}

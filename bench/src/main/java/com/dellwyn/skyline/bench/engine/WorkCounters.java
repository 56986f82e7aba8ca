package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.engine.zone.Zone;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The work counts that the benchmark reports. A counter that is added here appears in every result. */
final class WorkCounters {
    private WorkCounters() {}

    /** Returns the totals since the start of {@code cluster}, by name. */
    static SortedMap<String, Long> readCounts(EngineCluster cluster) {
        return new TreeMap<>(Map.of(
                "shipped", cluster.countShippedChanges(),
                "refetches", cluster.countRefetches(),
                "events",
                        cluster.getZones().stream().mapToLong(Zone::countEvents).sum()));
    }
}

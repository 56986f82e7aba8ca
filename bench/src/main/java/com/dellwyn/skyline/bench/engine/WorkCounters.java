package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.engine.candidate.ShippingCounters;
import com.dellwyn.skyline.engine.dense.DenseWork;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The work counts that the benchmark reports. A counter that is added here appears in every result. */
final class WorkCounters {
    private WorkCounters() {}

    /** Returns the totals since the start of {@code cluster}, by name. */
    static SortedMap<String, Long> readCounts(EngineCluster cluster) {
        DenseWork dense = cluster.getZones().stream().map(Zone::getDenseWork).reduce(DenseWork.NONE, DenseWork::add);
        return new TreeMap<>(Map.of(
                "dense_rebuilds",
                dense.rebuildCount(),
                "dense_pairs",
                dense.newPairCount() + dense.pairUpdateCount(),
                "dense_factors",
                dense.factorCount(),
                "shipped",
                cluster.countShippedChanges(),
                "partition_reviews",
                cluster.sumCounters(ShippingCounters::getReviewCount),
                "partition_searches",
                cluster.sumCounters(ShippingCounters::getSearchCount),
                "filter_tests",
                cluster.sumCounters(ShippingCounters::getFilterTestCount),
                "refetches",
                cluster.countRefetches(),
                "window_refills",
                cluster.getZones().stream().mapToLong(Zone::countWindowRefills).sum(),
                "events",
                cluster.getZones().stream().mapToLong(Zone::countEvents).sum()));
    }
}

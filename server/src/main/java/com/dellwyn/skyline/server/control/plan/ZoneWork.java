package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The CPU time that one evaluator of each shard takes, averaged over the planning rounds. */
final class ZoneWork {
    /** A surge that is shorter than this should not move zones. */
    private static final double TIME_CONSTANT_MS = 15_000;

    // What a port with wide clouds takes once its trucks report.
    private static final double DENSE_CORES = 1.3;
    private static final double DENSE_CORES_PER_QUERY = 0.0012;

    private Map<ZoneKey, Double> coresByShard = Map.of();
    private long updateMs;

    /** A zone that is loading takes more than it will, so it counts only once it is ready. */
    void recordLoads(KdTree zones, ZoneActivity activity, long nowMs) {
        double newShare = Math.min(1, (nowMs - updateMs) / TIME_CONSTANT_MS);
        updateMs = nowMs;
        Map<ZoneKey, Double> nextCores = new LinkedHashMap<>();
        for (ZoneAssignment shard : StateView.listAssignments(zones)) {
            List<ZoneLoad> loads = activity.getLoads(shard.getZone()).stream()
                    .filter(ZoneLoad::getReady)
                    .toList();
            double previousCores = getCores(shard.getZone());
            double cores =
                    loads.isEmpty() ? previousCores : ZoneActivity.sumPerEvaluator(loads, ZoneWork::estimateCores);
            if (activity.isWarm(ZoneKeys.getTile(shard.getZone()))) {
                nextCores.put(shard.getZone(), previousCores + newShare * (cores - previousCores));
            }
        }
        coresByShard = nextCores;
    }

    private static double estimateCores(ZoneLoad load) {
        int queryCount = ZoneActivity.countQueries(load);
        return load.getDense() && queryCount >= ZoneResizer.MIN_DIVISIBLE_DENSE_QUERY_COUNT
                ? Math.max(load.getUsedCores(), DENSE_CORES + DENSE_CORES_PER_QUERY * queryCount)
                : load.getUsedCores();
    }

    /** A shard that has not been measured is estimated from the largest one that it overlaps. */
    double getCores(ZoneKey shard) {
        Double cores = coresByShard.get(shard);
        if (cores != null) {
            return cores;
        }
        Tile tile = ZoneKeys.getTile(shard);
        return coresByShard.entrySet().stream()
                .filter(entry -> ZoneKeys.overlaps(tile, ZoneKeys.getTile(entry.getKey())))
                .mapToDouble(entry -> entry.getValue() / 2)
                .max()
                .orElse(0);
    }
}

package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.FixedZones;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.FixedZonePlacement;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The CPU time that one evaluator of each shard needs, and the CPU time that each node has for evaluators. Both are moving
 * averages of the reports, in cores of a typical node. See journal/placement-by-cpu-time.md.
 */
final class CpuModel {
    private static final double TIME_CONSTANT_MS = 5000;
    private static final double SLOWDOWN_TIME_CONSTANT_MS = 15_000;

    /** Below this share of its cores, a node's evaluators say nothing about its speed. */
    private static final double MIN_COMPARABLE_SHARE = 0.1;

    private static final double MIN_SLOWDOWN = 0.5;
    private static final double MAX_SLOWDOWN = 4;

    /** Each half of a zone repeats the work for its far candidates. */
    static final double HALF_ZONE_SHARE = 0.6;

    // The estimates for a zone with a port of wide clouds, once its trucks report.
    private static final double DENSE_CORES = 1.3;
    private static final double DENSE_CORES_PER_QUERY = 0.0012;

    private final OverloadTracker overloads;
    private Map<ZoneKey, Double> coresByShard = Map.of();

    /** In the node's own cores: what its zones use, and what is idle. */
    private final Map<Integer, Double> capacitiesByNode = new HashMap<>();

    /** The ratio of a node's CPU time to that of its twins for the same shards. A node without evaluators keeps its last. */
    private final Map<Integer, Double> slowdownsByNode = new HashMap<>();

    private boolean isThrottled;
    private long updateMs;

    CpuModel(OverloadTracker overloads) {
        this.overloads = overloads;
    }

    void recordReports(StateView view, Observation observation) {
        long elapsedMs = observation.getNowMs() - updateMs;
        updateMs = observation.getNowMs();
        Map<ZoneKey, Map<Integer, Double>> measurements = new LinkedHashMap<>();
        for (NodeReport report : observation.getLiveReports()) {
            int nodeId = report.getMember().getNodeId();
            recordCapacity(report, elapsedMs);
            // A zone that is loading takes more than it will.
            report.getZoneLoadsList().stream()
                    .filter(load -> load.getReady() && view.isZoneAssigned(load.getZone(), nodeId))
                    .forEach(load -> measurements
                            .computeIfAbsent(getShard(load.getZone()), _ -> new LinkedHashMap<>())
                            .merge(nodeId, estimateCores(load), Double::sum));
        }
        isThrottled = measurements.values().stream()
                .anyMatch(cores -> cores.keySet().stream().allMatch(overloads::isOverloaded));
        recordSlowdowns(measurements, view, elapsedMs);
        recordShards(measurements, view, elapsedMs);
    }

    /** Returns whether some shard runs only on overloaded nodes. Admission then slows the writers, so idle cores are no room. */
    boolean isThrottled() {
        return isThrottled;
    }

    /** A shard that has not been measured is estimated from the largest one that it overlaps. */
    double getCores(ZoneKey shard) {
        Double cores = coresByShard.get(shard);
        if (cores != null) {
            return cores;
        }
        Tile tile = ZoneKeys.getTile(shard);
        return coresByShard.entrySet().stream()
                .filter(entry -> entry.getKey().getSelector().equals(shard.getSelector())
                        && ZoneKeys.overlaps(tile, ZoneKeys.getTile(entry.getKey())))
                .mapToDouble(entry -> HALF_ZONE_SHARE * entry.getValue())
                .max()
                .orElse(0);
    }

    double getCapacity(int nodeId) {
        return capacitiesByNode.getOrDefault(nodeId, 0.0) / getSlowdown(nodeId);
    }

    double getSlowdown(int nodeId) {
        return slowdownsByNode.getOrDefault(nodeId, 1.0);
    }

    /** The zones of all selectors in one tile of the zone map have the same evaluators, so they count as one shard. */
    private static ZoneKey getShard(ZoneKey zone) {
        return FixedZones.isFixed(zone.getSelector())
                ? zone
                : zone.toBuilder().clearSelector().build();
    }

    /** An overloaded node has only what it gets now, whatever is idle. */
    private void recordCapacity(NodeReport report, long elapsedMs) {
        int nodeId = report.getMember().getNodeId();
        double zoneCores = report.getZoneLoadsList().stream()
                .mapToDouble(ZoneLoad::getUsedCores)
                .sum();
        if (overloads.isOverloaded(nodeId)) {
            capacitiesByNode.put(nodeId, zoneCores);
            return;
        }
        double idleCores = report.hasIdleCores()
                ? report.getIdleCores()
                : Math.max(1, report.getMember().getCoreCount()) - Math.max(zoneCores, report.getUsedCores());
        capacitiesByNode.merge(
                nodeId, zoneCores + idleCores, (last, next) -> smoothValue(last, next, elapsedMs / TIME_CONSTANT_MS));
    }

    private void recordSlowdowns(Map<ZoneKey, Map<Integer, Double>> measurements, StateView view, long elapsedMs) {
        Map<Integer, Double> measuredCores = new HashMap<>();
        Map<Integer, Double> expectedCores = new HashMap<>();
        for (Map<Integer, Double> coresByNode : measurements.values()) {
            if (coresByNode.size() > 1 && coresByNode.keySet().stream().noneMatch(overloads::isOverloaded)) {
                double cores = computeCores(coresByNode);
                coresByNode.forEach((nodeId, measured) -> {
                    measuredCores.merge(nodeId, measured, Double::sum);
                    expectedCores.merge(nodeId, cores, Double::sum);
                });
            }
        }
        expectedCores.forEach((nodeId, expected) -> {
            if (expected > MIN_COMPARABLE_SHARE * Coordinators.getCoreCount(view, nodeId)) {
                double slowdown =
                        Math.clamp(measuredCores.getOrDefault(nodeId, 0.0) / expected, MIN_SLOWDOWN, MAX_SLOWDOWN);
                slowdownsByNode.put(
                        nodeId, smoothValue(getSlowdown(nodeId), slowdown, elapsedMs / SLOWDOWN_TIME_CONSTANT_MS));
            }
        });
    }

    /** While the writers are slowed, a shard needs at least what it has needed before. */
    private void recordShards(Map<ZoneKey, Map<Integer, Double>> measurements, StateView view, long elapsedMs) {
        Map<ZoneKey, Double> nextCores = new HashMap<>(coresByShard);
        nextCores
                .keySet()
                .retainAll(Stream.concat(
                                view.getState().getLoadedZonesList().stream(),
                                view.getState().getFixedZonesList().stream().map(FixedZonePlacement::getZone))
                        .collect(Collectors.toSet()));
        measurements.forEach((shard, coresByNode) -> {
            double lastCores = getCores(shard);
            double cores = computeCores(coresByNode);
            boolean isOverloaded = coresByNode.keySet().stream().anyMatch(overloads::isOverloaded);
            double smoothedCores = smoothValue(lastCores, cores, elapsedMs / TIME_CONSTANT_MS);
            nextCores.put(
                    shard, Math.max(smoothedCores, Math.max(isOverloaded ? cores : 0, isThrottled ? lastCores : 0)));
        });
        coresByShard = nextCores;
    }

    /** An evaluator on an overloaded node gets less than it needs, so it counts only if its twin's node is overloaded too. */
    private double computeCores(Map<Integer, Double> coresByNode) {
        List<Integer> healthyIds = coresByNode.keySet().stream()
                .filter(nodeId -> !overloads.isOverloaded(nodeId))
                .toList();
        return (healthyIds.isEmpty() ? coresByNode.keySet() : healthyIds)
                .stream()
                        .mapToDouble(nodeId -> coresByNode.getOrDefault(nodeId, 0.0) / getSlowdown(nodeId))
                        .average()
                        .orElseThrow();
    }

    private static double estimateCores(ZoneLoad load) {
        int queryCount = ZoneActivity.countQueries(load);
        return load.getDense() && queryCount >= ZoneResizer.MIN_DIVISIBLE_DENSE_QUERY_COUNT
                ? Math.max(load.getUsedCores(), DENSE_CORES + DENSE_CORES_PER_QUERY * queryCount)
                : load.getUsedCores();
    }

    private static double smoothValue(double average, double sample, double sampleWeight) {
        return average + Math.min(1, sampleWeight) * (sample - average);
    }
}

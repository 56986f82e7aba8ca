package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.FixedZones;
import com.dellwyn.skyline.server.cluster.KdTree.Leaf;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The loads of the warm zones, and how many of those zones may still change in this planning round. */
final class ZoneActivity {
    private final Map<Tile, List<ZoneLoad>> loadsByTile = new HashMap<>();
    private final Map<ZoneKey, List<ZoneLoad>> loadsByFixedZone = new LinkedHashMap<>();
    private final Set<ZoneAssignment> readyEvaluators = new HashSet<>();
    private int remainingWarmChangeCount;

    /** A zone is warm if its evaluators keep it loaded, or if a fallback serves queries in it. */
    ZoneActivity(StateView view, Observation observation) {
        // The fallback of a lost evaluator may not have reported the zone yet.
        view.getState()
                .getLoadedZonesList()
                .forEach(zone -> loadsByTile.put(ZoneKeys.getTile(zone), new ArrayList<>()));
        for (NodeReport report : observation.getLiveReports()) {
            for (ZoneLoad load : report.getZoneLoadsList()) {
                if (load.getReady()) {
                    readyEvaluators.add(StateView.createAssignment(
                            load.getZone(), report.getMember().getNodeId()));
                }
                if (FixedZones.isFixed(load.getZone().getSelector())) {
                    loadsByFixedZone
                            .computeIfAbsent(load.getZone(), _ -> new ArrayList<>())
                            .add(load);
                } else if (load.getQueryCount() > 0
                        || view.isZoneAssigned(
                                load.getZone(), report.getMember().getNodeId())) {
                    loadsByTile
                            .computeIfAbsent(ZoneKeys.getTile(load.getZone()), _ -> new ArrayList<>())
                            .add(load);
                }
            }
        }
    }

    /** Counts the queries that an evaluator serves or shadows. */
    static int countQueries(ZoneLoad load) {
        return load.getQueryCount() + load.getShadowCount();
    }

    boolean isReady(ZoneAssignment evaluator) {
        return readyEvaluators.contains(evaluator);
    }

    /** Returns whether {@code nodeId} is ready for every selector for which the shard {@code zone} has queries. */
    boolean canServe(ZoneKey zone, int nodeId) {
        List<ZoneLoad> loads = getLoads(zone);
        return loads.stream().anyMatch(load -> isReady(StateView.createAssignment(load.getZone(), nodeId)))
                && loads.stream()
                        .filter(load -> load.getQueryCount() > 0)
                        .allMatch(load -> isReady(StateView.createAssignment(load.getZone(), nodeId)));
    }

    /** Returns the selectors for which one of {@code predecessors} that overlaps {@code tile} has answers to hand over. */
    List<String> findWarmSelectors(Tile tile, List<Leaf> predecessors) {
        return predecessors.stream()
                .map(Leaf::tile)
                .filter(other -> ZoneKeys.overlaps(tile, other))
                .flatMap(other -> getLoads(other).stream().filter(load -> !load.getLacksMemory() || other.equals(tile)))
                .map(load -> load.getZone().getSelector())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the loads of all evaluators and selectors of one shard. */
    List<ZoneLoad> getLoads(ZoneKey zone) {
        if (FixedZones.isFixed(zone.getSelector())) {
            return loadsByFixedZone.getOrDefault(zone, List.of());
        }
        return getLoads(ZoneKeys.getTile(zone)).stream()
                .filter(load -> load.getZone().getShard() == zone.getShard())
                .toList();
    }

    /** Returns the loads of all evaluators, shards and selectors of a zone. */
    List<ZoneLoad> getLoads(Tile tile) {
        return loadsByTile.getOrDefault(tile, List.of());
    }

    Set<ZoneKey> getFixedZones() {
        return loadsByFixedZone.keySet();
    }

    boolean hasQueries(ZoneKey shard) {
        return getLoads(shard).stream().anyMatch(load -> load.getQueryCount() > 0);
    }

    boolean isWarm(Tile tile) {
        return loadsByTile.containsKey(tile);
    }

    boolean isDense(Tile tile) {
        return getLoads(tile).stream().anyMatch(ZoneLoad::getDense);
    }

    void limitWarmChanges(int changeCount) {
        remainingWarmChangeCount = changeCount;
    }

    /** Warming a successor repeats a zone's whole load, so only a few warm zones change at a time. */
    boolean tryReserveChange(Tile tile) {
        return !isWarm(tile) || remainingWarmChangeCount-- > 0;
    }
}

package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The loads of the warm zones, and how many of those zones may still change in this planning round. */
final class ZoneActivity {
    private final Map<Tile, List<ZoneLoad>> loadsByTile = new HashMap<>();
    private int remainingWarmChangeCount;

    /** A zone is warm if its coordinator has it loaded, or if a fallback serves queries in it. */
    ZoneActivity(StateView view, Observation observation, int maxWarmChangeCount) {
        this.remainingWarmChangeCount = maxWarmChangeCount;
        for (NodeReport report : observation.getLiveReports()) {
            for (ZoneLoad load : report.getZoneLoadsList()) {
                if (load.getQueryCount() > 0
                        || view.isZoneAssigned(
                                load.getZone(), report.getMember().getNodeId())) {
                    loadsByTile
                            .computeIfAbsent(ZoneKeys.getTile(load.getZone()), _ -> new ArrayList<>())
                            .add(load);
                }
            }
        }
    }

    /** Returns the loads of all shards and selectors of a zone. */
    List<ZoneLoad> getLoads(Tile tile) {
        return loadsByTile.getOrDefault(tile, List.of());
    }

    boolean isWarm(Tile tile) {
        return loadsByTile.containsKey(tile);
    }

    boolean isDense(Tile tile) {
        return getLoads(tile).stream().anyMatch(ZoneLoad::getDense);
    }

    double sumUtilization(Tile tile) {
        return getLoads(tile).stream().mapToDouble(ZoneLoad::getUtilization).sum();
    }

    /** Returns the mean utilization of the zones outside {@code tile} that have queries, or 0 if there are none. */
    double computeUtilizationElsewhere(Tile tile) {
        return loadsByTile.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(tile))
                .flatMap(entry -> entry.getValue().stream())
                .filter(load -> load.getQueryCount() > 0)
                .mapToDouble(ZoneLoad::getUtilization)
                .average()
                .orElse(0);
    }

    /** Warming a successor repeats a zone's whole load, so only a few warm zones change at a time. */
    boolean tryReserveChange(Tile tile) {
        return !isWarm(tile) || remainingWarmChangeCount-- > 0;
    }
}

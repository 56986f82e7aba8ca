package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Maintains {@code ClusterState.loaded_zones}, which their evaluators load without a query. A zone is listed once it has been
 * in use, or once the fleet has stopped growing and the zone has trucks. Loading earlier would slow the import of a fleet,
 * and would make each division of a zone wait for its successors.
 */
public final class LoadedZones {
    private static final long STABLE_FLEET_MS = 4000;
    private static final double STABLE_FLEET_TOLERANCE = 0.02;

    /** A zone of a smaller fleet loads within a tick. */
    private static final double MIN_PRELOADED_FLEET_SIZE = 50_000;

    private static final double MIN_PRELOADED_FLEET_SHARE = 0.002;

    private double stableTruckCount;
    private long stableSinceMs;

    LoadedZones() {}

    /** Returns the loaded zones of which {@code state} assigns an evaluator to {@code nodeId}. */
    public static List<ZoneKey> listAssignedZones(ClusterState state, int nodeId) {
        Set<ZoneKey> loadedZones = Set.copyOf(state.getLoadedZonesList());
        return StateView.listEvaluators(KdTree.decode(state.getZonesList()).getLeaves()).stream()
                .filter(assignment -> assignment.getNodeId() == nodeId)
                .map(ZoneAssignment::getZone)
                .filter(loadedZones::contains)
                .toList();
    }

    /** Also removes the zones that have left the zone map. */
    ClusterState planZones(ClusterState state, Observation observation, Optional<Samples> trucks) {
        KdTree zones = KdTree.decode(state.getZonesList());
        Set<ZoneKey> loadedZones = new HashSet<>(state.getLoadedZonesList());
        observation.getLiveReports().stream()
                .flatMap(report -> report.getZoneLoadsList().stream())
                .forEach(load -> loadedZones.add(load.getZone()));
        if (trucks.isPresent() && recordFleetSize(trucks.get().sumWeights(), observation.getNowMs())) {
            trucks.get().sumWeightsByLeaf(zones).forEach((tile, truckCount) -> {
                if (truckCount >= MIN_PRELOADED_FLEET_SHARE * stableTruckCount) {
                    loadedZones.add(ZoneKeys.create(tile, "", 0));
                }
            });
        }
        return state.toBuilder()
                .clearLoadedZones()
                .addAllLoadedZones(StateView.listAssignments(zones).stream()
                        .map(ZoneAssignment::getZone)
                        .filter(loadedZones::contains)
                        .toList())
                .build();
    }

    /** Returns whether the fleet's zones should be loaded. */
    private boolean recordFleetSize(double truckCount, long nowMs) {
        if (Math.abs(truckCount - stableTruckCount) > STABLE_FLEET_TOLERANCE * stableTruckCount) {
            stableTruckCount = truckCount;
            stableSinceMs = nowMs;
        }
        return truckCount >= MIN_PRELOADED_FLEET_SIZE && nowMs - stableSinceMs >= STABLE_FLEET_MS;
    }
}

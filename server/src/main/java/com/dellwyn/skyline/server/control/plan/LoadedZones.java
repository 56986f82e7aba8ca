package com.dellwyn.skyline.server.control.plan;

import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Maintains {@code ClusterState.loaded_zones}, which restarted coordinators load before they are ready. */
public final class LoadedZones {
    private LoadedZones() {}

    /** Returns the loaded zones that {@code state} assigns to {@code nodeId}. */
    public static List<ZoneKey> listAssignedZones(ClusterState state, int nodeId) {
        Set<ZoneKey> loadedZones = Set.copyOf(state.getLoadedZonesList());
        return listAssignments(state).stream()
                .filter(assignment -> assignment.getNodeId() == nodeId)
                .map(ZoneAssignment::getZone)
                .filter(loadedZones::contains)
                .toList();
    }

    /** Adds the zones that nodes report, and removes those that have left the zone map. */
    static ClusterState recordZones(ClusterState state, Observation observation) {
        Set<ZoneKey> loadedZones = new HashSet<>(state.getLoadedZonesList());
        observation.getLiveReports().stream()
                .flatMap(report -> report.getZoneLoadsList().stream())
                .forEach(load -> loadedZones.add(load.getZone()));
        return state.toBuilder()
                .clearLoadedZones()
                .addAllLoadedZones(listAssignments(state).stream()
                        .map(ZoneAssignment::getZone)
                        .filter(loadedZones::contains)
                        .toList())
                .build();
    }

    private static List<ZoneAssignment> listAssignments(ClusterState state) {
        return StateView.listAssignments(KdTree.decode(state.getZonesList()));
    }
}

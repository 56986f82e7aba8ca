package com.dellwyn.skyline.server.control.status;

import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.ZoneStatus;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.control.plan.Observation;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneKey;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The zones in the API's status. Zones without trucks that nobody has loaded are left out. */
final class ZoneStatuses {
    private ZoneStatuses() {}

    /** A zone has one entry for the evaluators that the map assigns, and one for each other node that runs it. */
    static void addZones(StatusResponse.Builder status, StateView view, Observation observation) {
        ClusterState state = view.getState();
        Map<ZoneAssignment, ZoneLoad> loads = new LinkedHashMap<>();
        observation
                .getLiveReports()
                .forEach(report -> report.getZoneLoadsList()
                        .forEach(load -> loads.put(
                                StateView.createAssignment(
                                        load.getZone(), report.getMember().getNodeId()),
                                load)));
        Set<Tile> occupiedTiles = observation.findOccupiedTiles(view.getZoneMap());
        Set<ZoneKey> loadedZones = Set.copyOf(state.getLoadedZonesList());
        Set<ZoneKey> zones = new LinkedHashSet<>();
        StateView.listAssignments(view.getZoneMap()).stream()
                .map(ZoneAssignment::getZone)
                .filter(zone -> loadedZones.contains(zone) || occupiedTiles.contains(ZoneKeys.getTile(zone)))
                .forEach(zones::add);
        loads.keySet().stream()
                .filter(evaluator -> view.findEvaluatorIds(evaluator.getZone()).contains(evaluator.getNodeId()))
                .forEach(evaluator -> zones.add(evaluator.getZone()));
        long replicaCount = Math.min(view.getZoneReplicaCount(), countCoordinatorMachines(state));
        int degradedCount = 0;
        for (ZoneKey zone : zones) {
            List<Integer> nodeIds = view.findEvaluatorIds(zone);
            List<ZoneLoad> zoneLoads = nodeIds.stream()
                    .flatMap(nodeId -> Stream.ofNullable(loads.remove(StateView.createAssignment(zone, nodeId))))
                    .toList();
            status.addZones(describeZone(zone, nodeIds, zoneLoads, observation));
            long readyCount = zoneLoads.stream().filter(ZoneLoad::getReady).count();
            if (readyCount < replicaCount && zoneLoads.stream().anyMatch(load -> load.getQueryCount() > 0)) {
                degradedCount++;
            }
        }
        loads.forEach((evaluator, load) -> status.addZones(
                describeZone(evaluator.getZone(), List.of(evaluator.getNodeId()), List.of(load), observation)));
        status.setDegradedZoneCount(degradedCount);
    }

    private static long countCoordinatorMachines(ClusterState state) {
        return state.getMembersList().stream()
                .filter(member -> member.getRolesList().contains(Roles.COORDINATOR) && !member.getDraining())
                .map(Member::getMachine)
                .distinct()
                .count();
    }

    private static ZoneStatus.Builder describeZone(
            ZoneKey key, List<Integer> nodeIds, List<ZoneLoad> loads, Observation observation) {
        ZoneStatus.Builder zone =
                ZoneStatus.newBuilder().setZone(ZoneKeys.formatName(key)).setCoordinator(nodeIds.getFirst());
        if (nodeIds.size() > 1) {
            zone.setSecondCoordinator(nodeIds.getLast());
        }
        if (nodeIds.stream().allMatch(nodeId -> observation.findReport(nodeId).isEmpty())) {
            return zone;
        }
        ZoneLoad firstLoad = loads.isEmpty() ? ZoneLoad.getDefaultInstance() : loads.getFirst();
        return zone.setQueryCount(
                        loads.stream().mapToLong(ZoneLoad::getQueryCount).sum())
                .setCandidateCount(firstLoad.getCandidateCount())
                .setFilterCount(firstLoad.getFilterCount());
    }
}

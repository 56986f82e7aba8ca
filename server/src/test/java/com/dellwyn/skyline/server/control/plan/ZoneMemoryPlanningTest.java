package com.dellwyn.skyline.server.control.plan;

import static com.dellwyn.skyline.server.control.plan.SimulatedCluster.createMembers;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.control.plan.SimulatedCluster.Position;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Coordinators that have memory for a limited count of zones. The cluster starts with four of them on node 1. */
final class ZoneMemoryPlanningTest {
    private final SimulatedCluster cluster =
            new SimulatedCluster(1, createMembers(1), 4, SimulatedCluster.SINGLE_EVALUATOR_POLICY);
    private final Map<Integer, Integer> zoneCapacities = new HashMap<>();

    @BeforeEach
    void loadZones() {
        cluster.zonesAreWarm = true;
        cluster.truckCount = 100_000;
        cluster.samplesPerPartition = 96;
        cluster.reportEditor = this::applyZoneCapacity;
        cluster.runSeconds(12);
    }

    @Test
    void movesZonesThatLackMemoryToALargerNodeAndLeavesThemThere() {
        zoneCapacities.put(1, 1);
        cluster.startNode(createMembers(2).getLast());
        cluster.runSeconds(30);

        assertThat(countZones(1)).isEqualTo(1);
        List<ZoneAssignment> settledZones = cluster.getZones();
        for (int second = 0; second < 700; second++) {
            cluster.runSeconds(1);
            assertThat(cluster.getZones()).isEqualTo(settledZones);
        }
    }

    @Test
    void splitThatLacksMemoryDoesNotDelayTheMovesToAnAddedNode() {
        zoneCapacities.put(1, 4);
        cluster.truckCount = 500_000;
        cluster.runSeconds(4);
        assertThat(cluster.state.getWarmingZonesList()).isNotEmpty();

        cluster.startNode(createMembers(2).getLast());
        cluster.runSeconds(20);

        assertThat(countZones(2)).isPositive();
    }

    @Test
    void rarelyRetriesAMoveIfNoNodeHasMemory() {
        cluster.startNode(createMembers(2).getLast());
        cluster.runSeconds(30);
        List<ZoneAssignment> settledZones = cluster.getZones();
        zoneCapacities.putAll(Map.of(1, 0, 2, (int) countZones(2)));

        int warmingSeconds = 0;
        for (int second = 0; second < 500; second++) {
            cluster.runSeconds(1);
            warmingSeconds += cluster.state.getWarmingZonesCount() > 0 ? 1 : 0;
            assertThat(cluster.getZones()).isEqualTo(settledZones);
        }
        assertThat(warmingSeconds).isBetween(1, 15);
    }

    @Test
    void drainCompletesAlthoughAnotherZoneOfTheTargetLacksMemory() {
        cluster.startNode(createMembers(2).getLast());
        cluster.runSeconds(30);
        cluster.reportEditor = report -> report.getZoneLoadsBuilderList().stream()
                .filter(load -> load.getReady() && report.getMember().getNodeId() == 1)
                .limit(1)
                .forEach(load -> load.setLacksMemory(true));
        cluster.warmingCompletes = false;
        startDrain(2);
        cluster.runRound();
        for (int round = 0; round < 60; round++) {
            cluster.runRound();
            assertThat(cluster.state.getWarmingZonesList()).isNotEmpty();
        }

        cluster.warmingCompletes = true;
        cluster.runSeconds(2);
        assertThat(countZones(2)).isZero();
    }

    @Test
    void splitThatLacksMemoryDoesNotBlockTheDrainOfAnotherNode() {
        cluster.startNode(createMembers(2).getLast());
        cluster.startNode(createMembers(3).getLast());
        cluster.runSeconds(30);
        zoneCapacities.put(1, (int) countZones(1));
        cluster.truckCount = 700_000;
        cluster.runSeconds(4);
        assertThat(cluster.state.getWarmingZonesList()).anyMatch(zone -> zone.getNodeId() == 1);
        assertThat(countZones(2)).isPositive();

        startDrain(2);
        cluster.runSeconds(20);

        assertThat(countZones(2)).isZero();
    }

    @Test
    void partsOfAZoneAvoidANodeThatLacksMemory() {
        cluster.startNode(createMembers(2).getLast());
        cluster.runSeconds(30);
        long zoneCount = countZones(2);
        startShortage(1);

        cluster.truckCount = 700_000;
        cluster.runSeconds(20);

        assertThat(countZones(1)).isZero();
        assertThat(countZones(2)).isGreaterThan(2 * zoneCount);
    }

    @Test
    void coldZonesSplitOnANodeThatLacksMemory() {
        long zoneCount = countZones(1);
        cluster.zonesAreWarm = false;
        startShortage(1);

        cluster.truckCount = 700_000;
        cluster.runSeconds(20);

        assertThat(countZones(1)).isGreaterThan(zoneCount);
    }

    @Test
    void zonesThatLackMemorySplitAlthoughTheirClientsRetry() {
        long zoneCount = countZones(1);
        zoneCapacities.put(1, 0);
        cluster.runSeconds(8);

        cluster.truckCount = 700_000;
        cluster.runSeconds(20);

        assertThat(countZones(1)).isGreaterThan(zoneCount);
    }

    @Test
    void partsOfALaggingZoneAvoidANodeThatLacksMemory() {
        cluster.startNode(createMembers(2).getLast());
        cluster.startNode(createMembers(3).getLast());
        cluster.runSeconds(30);
        Position dock = new Position(41.8, -87.7);
        List<Integer> nodeIds =
                new StateView(cluster.state).findZone(dock.project(), "", 0).nodeIds();
        startShortage(nodeIds.get(1));

        cluster.warmingCompletes = false;
        cluster.zoneModel = load -> ZoneKeys.getTile(load.getZone()).contains(dock.project())
                ? load.setQueryCount(1000)
                        .addPickupLatE7(dock.getLatE7())
                        .addPickupLonE7(dock.getLonE7())
                        .setUsedCores(1)
                        .setLagging(true)
                : load;
        Set<Integer> targetIds = new HashSet<>();
        for (int round = 0; round < 80; round++) {
            cluster.runRound();
            cluster.state.getWarmingZonesList().forEach(zone -> targetIds.add(zone.getNodeId()));
        }

        assertThat(targetIds).containsExactly(nodeIds.get(2));
    }

    /** The zone that lacks memory is not in the map, so no move ends the shortage. */
    private void startShortage(int nodeId) {
        cluster.reportEditor = report -> {
            if (report.getMember().getNodeId() == nodeId) {
                report.addZoneLoads(ZoneLoad.newBuilder()
                        .setZone(cluster.getZones().getLast().getZone().toBuilder()
                                .setShard(1))
                        .setLacksMemory(true));
            }
        };
        cluster.runSeconds(8);
    }

    private void startDrain(int nodeId) {
        ClusterState.Builder state = cluster.state.toBuilder();
        state.getMembersBuilder(nodeId - 1).setDraining(true);
        cluster.state = state.build();
    }

    private void applyZoneCapacity(NodeReport.Builder report) {
        List<ZoneLoad.Builder> loads = report.getZoneLoadsBuilderList();
        loads.stream()
                .skip(zoneCapacities.getOrDefault(report.getMember().getNodeId(), loads.size()))
                .forEach(load -> load.setReady(false).setLacksMemory(true));
    }

    private long countZones(int nodeId) {
        return cluster.getOccupiedZones().stream()
                .filter(zone -> zone.getNodeId() == nodeId)
                .count();
    }
}

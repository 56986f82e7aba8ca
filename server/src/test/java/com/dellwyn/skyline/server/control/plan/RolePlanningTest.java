package com.dellwyn.skyline.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RolePlanningTest {
    @Test
    void moreMachinesAddNeitherZonesNorWorkingNodes() {
        SimulatedCluster small = createLoadedCluster(100);
        SimulatedCluster large = createLoadedCluster(1000);

        assertThat(large.getZones()).hasSameSizeAs(small.getZones());
        for (String role : List.of(Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY)) {
            assertThat(listPool(large, role))
                    .hasSameSizeAs(listPool(small, role))
                    .hasSizeBetween(20, 35);
        }
        assertWorkIsInSeparatePools(large);
    }

    @ParameterizedTest
    @ValueSource(ints = {24, 40, 48, 60})
    void scarceOneCoreCoordinatorsGetEqualZoneCounts(int nodeCount) {
        SimulatedCluster cluster = createOneCoreCluster(nodeCount);

        assertThat(RolePlanner.hasSpare(cluster.state)).isFalse();
        Map<Integer, Long> zoneCounts = countUsZonesByNode(cluster);
        assertThat(zoneCounts).containsOnlyKeys(listPool(cluster, Roles.COORDINATOR));
        assertThat(Set.copyOf(zoneCounts.values())).hasSize(1);
        assertWorkIsInSeparatePools(cluster);
    }

    @ParameterizedTest
    @ValueSource(ints = {48, 100})
    void idleNodeKeepsTheZoneOfALostOneCoreCoordinator(int nodeCount) {
        SimulatedCluster cluster = createOneCoreCluster(nodeCount);
        cluster.zonesAreWarm = true;
        cluster.runSeconds(10);
        ZoneAssignment lost = cluster.getZones().stream()
                .filter(zone -> ZoneKeys.isInUs(ZoneKeys.getTile(zone.getZone())))
                .findFirst()
                .orElseThrow();
        int standbyId = new StateView(cluster.state)
                .findStandbyNodeIds(lost.getZone(), lost.getNodeId(), List.of())
                .getFirst();
        assertThat(standbyId % 3).as("the standby's site").isNotEqualTo(lost.getNodeId() % 3);

        cluster.liveIds.remove(lost.getNodeId());
        cluster.runSeconds(90);

        assertThat(cluster.getZones()).contains(StateView.createAssignment(lost.getZone(), standbyId));
        assertThat(countUsZonesByNode(cluster).values()).containsOnly(1L);
        assertWorkIsInSeparatePools(cluster);
    }

    @Test
    void placesEachStandbyInAnotherSite() {
        SimulatedCluster cluster = createLoadedCluster(48);
        StateView view = new StateView(cluster.state);

        assertThat(cluster.getZones())
                .allSatisfy(zone -> assertThat(view.findStandbyNodeIds(zone.getZone(), zone.getNodeId(), List.of()))
                        .hasSize(1)
                        .isSubsetOf(listPool(cluster, Roles.COORDINATOR))
                        .noneMatch(nodeId -> nodeId % 3 == zone.getNodeId() % 3));
    }

    @Test
    void dividesAGrowingClusterAndReplacesLostNodesWithSpares() {
        SimulatedCluster cluster = new SimulatedCluster(1, createMembers(8), 8);
        createMembers(30).subList(8, 30).forEach(cluster::startNode);
        cluster.runSeconds(60);
        assertWorkIsInSeparatePools(cluster);

        List<Integer> partitionIds = listPool(cluster, Roles.PARTITION);
        cluster.liveIds.remove(partitionIds.getFirst());
        cluster.runSeconds(90);
        assertThat(listPool(cluster, Roles.PARTITION))
                .hasSameSizeAs(partitionIds)
                .doesNotContain(partitionIds.getFirst());
        assertWorkIsInSeparatePools(cluster);
    }

    private static void assertWorkIsInSeparatePools(SimulatedCluster cluster) {
        assertThat(cluster.countReplicasByNode().keySet())
                .containsExactlyInAnyOrderElementsOf(listPool(cluster, Roles.PARTITION))
                .doesNotContainAnyElementsOf(listPool(cluster, Roles.COORDINATOR));
        assertThat(cluster.getZones())
                .extracting(ZoneAssignment::getNodeId)
                .isSubsetOf(listPool(cluster, Roles.COORDINATOR));
    }

    private static SimulatedCluster createOneCoreCluster(int nodeCount) {
        List<Member> members = createMembers(nodeCount).stream()
                .map(member -> member.toBuilder().setCoreCount(1).build())
                .toList();
        SimulatedCluster cluster = new SimulatedCluster(1, members, 40);
        for (int step = 1; step <= 20; step++) {
            cluster.truckCount = step * 100_000L;
            cluster.runSeconds(2);
        }
        return cluster;
    }

    private static SimulatedCluster createLoadedCluster(int nodeCount) {
        SimulatedCluster cluster = new SimulatedCluster(1, createMembers(nodeCount), 40);
        cluster.truckCount = 2_000_000;
        cluster.runRound();
        cluster.runRound();
        return cluster;
    }

    private static List<Member> createMembers(int nodeCount) {
        return IntStream.rangeClosed(1, nodeCount)
                .mapToObj(nodeId -> SimulatedCluster.createMember(nodeId, "machine-" + nodeId, "site-" + nodeId % 3))
                .toList();
    }

    private static Map<Integer, Long> countUsZonesByNode(SimulatedCluster cluster) {
        return cluster.getZones().stream()
                .filter(zone -> ZoneKeys.isInUs(ZoneKeys.getTile(zone.getZone())))
                .collect(Collectors.groupingBy(ZoneAssignment::getNodeId, Collectors.counting()));
    }

    private static List<Integer> listPool(SimulatedCluster cluster, String role) {
        return cluster.state.getMembersList().stream()
                .filter(member -> Roles.isActive(member, role))
                .map(Member::getNodeId)
                .toList();
    }
}

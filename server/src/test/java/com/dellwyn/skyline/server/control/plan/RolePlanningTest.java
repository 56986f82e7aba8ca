package com.dellwyn.skyline.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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

    private static List<Integer> listPool(SimulatedCluster cluster, String role) {
        return cluster.state.getMembersList().stream()
                .filter(member -> Roles.isActive(member, role))
                .map(Member::getNodeId)
                .toList();
    }
}

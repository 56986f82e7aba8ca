package com.dellwyn.skyline.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.Roles;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RolePlanningTest {
    @Test
    void moreMachinesAddNeitherZonesNorWorkingNodes() {
        SimulatedCluster small = createLoadedCluster(250);
        SimulatedCluster large = createLoadedCluster(1000);

        assertThat(large.getOccupiedZones()).hasSameSizeAs(small.getOccupiedZones());
        for (String role : List.of(Roles.PARTITION, Roles.COORDINATOR, Roles.GATEWAY)) {
            assertThat(listPool(large, role))
                    .hasSameSizeAs(listPool(small, role))
                    .hasSizeBetween(30, 105);
        }
        assertThat(listPool(large, Roles.PARTITION)).hasSize(60);
        assertThat(listPool(large, Roles.GATEWAY)).hasSize(39);
        assertWorkIsInSeparatePools(large);
    }

    @ParameterizedTest
    @ValueSource(ints = {24, 40, 48, 60})
    void scarceOneCoreCoordinatorsGetEqualZoneCounts(int nodeCount) {
        SimulatedCluster cluster = createOneCoreCluster(nodeCount);

        assertThat(RolePlanner.hasSpare(cluster.state)).isFalse();
        Map<Integer, Long> zoneCounts = countZonesByNode(cluster);
        assertThat(zoneCounts).containsOnlyKeys(listPool(cluster, Roles.COORDINATOR));
        assertThat(Set.copyOf(zoneCounts.values())).hasSize(1);
        assertWorkIsInSeparatePools(cluster);
    }

    @Test
    void eachLargeCoordinatorGetsFourEvaluatorsBeforeTheLoad() {
        List<Member> members = createMembers(60).stream()
                .map(member -> member.toBuilder()
                        .setCoreCount(8)
                        .setHeapBytes(20L << 30)
                        .build())
                .toList();
        SimulatedCluster cluster = new SimulatedCluster(
                1,
                members,
                54,
                SimulatedCluster.POLICY.toBuilder().clearZoneTruckLimit().build());
        for (int step = 1; step <= 10; step++) {
            cluster.truckCount = step * 500_000L;
            cluster.runRound();
        }
        cluster.runSeconds(3);

        assertThat(cluster.getOccupiedEvaluators().stream()
                        .collect(Collectors.groupingBy(ZoneAssignment::getNodeId, Collectors.counting())))
                .containsOnlyKeys(listPool(cluster, Roles.COORDINATOR))
                .allSatisfy((_, count) -> assertThat(count).isBetween(3L, 5L));
    }

    @Test
    void placesEachSecondEvaluatorInAnotherSite() {
        SimulatedCluster cluster = createLoadedCluster(48);
        StateView view = new StateView(cluster.state);

        assertThat(cluster.getZones())
                .allSatisfy(zone -> assertThat(view.findEvaluatorIds(zone.getZone()))
                        .hasSize(2)
                        .isSubsetOf(listPool(cluster, Roles.COORDINATOR))
                        .extracting(nodeId -> nodeId % 3)
                        .doesNotHaveDuplicates());
    }

    @Test
    void busyPoolGetsSparesUntilItsLoadFits() {
        SimulatedCluster cluster = createLoadedCluster(250);
        int poolSize = listPool(cluster, Roles.PARTITION).size();
        int gatewayCount = listPool(cluster, Roles.GATEWAY).size();
        cluster.reportEditor = report -> {
            List<Integer> pool = listPool(cluster, Roles.PARTITION);
            report.setUsedCores(pool.contains(report.getMember().getNodeId()) ? 0.7f * poolSize / pool.size() : 0);
        };
        cluster.runSeconds(45);

        assertThat(listPool(cluster, Roles.PARTITION)).hasSize(Math.ceilDiv(poolSize * 5, 4));
        assertThat(listPool(cluster, Roles.GATEWAY)).hasSize(gatewayCount);
    }

    @ParameterizedTest
    @CsvSource({"3, 10, 40", "1000, 1, 40", "51, 8, 102", "1000, 8, 128"})
    void defaultPartitionCountFollowsTheCores(int nodeCount, int coreCount, int expectedCount) {
        List<Member> members = createMembers(nodeCount).stream()
                .map(member -> member.toBuilder().setCoreCount(coreCount).build())
                .toList();

        assertThat(new SimulatedCluster(1, members, 0).state.getPartitionsCount())
                .isEqualTo(expectedCount);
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
        SimulatedCluster cluster = new SimulatedCluster(1, members, 40, SimulatedCluster.SINGLE_EVALUATOR_POLICY);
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

    private static Map<Integer, Long> countZonesByNode(SimulatedCluster cluster) {
        return cluster.getOccupiedZones().stream()
                .collect(Collectors.groupingBy(ZoneAssignment::getNodeId, Collectors.counting()));
    }

    private static List<Integer> listPool(SimulatedCluster cluster, String role) {
        return cluster.state.getMembersList().stream()
                .filter(member -> Roles.isActive(member, role))
                .map(Member::getNodeId)
                .toList();
    }
}

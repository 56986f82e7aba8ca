package com.dellwyn.skyline.server.control.plan;

import static com.dellwyn.skyline.server.control.plan.SimulatedCluster.createMember;
import static com.dellwyn.skyline.server.control.plan.SimulatedCluster.createMembers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.GroupPlacement;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplicaPlanningTest {
    @Test
    void spreadsReplicasOverSitesAndMachines() {
        List<Member> members = IntStream.range(0, 12)
                .mapToObj(id -> createMember(id, "machine-" + id / 2, "site-" + id / 4))
                .toList();
        SimulatedCluster cluster = new SimulatedCluster(1, members, 40);
        cluster.runSeconds(60);

        for (GroupPlacement group : cluster.getGroups()) {
            assertThat(group.getTargetNodeIdsList().stream()
                            .map(id -> members.get(id).getSite()))
                    .containsExactlyInAnyOrder("site-0", "site-1", "site-2");
        }
        assertThat(cluster.countReplicasByNode().values()).hasSize(12).containsOnly(10L);
    }

    @ParameterizedTest
    @CsvSource({"6, 3, 120", "6, 1, 40", "12, 3, 120", "20, 1, 120", "99, 3, 400", "100, 1, 400"})
    void givesEachNodeAFewPeersThatShareItsPartitions(int nodeCount, int siteCount, int partitionCount) {
        List<Member> members = IntStream.range(0, nodeCount)
                .mapToObj(id -> createMember(id, "machine-" + id, "site-" + id * siteCount / nodeCount))
                .toList();
        List<GroupPlacement> groups = InitialPlacement.placePartitions(members, List.of(), partitionCount);

        double peerCountSum = 0;
        double maxShareSum = 0;
        for (int id = 0; id < nodeCount; id++) {
            int nodeId = id;
            Map<Integer, Long> sharedCounts = groups.stream()
                    .map(GroupPlacement::getTargetNodeIdsList)
                    .filter(nodeIds -> nodeIds.contains(nodeId))
                    .flatMap(List::stream)
                    .collect(Collectors.groupingBy(peerId -> peerId, Collectors.counting()));
            long replicaCount = sharedCounts.remove(nodeId);
            maxShareSum += (double) Collections.max(sharedCounts.values()) / replicaCount;
            peerCountSum += sharedCounts.size();
        }
        assertThat(maxShareSum / nodeCount).isLessThan(0.65);
        assertThat(peerCountSum / nodeCount).isBetween(3.5, 6.5);
    }

    @Test
    void growsFromOneReplicaToThreeAndThenRebalances() {
        SimulatedCluster cluster = new SimulatedCluster(2, createMembers(1), 40);
        cluster.runSeconds(5);
        assertThat(cluster.voterIds.values()).containsOnly(List.of(1));

        createMembers(6).forEach(cluster::startNode);
        cluster.runSeconds(200);

        assertThat(cluster.voterIds.values())
                .allSatisfy(voters -> assertThat(voters).hasSize(3));
        assertThat(cluster.countReplicasByNode().values()).hasSize(6).containsOnly(20L);
    }

    @Test
    void replacesALostNodeOnlyAfterTheDelay() {
        SimulatedCluster cluster = new SimulatedCluster(3, createMembers(4), 40);
        cluster.runSeconds(15);
        cluster.liveIds.remove(2);

        cluster.runSeconds(25);
        assertThat(cluster.state.getMembers(1).getDown()).isTrue();
        assertThat(cluster.countReplicasByNode()).containsEntry(2, 30L);

        cluster.runSeconds(60);
        assertThat(cluster.voterIds.values())
                .allSatisfy(voters -> assertThat(voters).containsExactlyInAnyOrder(1, 3, 4));
        assertThat(cluster.state.getMembersList()).extracting(Member::getNodeId).containsExactly(1, 3, 4);
    }

    @Test
    void keepsALostNodeWithoutASpare() {
        SimulatedCluster cluster = new SimulatedCluster(4, createMembers(3), 40);
        cluster.runSeconds(5);
        cluster.liveIds.remove(3);
        cluster.runSeconds(120);

        assertThat(cluster.countReplicasByNode()).containsEntry(3, 40L);
    }

    @Test
    void removesASilentVoterFromEveryGroupUntilItReturns() {
        SimulatedCluster cluster = new SimulatedCluster(4, createMembers(3), 40);
        cluster.runSeconds(5);
        cluster.liveIds.remove(3);

        cluster.runSeconds(9);
        assertThat(cluster.voterIds.values()).allMatch(voters -> voters.size() == 3);
        cluster.runSeconds(10);
        assertThat(cluster.voterIds.values())
                .hasSize(41)
                .allSatisfy(voters -> assertThat(voters).containsExactlyInAnyOrder(1, 2));
        assertThat(cluster.getGroups())
                .noneMatch(group -> StateView.getPossibleVoterNodeIds(group).contains(3));

        cluster.startNode(cluster.members.get(3));
        cluster.runSeconds(10);
        assertThat(cluster.voterIds.values()).allMatch(voters -> voters.size() == 3);
    }

    @Test
    void removesNoVoterOfAGroupOfTwo() {
        SimulatedCluster cluster = new SimulatedCluster(4, createMembers(2), 4);
        cluster.runSeconds(5);
        cluster.liveIds.remove(2);
        cluster.runSeconds(60);

        assertThat(cluster.getGroups()).allMatch(group -> group.getSuspendedNodeIdsCount() == 0);
    }

    @Test
    void keepsTheOldVoterIfItsReplacementFallsSilent() {
        SimulatedCluster cluster = new SimulatedCluster(5, createMembers(4), 40);
        cluster.runSeconds(1);
        cluster.state = Planner.planDrain(cluster.state, 1);
        cluster.liveIds.remove(4);
        cluster.runSeconds(25);

        assertThat(cluster.voterIds.values())
                .allSatisfy(voters -> assertThat(voters).isSubsetOf(1, 2, 3));
        assertThat(cluster.voterIds.get(ReplicaHost.CONTROL_GROUP_ID)).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void drainMovesEverythingOffANode() {
        SimulatedCluster cluster = new SimulatedCluster(5, createMembers(4), 40);
        cluster.state = Planner.planDrain(cluster.state, 1);
        cluster.runSeconds(60);

        assertThat(cluster.voterIds.values())
                .allSatisfy(voters -> assertThat(voters).containsExactlyInAnyOrder(2, 3, 4));
        assertThat(cluster.getZones()).noneMatch(zone -> zone.getNodeId() == 1);
    }

    @Test
    void refusesADrainThatWouldLowerTheReplicaCount() {
        ClusterState state = new SimulatedCluster(6, createMembers(3), 4).state;

        assertThatThrownBy(() -> Planner.planDrain(state, 3))
                .hasMessageContaining("FAILED_PRECONDITION")
                .hasMessageContaining("Add a node first");
        assertThatThrownBy(() -> Planner.planDrain(state, 9)).hasMessageContaining("NOT_FOUND: node_id is 9");
    }

    @Test
    void returnsLeadersToARestartedNodeOneAtATime() {
        SimulatedCluster cluster = new SimulatedCluster(7, createMembers(3), 40);
        cluster.truckCount = 100_000;
        cluster.samplesPerPartition = 32;
        cluster.liveIds.remove(3);
        cluster.runSeconds(30);
        cluster.startNode(cluster.members.get(3));

        cluster.runSeconds(9);
        assertThat(cluster.countLeadersByNode()).doesNotContainKey(3);

        cluster.runSeconds(60);
        assertThat(cluster.countLeadersByNode().values()).containsExactlyInAnyOrder(13L, 13L, 14L);
        assertThat(cluster.transferRounds)
                .allSatisfy(transfers -> assertThat(transfers).hasSizeLessThan(2));
    }

    @Test
    void movesLeadersAwayFromALoadingNodeButNotToOne() {
        SimulatedCluster cluster = new SimulatedCluster(7, createMembers(3), 40);
        cluster.truckCount = 100_000;
        cluster.samplesPerPartition = 32;
        cluster.zonesAreWarm = true;
        cluster.zoneModel = load -> load.setReady(new StateView(cluster.state).isZoneAssigned(load.getZone(), 3));
        cluster.runRound();
        cluster.leaderIds.replaceAll((_, _) -> 1);

        cluster.runSeconds(100);
        assertThat(cluster.countLeadersByNode()).isEqualTo(Map.of(1, 20L, 3, 20L));

        cluster.runSeconds(100);
        assertThat(cluster.countLeadersByNode().values()).containsExactlyInAnyOrder(13L, 13L, 14L);
    }

    @Test
    void slowsTransfersWhileCutsAreLate() {
        SimulatedCluster cluster = new SimulatedCluster(7, createMembers(3), 40);
        cluster.truckCount = 100_000;
        cluster.samplesPerPartition = 32;
        cluster.cutsAreLate = true;
        cluster.runRound();
        cluster.leaderIds.replaceAll((_, _) -> 1);
        cluster.runSeconds(45);
        assertThat(cluster.countLeadersByNode()).containsEntry(1, 37L);

        cluster.cutsAreLate = false;
        cluster.runSeconds(32);
        assertThat(cluster.countLeadersByNode()).containsEntry(1, 27L);
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 100_000})
    void movesNoLeaderToANodeThatWarmsUp(long truckCount) {
        SimulatedCluster cluster = new SimulatedCluster(7, createMembers(3), 40);
        cluster.truckCount = truckCount;
        cluster.samplesPerPartition = 32;
        cluster.warmingUpNodeIds = Set.of(2);
        cluster.runRound();
        cluster.leaderIds.replaceAll((_, _) -> 1);

        cluster.runSeconds(100);
        assertThat(cluster.countLeadersByNode()).isEqualTo(Map.of(1, 20L, 3, 20L));

        cluster.warmingUpNodeIds = Set.of();
        cluster.runSeconds(100);
        assertThat(cluster.countLeadersByNode().values()).containsExactlyInAnyOrder(13L, 13L, 14L);
    }

    @Test
    void transfersNoLeadershipWhileElectionsRecur() {
        SimulatedCluster cluster = new SimulatedCluster(7, createMembers(3), 40);
        for (int step = 0; step < 10; step++) {
            int leaderId = 1 + step % 2;
            cluster.leaderIds.replaceAll((_, _) -> leaderId);
            cluster.runSeconds(8);
        }
        assertThat(cluster.transferRounds).allMatch(List::isEmpty);

        // Node 1 has just lost its leaderships in elections, so it alone waits for 30 s.
        cluster.runSeconds(20);
        assertThat(cluster.countLeadersByNode()).isEqualTo(Map.of(2, 20L, 3, 20L));
        cluster.runSeconds(25);
        assertThat(cluster.countLeadersByNode().values()).containsExactlyInAnyOrder(13L, 13L, 14L);
    }

    /** The simulation checks after every round that no voter loses its replica and no machine has two. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void convergesAfterRandomFailuresAndThenStaysUnchanged(long seed) {
        Random random = new Random(seed);
        List<Member> members = IntStream.range(0, 10)
                .mapToObj(id -> createMember(id, "machine-" + id % 7, "site-" + id % 7 % 2))
                .toList();
        SimulatedCluster cluster = new SimulatedCluster(seed, members.subList(0, 5), 16);
        for (int step = 0; step < 40; step++) {
            Member member = members.get(random.nextInt(members.size()));
            if (!cluster.liveIds.remove(member.getNodeId())) {
                cluster.startNode(member);
            }
            cluster.runSeconds(random.nextInt(1, 25));
        }
        members.forEach(cluster::startNode);
        cluster.runSeconds(200);
        ClusterState settledState = cluster.state;
        cluster.runSeconds(100);

        assertThat(cluster.state).isEqualTo(settledState);
        assertThat(cluster.getGroups()).noneMatch(ReplicaPlanner::isMoving);
        assertThat(cluster.countReplicasByNode()).hasSize(members.size());
    }
}

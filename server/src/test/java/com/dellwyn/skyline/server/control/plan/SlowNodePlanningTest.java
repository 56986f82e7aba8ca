package com.dellwyn.skyline.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class SlowNodePlanningTest {
    enum Symptom {
        STARVED_PARTITIONS,
        STARVED_ZONES,
        DELAYED_LINKS
    }

    private final SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.createMembers(3), 12);

    @BeforeEach
    void settleCluster() {
        cluster.truckCount = 400_000;
        cluster.samplesPerPartition = 32;
        cluster.runSeconds(30);
        cluster.zonesAreWarm = true;
        cluster.zoneModel = load -> load.setQueryCount(10).setUsedCores(0.2);
        cluster.runSeconds(60);
    }

    @ParameterizedTest
    @EnumSource
    void slowNodeLosesItsLeadersAndZonesButKeepsItsReplicas(Symptom symptom) {
        cluster.cutsAreLate = true;
        cluster.reportEditor = createEditor(symptom, nodeId -> nodeId == 2);
        cluster.runSeconds(16);

        assertThat(cluster.countLeadersByNode()).doesNotContainKey(2);
        assertThat(cluster.getZones()).extracting(ZoneAssignment::getNodeId).doesNotContain(2);
        assertThat(cluster.countReplicasByNode()).containsEntry(2, 12L);

        cluster.electControlLeader();
        cluster.runSeconds(60);
        assertThat(cluster.countLeadersByNode()).doesNotContainKey(2);

        cluster.cutsAreLate = false;
        cluster.reportEditor = _ -> {};
        cluster.runSeconds(120);
        assertThat(cluster.countLeadersByNode()).containsEntry(2, 4L);
        assertThat(cluster.getZones()).extracting(ZoneAssignment::getNodeId).contains(2);
    }

    @ParameterizedTest
    @EnumSource
    void noNodeIsSlowIfMostNodesLag(Symptom symptom) {
        cluster.reportEditor = createEditor(symptom, nodeId -> nodeId != 1);
        assertThat(recordExclusionSeconds(60)).isEmpty();

        cluster.reportEditor = createEditor(symptom, _ -> true);
        assertThat(recordExclusionSeconds(60)).isEmpty();
    }

    @Test
    void occasionalLagOfAPeerDoesNotHideASlowNode() {
        for (int second = 0; second < 25; second++) {
            boolean doesPeerLag = second % 4 == 0;
            cluster.reportEditor =
                    createEditor(Symptom.STARVED_ZONES, nodeId -> nodeId == 2 || (nodeId == 3 && doesPeerLag));
            cluster.runSeconds(1);
        }

        assertThat(cluster.state.getMembersList())
                .filteredOn(Member::getSlow)
                .extracting(Member::getNodeId)
                .containsExactly(2);
    }

    @Test
    void starvedControlLeaderIsSlowAlthoughItDelaysTheReportsOfItsPeers() {
        int leaderId = Objects.requireNonNull(cluster.leaderIds.get(ReplicaHost.CONTROL_GROUP_ID));
        cluster.reportEditor = createEditor(Symptom.STARVED_PARTITIONS, nodeId -> nodeId == leaderId)
                .andThen(createEditor(Symptom.DELAYED_LINKS, nodeId -> nodeId != leaderId));

        assertThat(recordExclusionSeconds(60)).singleElement().matches(second -> second <= 11);
        assertThat(cluster.countLeadersByNode()).doesNotContainKey(leaderId);
    }

    @ParameterizedTest
    @CsvSource({"false, 9", "true, 19"})
    void newControlLeaderWaitsOnlyForNewProcessesToSettle(boolean hasRestarted, int expectedSecond) {
        cluster.reportEditor = report -> report.setProcessId(report.getMember().getNodeId());
        cluster.runSeconds(1);

        cluster.electControlLeader();
        cluster.reportEditor = createEditor(Symptom.STARVED_PARTITIONS, nodeId -> nodeId == 2)
                .andThen(report -> report.setProcessId(report.getMember().getNodeId() + (hasRestarted ? 100 : 0))
                        .getIdentityBuilder()
                        .setKnownProcessId(report.getMember().getNodeId()));

        assertThat(recordExclusionSeconds(30)).containsExactly(expectedSecond);
    }

    @Test
    void nodeWhoseFollowersReplacedItGetsNoLeadershipBackSoon() {
        cluster.state.getPartitionsList().forEach(group -> cluster.leaderIds.replace(group.getGroupId(), 2, 1));
        cluster.runSeconds(28);
        assertThat(cluster.countLeadersByNode()).doesNotContainKey(2);

        cluster.runSeconds(30);
        assertThat(cluster.countLeadersByNode()).containsEntry(2, 4L);
    }

    @Test
    void nodeWithHotZonesIsNotSlow() {
        cluster.reportEditor = report -> {
            if (report.getMember().getNodeId() == 2) {
                report.getZoneLoadsBuilderList()
                        .forEach(load -> load.setLagging(true).setUsedCores(0.55));
            }
        };

        assertThat(recordExclusionSeconds(60)).isEmpty();
    }

    @Test
    void nodeIsNotSlowWhileAnotherIsDown() {
        cluster.liveIds.remove(3);
        cluster.reportEditor = createEditor(Symptom.STARVED_PARTITIONS, nodeId -> nodeId == 2);

        assertThat(recordExclusionSeconds(60)).isEmpty();
    }

    @Test
    void nodeThatLagsWheneverItHasWorkIsRetriedWithBackoff() {
        cluster.reportEditor = createEditor(Symptom.STARVED_PARTITIONS, nodeId -> nodeId == 2);

        List<Integer> seconds = recordExclusionSeconds(1_800);

        assertThat(seconds).hasSize(3);
        assertThat(seconds.get(1) - seconds.get(0)).isGreaterThan(120);
        assertThat(seconds.get(2) - seconds.get(1)).isGreaterThan(480);
    }

    @Test
    void exclusionEndsAndIsNotRepeatedIfItOverloadsTheOtherNodes() {
        cluster.reportEditor = createEditor(Symptom.STARVED_PARTITIONS, nodeId -> nodeId == 2 || hasSlowNode());

        assertThat(recordExclusionSeconds(60)).hasSize(1);
        assertThat(hasSlowNode()).isFalse();
        assertThat(recordExclusionSeconds(400)).isEmpty();
    }

    /** Runs for {@code durationSeconds}, and returns the seconds in which a node became slow. */
    private List<Integer> recordExclusionSeconds(int durationSeconds) {
        List<Integer> seconds = new ArrayList<>();
        for (int second = 0; second < durationSeconds; second++) {
            boolean hadSlowNode = hasSlowNode();
            cluster.runSeconds(1);
            if (!hadSlowNode && hasSlowNode()) {
                seconds.add(second);
            }
        }
        return seconds;
    }

    private boolean hasSlowNode() {
        return cluster.state.getMembersList().stream().anyMatch(Member::getSlow);
    }

    private static Consumer<NodeReport.Builder> createEditor(Symptom symptom, IntPredicate isAffected) {
        return report -> {
            if (isAffected.test(report.getMember().getNodeId())) {
                switch (symptom) {
                    case STARVED_PARTITIONS ->
                        report.getPartitionLoadsBuilderList().forEach(load -> load.setStarved(true));
                    case STARVED_ZONES -> report.getZoneLoadsBuilderList().forEach(load -> load.setLagging(true));
                    case DELAYED_LINKS -> report.setRoundTripMs(1_100);
                }
            }
        };
    }
}

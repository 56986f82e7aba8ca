package com.dellwyn.skyline.server.control.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.NodeReport;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The zones of filters, whose selectors are too long for control to know. */
final class FixedZonePlanningTest {
    private static final FacePoint PICKUP = new FacePoint(0, 0, 0);
    private static final List<String> SELECTORS = IntStream.range(0, 12)
            .mapToObj(index -> TruckSelector.WHOLE_FACE_PREFIX + index + " +1:a".repeat(100))
            .toList();

    private SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.createMembers(1), 1);
    private final Set<ZoneAssignment> readyEvaluators = new HashSet<>();
    private boolean completesLoading = true;
    private int queryCount = 10;
    private int overloadedId;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void drainKeepsAReadyEvaluatorUntilItsSuccessorHasLoaded(int replicaCount) {
        startCluster(replicaCount);
        assertThat(countEvaluators(4)).isPositive();
        completesLoading = false;
        cluster.state = Planner.planDrain(cluster.state, 4);
        cluster.runSeconds(10);
        assertThat(SELECTORS)
                .allMatch(selector -> listEvaluators(selector).stream().anyMatch(readyEvaluators::contains));

        completesLoading = true;
        cluster.runSeconds(5);
        assertThat(countEvaluators(4)).isZero();
        assertThat(SELECTORS).allMatch(selector -> listEvaluators(selector).size() == replicaCount);
    }

    @Test
    void overloadedNodeLosesItsEvaluatorsToTheOthers() {
        startCluster(2);
        overloadedId = 2;
        cluster.runSeconds(10);

        assertThat(countEvaluators(2)).isZero();
        assertThat(SELECTORS).allMatch(selector -> listEvaluators(selector).size() == 2);
    }

    @Test
    void evensOutTheEvaluatorsAndThenLeavesThem() {
        startCluster(2);
        cluster.runSeconds(40);
        assertThat(IntStream.rangeClosed(1, 4).mapToLong(this::countEvaluators)).allMatch(count -> count >= 5);

        long version = cluster.state.getVersion();
        cluster.runSeconds(20);
        assertThat(cluster.state.getVersion()).isEqualTo(version);
    }

    @Test
    void forgetsAZoneWithoutQueries() {
        startCluster(2);
        assertThat(cluster.state.getFixedZonesList()).hasSameSizeAs(SELECTORS);
        queryCount = 0;
        cluster.runSeconds(31);

        assertThat(cluster.state.getFixedZonesList()).isEmpty();
    }

    private void startCluster(int replicaCount) {
        List<Member> members = SimulatedCluster.createMembers(4).stream()
                .map(member -> member.toBuilder().setCoreCount(8).build())
                .toList();
        cluster = new SimulatedCluster(
                1,
                members,
                4,
                SimulatedCluster.POLICY.toBuilder()
                        .setZoneReplicas(replicaCount)
                        .build());
        cluster.runSeconds(12);
        cluster.reportEditor = this::addLoads;
        cluster.runSeconds(4);
    }

    private void addLoads(NodeReport.Builder report) {
        int nodeId = report.getMember().getNodeId();
        List<ZoneAssignment> evaluators = listEvaluatorsOn(nodeId);
        readyEvaluators.removeIf(evaluator -> evaluator.getNodeId() == nodeId && !evaluators.contains(evaluator));
        readyEvaluators.addAll(completesLoading ? evaluators : List.of());
        report.setOverloaded(nodeId == overloadedId);
        evaluators.forEach(evaluator -> report.addZoneLoadsBuilder()
                .setZone(evaluator.getZone())
                .setReady(readyEvaluators.contains(evaluator))
                .setQueryCount(queryCount)
                .setUsedCores(nodeId == overloadedId ? 0.01 : 0.5));
    }

    private long countEvaluators(int nodeId) {
        return listEvaluatorsOn(nodeId).size();
    }

    private List<ZoneAssignment> listEvaluatorsOn(int nodeId) {
        return SELECTORS.stream()
                .flatMap(selector -> listEvaluators(selector).stream())
                .filter(evaluator -> evaluator.getNodeId() == nodeId)
                .toList();
    }

    /** Returns the evaluators to which a gateway routes, as their reports name them. */
    private List<ZoneAssignment> listEvaluators(String selector) {
        var route = new StateView(cluster.state).findZone(PICKUP, selector, 0);
        ZoneKey zone = route.zone().toBuilder()
                .setSelector(ZoneKeys.abbreviateSelector(selector))
                .build();
        return route.evaluatorIds().stream()
                .map(nodeId -> StateView.createAssignment(zone, nodeId))
                .toList();
    }
}

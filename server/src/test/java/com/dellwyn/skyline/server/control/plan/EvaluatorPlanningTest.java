package com.dellwyn.skyline.server.control.plan;

import static com.dellwyn.skyline.server.control.plan.SimulatedCluster.createMembers;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.control.plan.SimulatedCluster.Position;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.Member;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneKey;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lanes, and two evaluators per zone. */
final class EvaluatorPlanningTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 9, 12})
    void spreadsTheEvaluatorsEvenlyAndOverTwoLanes(int nodeCount) {
        SimulatedCluster cluster = createWarmCluster(createMembers(nodeCount));
        StateView view = new StateView(cluster.state);

        assertThat(cluster.getZones())
                .allSatisfy(zone -> assertThat(view.findEvaluatorIds(zone.getZone()))
                        .hasSize(Math.min(2, nodeCount))
                        .extracting(view::getLane)
                        .doesNotHaveDuplicates());
        Collection<Long> counts = countEvaluatorsByNode(cluster).values();
        assertThat(counts).hasSize(nodeCount);
        assertThat(Collections.max(counts) - Collections.min(counts)).isLessThanOrEqualTo(2);

        ClusterState settledState = cluster.state;
        cluster.runSeconds(20);
        assertThat(cluster.state.getZonesList()).isEqualTo(settledState.getZonesList());
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "6, 1", "9, 1", "6, 2", "9, 3", "10, 5", "60, 1", "60, 3"})
    void noNodeIsNeededByBothEvaluatorsOfAZone(int nodeCount, int siteCount) {
        SimulatedCluster cluster = createWarmCluster(createMembers(nodeCount).stream()
                .map(member -> member.toBuilder()
                        .setSite("site-" + member.getNodeId() % siteCount)
                        .build())
                .toList());
        StateView view = new StateView(cluster.state);

        assertThat(cluster.getOccupiedZones()).allSatisfy(zone -> {
            List<Set<Integer>> neededIds = view.findEvaluatorIds(zone.getZone()).stream()
                    .map(evaluatorId -> Stream.concat(
                                    Stream.of(evaluatorId),
                                    IntStream.range(0, view.getPartitionCount())
                                            .mapToObj(partition -> view.findStreamSourceIds(
                                                            partition, zone.getZone(), evaluatorId)
                                                    .getFirst()))
                            .collect(Collectors.toSet()))
                    .toList();
            assertThat(neededIds.get(0)).doesNotContainAnyElementsOf(neededIds.get(1));
        });
    }

    @Test
    void nodeOfALargeClusterMonitorsItsTwinsAndSourcesButNotAllNodes() {
        SimulatedCluster cluster = createWarmCluster(createMembers(60));
        StateView view = new StateView(cluster.state);

        assertThat(cluster.getOccupiedEvaluators()).isNotEmpty().allSatisfy(evaluator -> {
            int nodeId = evaluator.getNodeId();
            List<Integer> neighborIds = view.listEngineNeighborIds(nodeId);
            assertThat(Stream.concat(Stream.of(nodeId), neighborIds.stream()))
                    .containsAll(view.findEvaluatorIds(evaluator.getZone()))
                    .contains(view.findStreamSourceIds(0, evaluator.getZone(), nodeId)
                            .getFirst());
            assertThat(view.listEngineNodeIds()).anyMatch(id -> id != nodeId && !neighborIds.contains(id));
        });
    }

    @Test
    void restartedNodeKeepsItsEvaluatorsAndALostOneIsReplaced() {
        SimulatedCluster cluster = createWarmCluster(createMembers(3));
        Set<ZoneAssignment> evaluators = Set.copyOf(cluster.getOccupiedEvaluators());

        cluster.liveIds.remove(3);
        cluster.runSeconds(10);
        cluster.electControlLeader();
        cluster.runSeconds(2);
        StateView view = new StateView(cluster.state);
        assertThat(cluster.getZones())
                .allSatisfy(zone -> assertThat(
                                view.findRoute(zone.getZone()).orElseThrow().evaluatorIds())
                        .isNotEmpty()
                        .doesNotContain(3));
        cluster.startNode(cluster.members.get(3));
        cluster.runSeconds(30);
        assertThat(cluster.getOccupiedEvaluators()).containsExactlyInAnyOrderElementsOf(evaluators);
        assertThat(cluster.getOccupiedZones())
                .extracting(ZoneAssignment::getNodeId)
                .contains(3);

        cluster.liveIds.remove(3);
        cluster.runSeconds(60);
        assertThat(cluster.getOccupiedEvaluators()).hasSameSizeAs(evaluators).noneMatch(zone -> zone.getNodeId() == 3);
    }

    @Test
    void drainKeepsTwoReadyEvaluatorsPerZone() {
        SimulatedCluster cluster = createWarmCluster(createMembers(4));
        List<ZoneAssignment> evaluators = cluster.getOccupiedEvaluators();
        cluster.warmingCompletes = false;
        cluster.state = Planner.planDrain(cluster.state, 4);
        cluster.runSeconds(10);
        assertThat(cluster.getOccupiedEvaluators()).containsExactlyInAnyOrderElementsOf(evaluators);
        assertThat(cluster.getOccupiedZones()).noneMatch(zone -> zone.getNodeId() == 4);

        cluster.warmingCompletes = true;
        cluster.runRound();
        assertThat(cluster.getOccupiedEvaluators()).hasSameSizeAs(evaluators).noneMatch(zone -> zone.getNodeId() == 4);
    }

    @Test
    void changeThatCannotLoadDoesNotDelayTheOthers() {
        SimulatedCluster cluster = createWarmCluster(createMembers(4));
        cluster.state = Planner.planDrain(cluster.state, 4);
        cluster.runRound();
        ZoneAssignment blocked = cluster.state.getWarmingZones(0);
        cluster.reportEditor = report -> report.getZoneLoadsBuilderList().stream()
                .filter(load -> blocked.equals(StateView.createAssignment(
                        load.getZone(), report.getMember().getNodeId())))
                .forEach(load -> load.setReady(false));
        cluster.runSeconds(2);

        assertThat(cluster.getOccupiedEvaluators())
                .filteredOn(zone -> zone.getNodeId() == 4)
                .extracting(ZoneAssignment::getZone)
                .containsExactly(blocked.getZone());
    }

    @Test
    void overloadedNodeLosesItsWorkWithinSecondsAndGetsItBack() {
        SimulatedCluster cluster = createWarmCluster(createMembers(6));
        long evaluatorCount = countEvaluators(cluster, 2);
        int totalCount = cluster.getOccupiedEvaluators().size();
        cluster.reportEditor = report -> {
            if (report.getMember().getNodeId() == 2) {
                report.setOverloaded(true).getZoneLoadsBuilderList().forEach(load -> load.setUsedCores(0.05));
            }
        };
        cluster.runSeconds(1);
        assertThat(countEvaluators(cluster, 2)).isEqualTo(evaluatorCount);
        cluster.runSeconds(1);
        assertThat(countEvaluators(cluster, 2)).isLessThanOrEqualTo(evaluatorCount / 2 + 1);
        cluster.runSeconds(8);
        assertThat(countEvaluators(cluster, 2)).isZero();
        assertThat(cluster.getOccupiedEvaluators()).hasSize(totalCount);

        cluster.reportEditor = _ -> {};
        cluster.runSeconds(40);
        assertThat(countEvaluators(cluster, 2)).isGreaterThanOrEqualTo(evaluatorCount - 2);
    }

    @Test
    void overloadWhileTheJvmCompilesCostsNoEvaluatorUnlessItLasts() {
        SimulatedCluster cluster = createWarmCluster(createMembers(3));
        List<ZoneAssignment> evaluators = cluster.getOccupiedEvaluators();
        cluster.reportEditor = report -> report.setOverloaded(true).setCompiling(true);
        cluster.runSeconds(8);
        assertThat(cluster.getOccupiedEvaluators()).hasSameSizeAs(evaluators);

        cluster.runSeconds(6);
        assertThat(cluster.getOccupiedEvaluators()).hasSizeLessThan(evaluators.size());
    }

    @Test
    void nodeWithoutIdleCoresGetsNoSecondEvaluator() {
        SimulatedCluster cluster = createWarmCluster(createMembers(3));
        cluster.zoneModel = load -> load.setQueryCount(10).setUsedCores(0.5);
        cluster.runSeconds(30);
        cluster.reportEditor = report -> report.setOverloaded(true);
        cluster.runSeconds(10);

        cluster.reportEditor = report -> report.setIdleCores(0.5f);
        cluster.runSeconds(60);
        assertThat(cluster.getOccupiedEvaluators()).isEqualTo(cluster.getOccupiedZones());

        cluster.reportEditor = report -> report.setIdleCores(4);
        cluster.runSeconds(60);
        assertThat(cluster.getOccupiedEvaluators())
                .hasSize(2 * cluster.getOccupiedZones().size());
    }

    @Test
    void nodeWithoutMemoryShedsOnlyTheEvaluatorsThatHaveATwin() {
        SimulatedCluster cluster = createWarmCluster(createMembers(2));
        cluster.reportEditor = report -> report.getZoneLoadsBuilderList().stream()
                .filter(_ -> report.getMember().getNodeId() == 2)
                .limit(1)
                .forEach(load -> load.setLacksMemory(true));
        cluster.runSeconds(10);

        assertThat(countEvaluatorsByNode(cluster)).containsOnlyKeys(1);
    }

    @Test
    void balancesByMeasuredWork() {
        SimulatedCluster cluster = createWarmCluster(createMembers(6));
        Set<ZoneKey> heavyZones = cluster.getOccupiedEvaluators().stream()
                .filter(zone -> zone.getNodeId() == 1)
                .map(ZoneAssignment::getZone)
                .collect(Collectors.toSet());
        cluster.zoneModel =
                load -> load.setQueryCount(10).setUsedCores(heavyZones.contains(load.getZone()) ? 1.5 : 0.1);
        cluster.runSeconds(60);

        assertThat(countEvaluators(cluster, 1)).isLessThan(heavyZones.size());
    }

    @Test
    void mapStandsStillWhileTheMeasuredLoadsVary() {
        SimulatedCluster cluster = createWarmCluster(createMembers(3));
        List<ZoneAssignment> evaluators = cluster.getOccupiedEvaluators();
        for (int phase = 0; phase < 4; phase++) {
            int seed = phase;
            cluster.zoneModel = load -> load.setQueryCount(10)
                    .setUsedCores(new SplittableRandom(
                                    ZoneKeys.formatName(load.getZone()).hashCode() + seed)
                            .nextDouble(0.2, 0.8));
            cluster.runSeconds(15);
            assertThat(cluster.getOccupiedEvaluators()).isEqualTo(evaluators);
        }
    }

    @Test
    void shardsAZoneBeforeItsQueriesReachTheMemoryLimit() {
        SimulatedCluster cluster = createWarmCluster(createMembers(6));
        ZoneKey zone = cluster.getOccupiedZones().getFirst().getZone();
        LongSupplier countShards = () -> cluster.getZones().stream()
                .filter(shard -> shard.getZone().getTile().equals(zone.getTile()))
                .count();
        cluster.zoneModel = load -> load.setQueryMemoryShare(
                load.getZone().getTile().equals(zone.getTile()) ? 0.8f / countShards.getAsLong() : 0);
        cluster.runSeconds(1);
        assertThat(countShards.getAsLong()).isEqualTo(2);

        cluster.runSeconds(70);
        assertThat(countShards.getAsLong()).isEqualTo(2);
        cluster.zoneModel = UnaryOperator.identity();
        cluster.runSeconds(70);
        assertThat(countShards.getAsLong()).isEqualTo(1);
    }

    @Test
    void dividesAFleetOnSeveralContinentsIntoNarrowZonesAndLoadsThemOnceItIsComplete() {
        List<Position> centres =
                List.of(new Position(40, -90), new Position(50, 10), new Position(30, 115), new Position(-25, 135));
        SimulatedCluster cluster = new SimulatedCluster(1, createMembers(3), 8);
        cluster.truckDistribution = random -> {
            Position centre = centres.get(random.nextInt(centres.size()));
            return new Position(centre.lat() + random.nextDouble(-8, 8), centre.lon() + random.nextDouble(-12, 12));
        };
        for (int step = 1; step <= 10; step++) {
            cluster.truckCount = step * 120_000L;
            cluster.runSeconds(1);
        }
        assertThat(cluster.state.getLoadedZonesList()).isEmpty();
        cluster.runSeconds(5);

        assertThat(cluster.getZones()).noneMatch(zone -> ZoneDividers.isTooWide(ZoneKeys.getTile(zone.getZone())));
        assertThat(cluster.state.getLoadedZonesList()).hasSizeBetween(16, 32);
    }

    @Test
    void dividesTheWholeFacesOfAnEarlierRelease() {
        SimulatedCluster cluster = new SimulatedCluster(1, createMembers(3), 4);
        cluster.state = cluster.state.toBuilder()
                .clearZones()
                .addAllZones(
                        KdTree.create(tile -> new KdTree.Leaf(tile, List.of(1))).encode())
                .clearMembers()
                .addAllMembers(createMembers(3))
                .build();
        cluster.runRound();

        assertThat(cluster.state.getMembersList()).extracting(Member::getLane).containsExactly(0, 1, 2);
        assertThat(cluster.getZones()).noneMatch(zone -> ZoneDividers.isTooWide(ZoneKeys.getTile(zone.getZone())));
    }

    private static SimulatedCluster createWarmCluster(List<Member> members) {
        SimulatedCluster cluster = new SimulatedCluster(
                1,
                members.stream()
                        .map(member -> member.toBuilder().setCoreCount(12).build())
                        .toList(),
                12);
        cluster.truckCount = 1_000_000;
        cluster.runSeconds(2);
        cluster.samplesPerPartition = 128;
        cluster.zonesAreWarm = true;
        cluster.zoneModel = load -> load.setQueryCount(10).setUsedCores(0.2);
        cluster.runSeconds(20);
        return cluster;
    }

    private static long countEvaluators(SimulatedCluster cluster, int nodeId) {
        return countEvaluatorsByNode(cluster).getOrDefault(nodeId, 0L);
    }

    private static Map<Integer, Long> countEvaluatorsByNode(SimulatedCluster cluster) {
        return cluster.getOccupiedEvaluators().stream()
                .collect(Collectors.groupingBy(ZoneAssignment::getNodeId, Collectors.counting()));
    }
}

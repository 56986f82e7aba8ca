package com.dellwyn.skyline.server.control.plan;

import static com.dellwyn.skyline.server.control.plan.SimulatedCluster.createMembers;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.server.cluster.ClusterView.ZoneRoute;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.cluster.ZoneKeys;
import com.dellwyn.skyline.server.control.plan.SimulatedCluster.Position;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.ZoneAssignment;
import com.dellwyn.skyline.server.proto.ZoneLoad;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ZonePlanningTest {
    private static final Position DOCK = new Position(33.75, -118.2);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void splitsColdZonesInOneRoundAndThenStaysUnchanged(long seed) {
        SimulatedCluster cluster =
                new SimulatedCluster(seed, createMembers(3), 40, SimulatedCluster.SINGLE_EVALUATOR_POLICY);
        cluster.truckCount = 2_000_000;
        cluster.runRound();

        assertThat(cluster.getOccupiedZones()).hasSizeBetween(25, 50);
        assertThat(countZonesByNode(cluster).values()).hasSize(3).allMatch(count -> count >= 8);

        cluster.zonesAreWarm = true;
        cluster.runSeconds(12);
        List<ZoneAssignment> settledZones = cluster.getZones();
        cluster.runSeconds(20);
        assertThat(cluster.getZones()).isEqualTo(settledZones);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void leavesOnlyTheNeededZonesAfterAGradualLoad(long seed) {
        SimulatedCluster cluster =
                new SimulatedCluster(seed, createMembers(3), 40, SimulatedCluster.SINGLE_EVALUATOR_POLICY);
        for (int truckCount = 100_000; truckCount <= 2_000_000; truckCount += 100_000) {
            cluster.truckCount = truckCount;
            cluster.runSeconds(1);
        }
        cluster.runSeconds(10);
        List<ZoneAssignment> settledZones = cluster.getZones();
        cluster.runSeconds(5);

        // 30 zones hold 85% of the limit of 80,000 each.
        assertThat(cluster.getOccupiedZones()).hasSizeBetween(29, 31);
        assertThat(cluster.getZones()).isEqualTo(settledZones);
    }

    @Test
    void switchesWarmZonesOnlyAfterTheirSuccessorsAreReady() {
        SimulatedCluster cluster = createWarmCluster();
        List<ZoneAssignment> initialZones = cluster.getZones();
        cluster.warmingCompletes = false;
        cluster.truckCount = 800_000;
        cluster.runSeconds(10);

        StateView view = new StateView(cluster.state);
        List<ZoneAssignment> successors = cluster.state.getWarmingZonesList();
        assertThat(cluster.getZones()).isEqualTo(initialZones);
        assertThat(successors).isNotEmpty().allSatisfy(zone -> {
            assertThat(view.getWarmingZones(zone.getNodeId())).contains(zone.getZone());
            assertThat(view.isZoneAssigned(zone.getZone(), zone.getNodeId())).isTrue();
        });

        cluster.warmingCompletes = true;
        cluster.runRound();
        assertThat(cluster.getZones()).containsAll(successors);
    }

    @Test
    void mergesTinyZonesDownToTheInitialCount() {
        SimulatedCluster cluster =
                new SimulatedCluster(4, createMembers(3), 4, SimulatedCluster.SINGLE_EVALUATOR_POLICY);
        cluster.truckCount = 1_000_000;
        cluster.runRound();
        assertThat(cluster.getOccupiedZones()).hasSizeGreaterThan(10);

        cluster.truckCount = 100;
        cluster.runSeconds(400);
        assertThat(cluster.getOccupiedZones()).hasSize(4);
    }

    @Test
    void doesNotSplitTrucksThatShareOneYard() {
        SimulatedCluster cluster =
                new SimulatedCluster(5, createMembers(3), 4, SimulatedCluster.SINGLE_EVALUATOR_POLICY);
        List<ZoneAssignment> initialZones = cluster.getZones();
        cluster.truckCount = 1_000_000;
        cluster.truckDistribution = _ -> DOCK;
        cluster.runSeconds(10);

        assertThat(cluster.getZones()).hasSameSizeAs(initialZones);
    }

    @Test
    void givesAFailedNodesZonesToTheirFirstFallbacks() {
        SimulatedCluster cluster =
                new SimulatedCluster(6, createMembers(4), 8, SimulatedCluster.SINGLE_EVALUATOR_POLICY);
        cluster.truckCount = 2_000_000;
        cluster.runRound();
        cluster.zonesAreWarm = true;
        cluster.runRound();
        cluster.liveIds.remove(4);
        ClusterState previousState;
        do {
            previousState = cluster.state;
            cluster.runRound();
        } while (!cluster.state.getMembers(3).getDown());
        StateView before = new StateView(previousState);

        List<ZoneRoute> failedRoutes = before.getZoneMap().getLeaves().stream()
                .map(leaf -> before.getRoutes(leaf).getFirst())
                .filter(route -> route.nodeIds().getFirst() == 4)
                .toList();
        assertThat(failedRoutes)
                .allSatisfy(route -> assertThat(cluster.getZones())
                        .contains(StateView.createAssignment(
                                route.zone(), route.nodeIds().get(1))));
        Map<Integer, Long> zoneCounts = failedRoutes.stream()
                .filter(route -> before.getState().getLoadedZonesList().contains(route.zone()))
                .collect(Collectors.groupingBy(route -> route.nodeIds().get(1), Collectors.counting()));
        long maxZoneCount = Math.ceilDiv(
                zoneCounts.values().stream().mapToLong(Long::longValue).sum(), 3);
        assertThat(zoneCounts.values()).hasSize(3).allMatch(count -> count <= maxZoneCount);
    }

    @Test
    void movesWarmZonesToANewNodeOneAtATimeAfterItsWarmup() {
        SimulatedCluster cluster =
                new SimulatedCluster(7, createMembers(3), 8, SimulatedCluster.SINGLE_EVALUATOR_POLICY);
        cluster.truckCount = 2_000_000;
        cluster.runRound();
        cluster.zonesAreWarm = true;
        cluster.samplesPerPartition = 96;
        cluster.warmingUpNodeIds = Set.of(4);
        cluster.startNode(createMembers(4).getLast());
        cluster.runSeconds(15);
        assertThat(countZonesByNode(cluster)).doesNotContainKey(4);

        cluster.warmingUpNodeIds = Set.of();
        cluster.runSeconds(3);
        assertThat(countZonesByNode(cluster)).containsEntry(4, 1L);

        cluster.cutsAreLate = true;
        cluster.runSeconds(10);
        assertThat(countZonesByNode(cluster)).containsEntry(4, 1L);

        cluster.cutsAreLate = false;
        cluster.runSeconds(30);
        assertThat(countZonesByNode(cluster).get(4)).isGreaterThanOrEqualTo(6);
    }

    @Test
    void givesAReturningNodeNoLeaderTogetherWithAZone() {
        SimulatedCluster cluster = createWarmCluster();
        cluster.truckCount = 100_000;
        cluster.samplesPerPartition = 96;
        cluster.runRound();
        cluster.liveIds.remove(3);
        cluster.runSeconds(30);

        cluster.startNode(cluster.members.get(3));
        for (int round = 0; round < 30 && cluster.state.getWarmingZonesCount() == 0; round++) {
            cluster.runRound();
        }
        assertThat(cluster.state.getWarmingZonesList())
                .extracting(ZoneAssignment::getNodeId)
                .containsExactly(3);
        assertThat(cluster.countLeadersByNode()).doesNotContainKey(3);
    }

    @Test
    void newControlLeaderMovesNoWarmZoneSoonAfterAFailureThatItDidNotSee() {
        SimulatedCluster cluster =
                new SimulatedCluster(7, createMembers(3), 8, SimulatedCluster.SINGLE_EVALUATOR_POLICY);
        cluster.truckCount = 2_000_000;
        cluster.runRound();
        cluster.zonesAreWarm = true;
        cluster.samplesPerPartition = 96;
        cluster.runRound();
        cluster.liveIds.remove(3);
        cluster.startNode(createMembers(4).getLast());
        cluster.electControlLeader();
        cluster.runSeconds(7);
        List<ZoneAssignment> zonesAfterFailover = cluster.getZones();

        cluster.runSeconds(12);
        assertThat(cluster.getZones()).isEqualTo(zonesAfterFailover);
        cluster.runSeconds(5);
        assertThat(cluster.getZones()).isNotEqualTo(zonesAfterFailover);
    }

    @Test
    void shardsAHotDockUntilItIsBelowTheLimit() {
        assertThat(countShardsOfHotDock(shardCount -> 1.8 / shardCount)).isEqualTo(4);
    }

    @Test
    void stopsShardingWhenItDoesNotHelp() {
        assertThat(countShardsOfHotDock(_ -> 0.8)).isEqualTo(2);
    }

    @Test
    void dividesADenseZoneOnlyIfItLagsWithManyQueries() {
        int manyCount = ZoneResizer.MIN_DIVISIBLE_DENSE_QUERY_COUNT;

        assertThat(countShardsOfHotDock(_ -> 1, load -> load.setDense(true).setLagging(true)))
                .isEqualTo(1);
        assertThat(countShardsOfHotDock(_ -> 1, load -> load.setDense(true).setQueryCount(manyCount)))
                .isEqualTo(1);
        assertThat(countShardsOfHotDock(
                        _ -> 1, load -> load.setDense(true).setLagging(true).setQueryCount(manyCount)))
                .isGreaterThan(1);
    }

    @Test
    void limitsTheShardCount() {
        assertThat(countShardsOfHotDock(shardCount -> 10.0 / shardCount)).isEqualTo(ZoneResizer.MAX_SHARD_COUNT);
    }

    @Test
    void dividesNoZoneWhenAllAreHot() {
        SimulatedCluster cluster = createWarmCluster();
        var zonesBefore = cluster.state.getZonesList();
        cluster.zoneModel = load -> load.setQueryCount(1000).setUsedCores(0.9);

        cluster.runSeconds(40);

        assertThat(cluster.state.getZonesList()).isEqualTo(zonesBefore);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesALaggingNodeNoPartOfADividedZone(boolean doAllNodesLag) {
        SimulatedCluster cluster = createWarmCluster();
        cluster.runSeconds(5);
        int ownerId = new StateView(cluster.state)
                .findZone(DOCK.project(), "", 0)
                .nodeIds()
                .getFirst();
        cluster.warmingCompletes = false;
        cluster.zoneModel = load -> ZoneKeys.getTile(load.getZone()).contains(DOCK.project())
                ? load.setQueryCount(1000)
                        .addPickupLatE7(DOCK.getLatE7())
                        .addPickupLonE7(DOCK.getLonE7())
                        .setUsedCores(1)
                        .setLagging(true)
                : load.setLagging(doAllNodesLag);

        cluster.runSeconds(40);

        assertThat(cluster.state.getWarmingZonesList())
                .noneMatch(zone -> doAllNodesLag || zone.getNodeId() == ownerId)
                .filteredOn(zone -> ZoneKeys.getTile(zone.getZone()).contains(DOCK.project()))
                .hasSize(doAllNodesLag ? 0 : 1);
    }

    @Test
    void splitsAHotZoneBetweenItsPickups() {
        Position otherDock = new Position(DOCK.lat(), DOCK.lon() + 0.5);
        SimulatedCluster cluster = createWarmCluster(6);
        cluster.zoneModel = load -> {
            Tile tile = ZoneKeys.getTile(load.getZone());
            if (tile.contains(DOCK.project())
                    && tile.contains(new Position(otherDock.lat(), otherDock.lon() + 0.1).project())) {
                List.of(DOCK, DOCK, otherDock, otherDock)
                        .forEach(
                                pickup -> load.addPickupLatE7(pickup.getLatE7()).addPickupLonE7(pickup.getLonE7()));
                return load.setQueryCount(1000).setUsedCores(0.8);
            }
            return load.setUsedCores(0.4);
        };
        cluster.runSeconds(40);

        StateView view = new StateView(cluster.state);
        assertThat(view.findZone(DOCK.project(), "", 0).zone().getTile())
                .isNotEqualTo(view.findZone(otherDock.project(), "", 0).zone().getTile());
    }

    @Test
    void routesEveryPickupToAZoneThatContainsIt() {
        SimulatedCluster cluster =
                new SimulatedCluster(8, createMembers(5), 40, SimulatedCluster.SINGLE_EVALUATOR_POLICY);
        cluster.truckCount = 2_000_000;
        cluster.runRound();
        ClusterState state = cluster.state;
        StateView view = new StateView(state);
        Random random = new Random(8);
        for (int index = 0; index < 10_000; index++) {
            FacePoint pickup = new Position(random.nextDouble(-90, 90), random.nextDouble(-180, 180)).project();
            ZoneRoute route = view.findZone(pickup, "reefer", random.nextInt());

            assertThat(ZoneKeys.getTile(route.zone()).contains(pickup)).isTrue();
            assertThat(route.zone().getSelector()).isEqualTo("reefer");
            assertThat(route.nodeIds())
                    .hasSize(5)
                    .isEqualTo(view.findZone(pickup, "", 0).nodeIds());
            assertThat(view.findRegion(pickup)).isBetween(0, 39);
        }
    }

    private static SimulatedCluster createWarmCluster() {
        return createWarmCluster(3);
    }

    private static SimulatedCluster createWarmCluster(int nodeCount) {
        SimulatedCluster cluster =
                new SimulatedCluster(0, createMembers(nodeCount), 4, SimulatedCluster.SINGLE_EVALUATOR_POLICY);
        cluster.zonesAreWarm = true;
        return cluster;
    }

    private static long countShardsOfHotDock(IntToDoubleFunction coresByShardCount) {
        return countShardsOfHotDock(coresByShardCount, UnaryOperator.identity());
    }

    private static long countShardsOfHotDock(
            IntToDoubleFunction coresByShardCount, UnaryOperator<ZoneLoad.Builder> adjustment) {
        SimulatedCluster cluster = createWarmCluster(12);
        cluster.zoneModel = load -> ZoneKeys.getTile(load.getZone()).contains(DOCK.project())
                ? adjustment
                        .apply(load.setQueryCount(1000))
                        .addPickupLatE7(DOCK.getLatE7())
                        .addPickupLonE7(DOCK.getLonE7())
                        .setUsedCores(Math.min(1, coresByShardCount.applyAsDouble(countShards(cluster))))
                        .setLagging(load.getLagging() || coresByShardCount.applyAsDouble(countShards(cluster)) > 1)
                : load;
        cluster.runSeconds(200);
        return countShards(cluster);
    }

    private static int countShards(SimulatedCluster cluster) {
        StateView view = new StateView(cluster.state);
        return (int) IntStream.range(-20, 20)
                .mapToObj(hash -> view.findZone(DOCK.project(), "", hash).zone())
                .distinct()
                .count();
    }

    private static Map<Integer, Long> countZonesByNode(SimulatedCluster cluster) {
        return cluster.getOccupiedZones().stream()
                .collect(Collectors.groupingBy(ZoneAssignment::getNodeId, Collectors.counting()));
    }
}

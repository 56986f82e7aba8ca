package com.dellwyn.skyline.server.control.plan;

import static com.dellwyn.skyline.server.control.plan.SimulatedCluster.createMembers;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.cluster.StateView;
import com.dellwyn.skyline.server.control.plan.Samples.Sample;
import com.dellwyn.skyline.server.control.plan.SimulatedCluster.Position;
import com.dellwyn.skyline.server.proto.ClusterState;
import com.dellwyn.skyline.server.proto.KdEntry;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RegionPlanningTest {
    private static final int PARTITION_COUNT = 16;

    @ParameterizedTest
    @CsvSource({"30, -110", "45, 0", "-30, 120"})
    void spreadsAFleetAnywhereOverAllPartitionsBeforeThereIsAMap(double lat, double lon) {
        SimulatedCluster cluster = createCluster(createArea(lat, lon));

        assertThat(cluster.state.getRegionsList()).isEmpty();
        assertThat(measureSkew(cluster)).isLessThan(2);
    }

    @ParameterizedTest
    @CsvSource({"30, -110", "45, 0", "-30, 120"})
    void drawsTheMapFromTheFirstTrucksAndKeepsIt(double lat, double lon) {
        SimulatedCluster cluster = createCluster(createArea(lat, lon));
        cluster.truckCount = 9_000;
        cluster.runSeconds(10);
        assertThat(cluster.state.getRegionsList()).isEmpty();

        cluster.truckCount = 12_000;
        cluster.runRound();
        List<KdEntry> regions = cluster.state.getRegionsList();
        assertThat(KdTree.decode(regions).encode()).isEqualTo(regions);
        assertThat(measureSkew(cluster)).isLessThan(1.5);

        cluster.truckCount = 400_000;
        cluster.runSeconds(80);
        assertThat(cluster.state.getRegionsList()).isEqualTo(regions);
    }

    @Test
    void redrawsAtOnceForAFleetThatIsLoadedAreaByArea() {
        SimulatedCluster cluster = createCluster(createArea(30, -110));
        cluster.truckCount = 50_000;
        cluster.runRound();

        cluster.truckCount = 100_000;
        cluster.truckDistribution =
                random -> createArea(30, random.nextBoolean() ? -110 : 100).apply(random);
        cluster.runRound();

        assertThat(measureSkew(cluster)).isLessThan(1.5);
    }

    @Test
    void redrawsOnlyTheNeighborsOfAnOverloadedRegion() {
        Random random = new Random(1);
        List<Sample> fleet = Stream.generate(
                        () -> new Sample(SimulatedCluster.drawUsPosition(random).project(), 200))
                .limit(10_000)
                .toList();
        Stream<Sample> port = Stream.generate(() -> new Sample(
                        new Position(random.nextGaussian(47.6, 0.2), random.nextGaussian(-122.3, 0.2)).project(), 150))
                .limit(500);
        Samples trucks = new Samples(Stream.concat(fleet.stream(), port).toList());
        PlanHistory history = new PlanHistory();
        ClusterState state = RegionPlanner.planRegions(
                new SimulatedCluster(1, createMembers(3), 40).state, new Samples(fleet), 2, history);
        KdTree before = KdTree.decode(state.getRegionsList());
        assertThat(RegionPlanner.planRegions(state, trucks, 2, history)).isEqualTo(state);

        history.advanceTo(6000);
        KdTree after = KdTree.decode(
                RegionPlanner.planRegions(state, trucks, 2, history).getRegionsList());

        assertThat(Arrays.stream(RegionPlanner.countTrucks(after, 40, trucks))).allMatch(count -> count < 70_000);
        assertThat(trucks.filter(point -> !before.findLeaf(point)
                                .values()
                                .equals(after.findLeaf(point).values()))
                        .sumWeights())
                .isBetween(1.0, 0.2 * trucks.sumWeights());
    }

    @ParameterizedTest
    @CsvSource({"20, 0.5", "32, 0.4"})
    void addedPartitionsGetTheirShareAndManyTrucksStay(int partitionCount, double minKeptShare) {
        SimulatedCluster cluster = createCluster(SimulatedCluster::drawUsPosition);
        cluster.runRound();
        StateView before = new StateView(cluster.state);
        Random random = new Random(3);
        Samples trucks = new Samples(Stream.generate(
                        () -> new Sample(SimulatedCluster.drawUsPosition(random).project(), 40))
                .limit(10_000)
                .toList());

        StateView after = new StateView(RegionPlanner.spreadRegions(
                PartitionGrowthPlanner.startGrowth(cluster.state, partitionCount).toBuilder()
                        .clearGrowth()
                        .build(),
                trucks,
                new PlanHistory()));

        assertThat(Arrays.stream(RegionPlanner.countTrucks(
                        KdTree.decode(after.getState().getRegionsList()), partitionCount, trucks)))
                .allSatisfy(count ->
                        assertThat(count * partitionCount / trucks.sumWeights()).isBetween(0.9, 1.1));
        assertThat(trucks.filter(point -> before.findRegion(point) == after.findRegion(point))
                        .sumWeights())
                .isGreaterThan(minKeptShare * trucks.sumWeights());
    }

    @Test
    void keepsTheMapWhenNoRedrawCanDivideTheTrucks() {
        SimulatedCluster cluster = createCluster(SimulatedCluster::drawUsPosition);
        cluster.runRound();
        List<KdEntry> initialRegions = cluster.state.getRegionsList();
        cluster.truckDistribution = _ -> new Position(33.75, -118.2);
        cluster.runSeconds(10);

        assertThat(cluster.state.getRegionsList()).isEqualTo(initialRegions);
    }

    private static Function<Random, Position> createArea(double minLat, double minLon) {
        return random -> new Position(minLat + random.nextDouble(18), minLon + random.nextDouble(35));
    }

    private static SimulatedCluster createCluster(Function<Random, Position> truckDistribution) {
        SimulatedCluster cluster = new SimulatedCluster(1, createMembers(3), PARTITION_COUNT);
        cluster.truckCount = 400_000;
        cluster.samplesPerPartition = 200;
        cluster.truckDistribution = truckDistribution;
        return cluster;
    }

    private static double measureSkew(SimulatedCluster cluster) {
        Random random = new Random(2);
        StateView view = new StateView(cluster.state);
        Map<Integer, Long> truckCounts = Stream.generate(() -> cluster.truckDistribution.apply(random))
                .limit(10_000)
                .collect(Collectors.groupingBy(position -> view.findRegion(position.project()), Collectors.counting()));
        return PARTITION_COUNT * Collections.max(truckCounts.values()) / 10_000.0;
    }
}

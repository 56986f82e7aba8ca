package com.dellwyn.skyline.server.control.plan;

import static com.dellwyn.skyline.server.control.plan.SimulatedCluster.createMembers;
import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.server.cluster.KdTree;
import com.dellwyn.skyline.server.control.plan.Samples.Sample;
import com.dellwyn.skyline.server.control.plan.SimulatedCluster.Position;
import com.dellwyn.skyline.server.proto.KdEntry;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RegionPlanningTest {
    private static final int PARTITION_COUNT = 16;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 40, 400})
    void defaultMapBalancesThePopulation(int partitionCount) {
        KdTree regions = DefaultMaps.createRegionMap(partitionCount);

        assertThat(KdTree.decode(regions.encode())).isEqualTo(regions);
        assertThat(Arrays.stream(RegionPlanner.countTrucks(regions, partitionCount, DefaultMaps.createPopulation())))
                .allSatisfy(share -> assertThat(share * partitionCount).isBetween(0.5, 1.5));
    }

    @Test
    void redrawsOnceForAFleetInAnotherPartOfTheWorld() {
        SimulatedCluster cluster =
                createCluster(random -> new Position(random.nextDouble(40, 60), random.nextDouble(-5, 30)));
        cluster.runSeconds(10);
        List<KdEntry> redrawnRegions = cluster.state.getRegionsList();

        assertThat(measureSkew(cluster)).isLessThan(1.5);
        cluster.runSeconds(80);
        assertThat(cluster.state.getRegionsList()).isEqualTo(redrawnRegions);
    }

    @Test
    void redrawsOnlyTheNeighborsOfAnOverloadedRegion() {
        List<Sample> population = DefaultMaps.createPopulation().samples();
        Random random = new Random(1);
        Stream<Sample> port = Stream.generate(() -> new Sample(
                        new Position(random.nextGaussian(47.6, 0.2), random.nextGaussian(-122.3, 0.2)).project(), 150))
                .limit(500);
        Samples trucks = new Samples(Stream.concat(
                        population.stream().map(sample -> new Sample(sample.point(), sample.weight() * 2_000_000)),
                        port)
                .toList());
        KdTree before = DefaultMaps.createRegionMap(40);
        History history = new History();
        assertThat(RegionPlanner.planRegions(before, 40, trucks, 2, history)).isEqualTo(before);

        history.advanceTo(6000);
        KdTree after = RegionPlanner.planRegions(before, 40, trucks, 2, history);

        assertThat(Arrays.stream(RegionPlanner.countTrucks(after, 40, trucks))).allMatch(count -> count < 70_000);
        assertThat(trucks.filter(point -> !before.findLeaf(point)
                                .values()
                                .equals(after.findLeaf(point).values()))
                        .sumWeights())
                .isBetween(1.0, 0.2 * trucks.sumWeights());
    }

    @Test
    void keepsTheMapWhenNoRedrawCanDivideTheTrucks() {
        SimulatedCluster cluster = createCluster(_ -> new Position(33.75, -118.2));
        List<KdEntry> initialRegions = cluster.state.getRegionsList();
        cluster.runSeconds(10);

        assertThat(cluster.state.getRegionsList()).isEqualTo(initialRegions);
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
        Samples trucks = new Samples(Stream.generate(
                        () -> new Sample(cluster.truckDistribution.apply(random).project(), 1e-4))
                .limit(10_000)
                .toList());
        KdTree regions = KdTree.decode(cluster.state.getRegionsList());
        return PARTITION_COUNT
                * Arrays.stream(RegionPlanner.countTrucks(regions, PARTITION_COUNT, trucks))
                        .max()
                        .orElseThrow();
    }
}

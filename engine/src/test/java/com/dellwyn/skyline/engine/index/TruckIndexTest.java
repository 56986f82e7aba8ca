package com.dellwyn.skyline.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Box;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.geometry.Plane;
import com.dellwyn.skyline.engine.model.Criteria;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares searches with a scan, while the fleet changes, drifts in price and moves around the globe. */
final class TruckIndexTest {
    private record Truck(long criteria, Ball cloud, Ball influence) {}

    private final TruckIndex index = new TruckIndex();
    private final Frontier frontier = new Frontier();
    private final Map<Integer, Truck> trucks = new HashMap<>();
    private SplittableRandom random;
    private int valueCount;
    private int round;

    @ParameterizedTest
    @CsvSource({"1, 40, 3", "2, 700, 1000", "3, 9000, 1", "4, 9000, 400"})
    void searchesMissNoTruck(long seed, int slotCount, int newValueCount) {
        random = new SplittableRandom(seed);
        valueCount = newValueCount;
        Set<Plane> planes = new HashSet<>();
        int matchCount = 0;
        for (round = 0; round < 40; round++) {
            changeTrucks(slotCount, round % 8 == 0 ? 2 * slotCount : slotCount / 20);
            planes.add(index.getPlane());
            for (int count = 0; count < 10; count++) {
                matchCount += verifySearches(drawTruck());
            }
        }
        assertThat(planes).hasSizeGreaterThan(1);
        assertThat(matchCount).isGreaterThan(slotCount);
    }

    @Test
    void sampleHasRequestedSize() {
        random = new SplittableRandom(5);
        valueCount = 100;
        changeTrucks(5_000, 10_000);
        IntArrayList sample = new IntArrayList();

        assertThat(index.searchDominators(frontier, Criteria.WORST, new Box(-2, 2, -2, 2), false))
                .isEqualTo(trucks.size());
        frontier.sampleResult(128);
        index.visitDominators(frontier, Criteria.WORST, sample::add);

        assertThat(sample.toIntArray()).hasSizeBetween(127, 128).doesNotHaveDuplicates();
        assertThat(trucks.keySet()).containsAll(sample);
    }

    @Test
    void discExcludesTheOppositeHemisphere() {
        random = new SplittableRandom(6);
        for (int slot = 0; slot < 4_000; slot++) {
            Direction centre = Direction.normalize(
                    slot % 5 == 0 ? -1 : 1,
                    random.nextGaussian(slot % 5 == 0 ? 0.3 : 0, 0.01),
                    random.nextGaussian(0, 0.01));
            index.put(slot, 0, Ball.encloseDirection(centre), RowKind.TRUCK);
        }
        index.refresh();
        Ball disc = new Ball(-1, 0, 0, 1);
        Box box = index.getPlane().enclose(disc);

        assertThat(index.searchDominators(frontier, 0, box, false)).isEqualTo(4_000);
        assertThat(index.sampleDominators(frontier, 0, box, List.of(disc), false, Integer.MAX_VALUE))
                .isBetween(800, 1_600);
    }

    private void changeTrucks(int slotCount, int changeCount) {
        Plane previousPlane = index.getPlane();
        Set<Integer> changedSlots = new HashSet<>();
        for (int count = 0; count < changeCount; count++) {
            int slot = random.nextInt(slotCount);
            changedSlots.add(slot);
            if (random.nextInt(5) == 0) {
                trucks.remove(slot);
                index.remove(slot);
            } else {
                Truck truck = drawTruck();
                trucks.put(slot, truck);
                index.put(slot, truck.criteria(), truck.cloud(), RowKind.TRUCK);
            }
        }
        index.refresh();
        trucks.forEach((slot, truck) -> {
            if (changedSlots.contains(slot) || !index.getPlane().equals(previousPlane)) {
                index.setInfluence(
                        slot, index.encodeInfluence(slot, index.getPlane().enclose(truck.influence())));
            }
        });
    }

    private int verifySearches(Truck probe) {
        Ball ball = probe.influence();
        Box box = index.getPlane().enclose(ball);
        IntArrayList dominators = new IntArrayList();
        index.searchDominators(frontier, probe.criteria(), index.getPlane().enclose(probe.cloud()), false);
        index.visitDominators(frontier, probe.criteria(), dominators::add);
        index.searchDominators(frontier, probe.criteria(), box, true);
        index.visitDominators(frontier, probe.criteria(), dominators::add);
        IntArrayList discDominators = new IntArrayList();
        index.sampleDominators(
                frontier, probe.criteria(), box, List.of(drawTruck().cloud(), ball), false, Integer.MAX_VALUE);
        index.visitDominators(frontier, probe.criteria(), discDominators::add);
        Set<Integer> discSet = Set.copyOf(discDominators);
        assertThat(dominators.intStream())
                .noneMatch(slot -> isOverlapping(trucks.get(slot).cloud(), ball) && !discSet.contains(slot));
        IntArrayList influenced = new IntArrayList();
        index.collectInfluenced(frontier, probe.criteria(), box, influenced);

        Set<Integer> dominatorSet = Set.of(dominators.toArray(new Integer[0]));
        Set<Integer> influencedSet = Set.of(influenced.toArray(new Integer[0]));
        assertThat(dominatorSet)
                .allMatch(slot -> Criteria.isNoWorse(trucks.get(slot).criteria(), probe.criteria()));
        assertThat(influencedSet).allMatch(trucks::containsKey);
        assertThat(trucks.entrySet())
                .noneMatch(entry -> Criteria.isNoWorse(entry.getValue().criteria(), probe.criteria())
                        && isOverlapping(entry.getValue().cloud(), ball)
                        && !dominatorSet.contains(entry.getKey()))
                .noneMatch(entry ->
                        Criteria.isNoWorse(probe.criteria(), entry.getValue().criteria())
                                && isOverlapping(entry.getValue().influence(), ball)
                                && !influencedSet.contains(entry.getKey()));
        return dominators.size() + influenced.size();
    }

    private static boolean isOverlapping(Ball first, Ball second) {
        return first.computeChord(second) <= first.radius() + second.radius();
    }

    private Truck drawTruck() {
        double angle = round / 12.0;
        Direction centre = Direction.normalize(
                Math.cos(angle) + random.nextGaussian(0, 0.05),
                random.nextGaussian(0, 0.05),
                Math.sin(angle) + random.nextGaussian(0, 0.05));
        Ball cloud = Ball.encloseDirection(centre).withRadius(random.nextInt(500) == 0 ? 3 : random.nextFloat(1e-4f));
        return new Truck(
                Criteria.packCosts(
                        round * valueCount / 10 + random.nextInt(valueCount),
                        random.nextInt(valueCount),
                        random.nextInt(valueCount)),
                cloud,
                cloud.withRadius(cloud.radius() + (float) Math.pow(random.nextDouble(), 8)));
    }
}

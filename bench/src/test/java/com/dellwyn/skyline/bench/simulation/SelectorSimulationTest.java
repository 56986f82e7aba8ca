package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.bench.workload.RandomWindows;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.NearbyTrucks;
import com.dellwyn.skyline.engine.model.TruckSelector;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares the answers for shared and for private selectors with the oracle, through updates, moves, resumptions and elections. */
class SelectorSimulationTest {
    private static final int SEED_COUNT = Integer.getInteger("skyline.seedCount", 150);
    private static final int PARTITION_COUNT = 2;
    private static final int BATCH_COUNT = 12;
    private static final int QUERY_COUNT = 5;
    private static final List<String> TAGS = List.of("hazmat", "team", "twic");
    private static final List<String> CARRIERS = List.of("A", "B 1", "3:é", "=", " -1:A");

    @Test
    void sharedSelectorGivesTheSkylineOfTheMatchingTrucks() {
        assertThat(runSeeds(false)).as("verified members").isGreaterThan(20 * SEED_COUNT);
    }

    @Test
    void privateSelectorsGiveTheSkylinesOfTheirMatchingTrucks() {
        assertThat(runSeeds(true)).as("verified members").isGreaterThan(20 * SEED_COUNT);
    }

    /** Each step moves the median of the trucks, at which a zone with feedback would wait for a retraction of its filters. */
    @Test
    void unprunedZoneKeepsPublishingWhileItsFleetGrowsElsewhere() {
        LinkedZone linked = new LinkedZone(new Tile(0, -0.3, 0.3, -0.2, 0.2), NearbyTrucks.SELECTOR, 1);
        int truckCount = 0;
        for (double lon : new double[] {-110, -84, -110, -84}) {
            for (int endCount = 4 * truckCount + 4; truckCount < endCount; truckCount++) {
                Truck truck = Truck.newBuilder()
                        .setTruckId("T" + truckCount)
                        .addFixes(Fix.newBuilder().setLat(38).setLon(lon))
                        .build();
                linked.commitCopy(0, new SimulatedLogs.Copy(truck.getTruckId(), truck));
            }

            assertThat(linked.advanceCut()).containsExactly(truckCount);
        }
    }

    private static int runSeeds(boolean isPrivate) {
        int memberCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try {
                memberCount += new Run(new SplittableRandom(seed), isPrivate).runBatches();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + " failed", e);
            }
        }
        return memberCount;
    }

    private static final class Run {
        private final SplittableRandom random;
        private final boolean isPrivate;
        private final Scenario scenario;
        private final RandomWindows windows;
        private final Tile tile;
        private final Subscribe sharedFilter;
        private final LinkedZone linked;
        private final Oracle oracle = new Oracle();
        private final @Nullable Truck[] trucks;
        private final List<SimulatedQuery> queries = new ArrayList<>();

        Run(SplittableRandom random, boolean isPrivate) {
            this.random = random;
            this.isPrivate = isPrivate;
            scenario =
                    new Scenario(random, random.nextInt(4) == 0 ? Scenario.Emphasis.OVERLAP : Scenario.Emphasis.NONE);
            windows = new RandomWindows(random, 0.4);
            tile = scenario.drawTile();
            trucks = new Truck[scenario.isSparse() ? 5_000 : random.nextInt(1, 400)];
            sharedFilter = drawFilter();
            String selector = isPrivate
                    ? NearbyTrucks.SELECTOR
                    : (random.nextBoolean() ? TruckSelector.WHOLE_FACE_PREFIX : "")
                            + SimulatedQuery.toSelector(sharedFilter).getText();
            linked = new LinkedZone(tile, selector, PARTITION_COUNT);
        }

        int runBatches() {
            int memberCount = 0;
            for (int batch = 0; batch < BATCH_COUNT; batch++) {
                int changeCount = batch == 0 || random.nextInt(8) == 0
                        ? trucks.length
                        : 1 + random.nextInt(1 + trucks.length / 20);
                for (int count = 0; count < changeCount; count++) {
                    changeTruck(batch == 0 ? count : random.nextInt(trucks.length));
                }
                if (random.nextInt(6) == 0) {
                    linked.replaceLeaders(batch + 2);
                }
                var _ = linked.advanceCut();
                queries.forEach(query -> query.verifyAnswer(oracle));
                SimulatedQuery changed = changeQuery();
                changed.verifyAnswer(oracle);
                memberCount += queries.stream()
                        .mapToInt(query -> query.getProbabilities().size())
                        .sum();
            }
            return memberCount;
        }

        private void changeTruck(int index) {
            String truckId = "T" + index;
            Truck previous = trucks[index];
            Truck truck = previous == null
                    ? drawLabels(scenario.drawTruck(truckId))
                    : switch (random.nextInt(6)) {
                        case 0 -> null;
                        case 1 -> drawLabels(previous);
                        default -> scenario.drawChange(previous);
                    };
            trucks[index] = truck;
            if (truck == null) {
                oracle.removeTruck(truckId);
            } else {
                oracle.putTruck(truck);
            }
            linked.commitCopy(index % PARTITION_COUNT, new SimulatedLogs.Copy(truckId, truck));
        }

        private SimulatedQuery changeQuery() {
            if (queries.size() < QUERY_COUNT) {
                Subscribe request = windows.drawOpening(drawQuery(random.nextInt(3) == 0));
                queries.add(new SimulatedQuery(linked.zone, request, isPrivate));
                return queries.getLast();
            }
            SimulatedQuery query = queries.get(random.nextInt(QUERY_COUNT));
            if (random.nextInt(3) == 0) {
                query.resume(random.nextBoolean(), resumed -> linked.zone.resumeQueries(List.of(resumed)));
            } else {
                Subscribe.Builder moved = drawQuery(query.getRequest().getIncludeDetails()).toBuilder();
                if (random.nextBoolean()) {
                    moved.setPickup(query.getRequest().getPickup());
                }
                query.move(windows.drawMove(query.getRequest(), moved.build()));
            }
            return query;
        }

        private Subscribe drawQuery(boolean includesDetails) {
            Subscribe.Builder query = scenario.drawQuery(tile, "", includesDetails).toBuilder()
                    .mergeFrom(isPrivate ? drawFilter() : sharedFilter);
            if (isPrivate
                    && !(query.hasMaxDistanceMiles() && query.getMaxDistanceMiles() <= NearbyTrucks.MAX_RADIUS_MILES)) {
                query.setMaxDistanceMiles(NearbyTrucks.MAX_RADIUS_MILES);
            }
            return query.build();
        }

        private Subscribe drawFilter() {
            Subscribe.Builder filter = Subscribe.newBuilder()
                    .setEquipment(random.nextInt(4) == 0 ? "reefer" : "")
                    .setRequireTags(drawNames(TAGS, 0.2))
                    .setExcludeCarriers(drawNames(CARRIERS, 0.2));
            return (random.nextInt(4) == 0 ? filter.setOnlyCarriers(drawNames(CARRIERS, 0.4)) : filter).build();
        }

        private Truck drawLabels(Truck truck) {
            return truck.toBuilder()
                    .setCarrierId(random.nextInt(6) == 0 ? "" : CARRIERS.get(random.nextInt(CARRIERS.size())))
                    .setTags(drawNames(TAGS, 0.6))
                    .build();
        }

        private NameList drawNames(List<String> names, double share) {
            return NameList.newBuilder()
                    .addAllNames(names.stream()
                            .filter(_ -> random.nextDouble() < share)
                            .toList())
                    .build();
        }
    }
}

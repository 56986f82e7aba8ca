package com.dellwyn.skyline.bench.workload;

import static com.dellwyn.skyline.bench.workload.WorkloadSamples.computeShare;
import static com.dellwyn.skyline.bench.workload.WorkloadSamples.createFleet;
import static com.dellwyn.skyline.bench.workload.WorkloadSamples.createGeography;
import static com.dellwyn.skyline.bench.workload.WorkloadSamples.createUpdates;
import static com.dellwyn.skyline.bench.workload.WorkloadSamples.loadFleet;
import static com.dellwyn.skyline.bench.workload.WorkloadSamples.measureWidthMeters;
import static com.dellwyn.skyline.bench.workload.WorkloadSamples.toPosition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.bench.oracle.Oracle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
    private static final Workload SMALL = new Workload(WorkloadKind.ANTICORRELATED, 0.005, 1);

    @Test
    void seedDeterminesTheLoad() {
        Workload otherSeed = new Workload(SMALL.kind(), SMALL.scale(), 2);
        assertThat(createUpdates(new FleetGenerator(SMALL), 2))
                .isEqualTo(createUpdates(new FleetGenerator(SMALL), 2))
                .isNotEqualTo(createUpdates(new FleetGenerator(otherSeed), 2));
        assertThat(new QueryGenerator(SMALL).getQueries())
                .isEqualTo(new QueryGenerator(SMALL).getQueries())
                .isNotEqualTo(new QueryGenerator(otherSeed).getQueries());
    }

    @Test
    void updatesAreValidAndHaveTheSpecifiedMixAndRate() {
        FleetGenerator generator = new FleetGenerator(SMALL);
        Oracle oracle = loadFleet(generator);
        List<Update> updates = createUpdates(generator, 300);
        assertThat(updates).allMatch(oracle::applyUpdate);
        assertThat(updates.size()).isCloseTo(90_000, within(1_500));
        double positionCount = updates.stream()
                .filter(update -> update.getFixesCount() > 0 && !update.hasRating())
                .count();
        double priceCount = updates.stream()
                .filter(update -> update.hasPricePerMile() && !update.hasRating())
                .count();
        assertThat(positionCount / updates.size()).isCloseTo(0.8, within(0.01));
        assertThat(priceCount / updates.size()).isCloseTo(0.19, within(0.01));
        assertThat(updates).anyMatch(Update::getRemove);
        assertThat(oracle.getTruckCount()).isBetween(9_995, 10_000);
    }

    @Test
    void answerSizesAreStationary() {
        FleetGenerator generator = new FleetGenerator(SMALL);
        Oracle oracle = loadFleet(generator);
        double initialSize = computeMeanAnswerSize(oracle, SMALL);
        while (generator.getNextUpdateSeconds() < 1_000) {
            oracle.applyUpdate(generator.createNextUpdate());
        }
        assertThat(computeMeanAnswerSize(oracle, SMALL) / initialSize).isBetween(0.9, 1.1);

        Workload independent = new Workload(WorkloadKind.INDEPENDENT, SMALL.scale(), SMALL.seed());
        assertThat(computeMeanAnswerSize(loadFleet(new FleetGenerator(independent)), independent))
                .isLessThan(initialSize / 4);
    }

    @Test
    void dominantTrucksHideMembersAndAreRemovedOnSchedule() {
        Workload workload = new Workload(WorkloadKind.RESURFACE, 0.005, 3);
        FleetGenerator generator = new FleetGenerator(workload);
        Oracle oracle = loadFleet(generator);
        double sizeWithDominantTrucks = computeMeanAnswerSize(oracle, workload);
        List<Integer> presentCounts = new ArrayList<>();
        int presentCount = 5;
        for (int seconds = 6; seconds < 35; seconds += 5) {
            for (Update update : createUpdates(generator, seconds)) {
                oracle.applyUpdate(update);
                if (Integer.parseInt(update.getTruckId().substring(1)) >= 10_000) {
                    presentCount += update.getRemove() ? -1 : 1;
                }
            }
            presentCounts.add(presentCount);
            if (presentCount == 0) {
                assertThat(computeMeanAnswerSize(oracle, workload)).isGreaterThan(1.2 * sizeWithDominantTrucks);
            }
        }
        assertThat(presentCounts).containsExactly(4, 5, 4, 5, 0, 5);
    }

    @Test
    void hotspotTrucksAndPickupsStayAtThePort() {
        Workload workload = new Workload(WorkloadKind.HOTSPOT, 0.004, 4);
        Position port = createGeography(workload).getPort();
        FleetGenerator generator = new FleetGenerator(workload);
        Map<String, Fix> firstFixes = new HashMap<>();
        Stream.concat(createFleet(generator).stream(), createUpdates(generator, 300).stream())
                .filter(update -> update.getFixesCount() > 0)
                .forEach(update -> firstFixes.put(update.getTruckId(), update.getFixes(0)));
        assertThat(IntStream.range(8_000, 8_200).mapToObj(index -> firstFixes.get("T" + index)))
                .allMatch(fix -> port.getMetersTo(new Position(fix.getLat(), fix.getLon())) < 2_160);

        QueryGenerator queries = new QueryGenerator(workload);
        List<Pickup> pickups = Stream.generate(queries::createNextMove)
                .limit(3_000)
                .filter(move -> move.queryIndex() % 30 == 0)
                .map(move -> move.move().getPickup())
                .toList();
        assertThat(pickups)
                .isNotEmpty()
                .allMatch(pickup -> port.getMetersTo(new Position(pickup.getLat(), pickup.getLon())) < 2_001);
    }

    @Test
    void variantsChangeTheUpdates() {
        assertThat(createFleet(new FleetGenerator(SMALL.withVariants(Variant.COARSE, Variant.WIDE_CLOUDS))))
                .allMatch(truck -> truck.getRating() * 2 % 1 == 0 && truck.getFixesCount() == 32);
        List<Update> fleetWithYard = createFleet(new FleetGenerator(SMALL.withVariants(Variant.YARD)));
        assertThat(fleetWithYard.stream().skip(10_000).map(Update::getFixesList))
                .hasSize(25)
                .containsOnly(fleetWithYard.getLast().getFixesList());
        assertThat(createUpdates(new FleetGenerator(SMALL.withVariants(Variant.BURST)), 30)
                        .size())
                .isCloseTo(300 * (30 + 4 * 5), within(600));
        assertThat(createUpdates(new FleetGenerator(SMALL.withVariants(Variant.LONG_BURST)), 40)
                        .size())
                .isCloseTo(300 * (40 + 15), within(600));
        assertThat(createUpdates(new FleetGenerator(SMALL.withVariants(Variant.REPRICING)), 40)
                        .size())
                .isCloseTo(300 * 40 + 10_000, within(600));
    }

    @Test
    void variantsChangeTheQueries() {
        List<Subscribe> queries = new QueryGenerator(
                        SMALL.withVariants(Variant.DOCK, Variant.THRESHOLD_MIN, Variant.THRESHOLD_MAX, Variant.LIMITS))
                .getQueries();
        assertThat(queries.stream().map(Subscribe::getPickup).distinct()).hasSize(1);
        assertThat(queries.stream().map(Subscribe::getThreshold)).containsOnly(1e-6, 1.0);
        assertThat(queries).anyMatch(Subscribe::hasEquipment).anyMatch(Subscribe::hasMaxDistanceMiles);
    }

    @Test
    void overlapKeepsItsPortAtEveryScale() {
        Workload workload = new Workload(WorkloadKind.OVERLAP, 0.001, 5, Set.of(), 3_000, 100, 0, 1);
        Position port = createGeography(workload).getPort();
        List<Update> portTrucks =
                createFleet(new FleetGenerator(workload)).stream().skip(2_000).toList();
        assertThat(portTrucks)
                .hasSize(3_000)
                .allMatch(truck -> truck.getFixesCount() >= 8 && truck.getFixesCount() <= 32)
                .allMatch(truck -> measureWidthMeters(truck) > 300 && measureWidthMeters(truck) < 5_010)
                .allMatch(truck -> port.getMetersTo(toPosition(truck.getFixes(0))) < 4_510);
        assertThat(new QueryGenerator(workload).getQueries())
                .hasSize(100)
                .allMatch(query -> port.getMetersTo(new Position(
                                query.getPickup().getLat(), query.getPickup().getLon()))
                        < 2_001);
        assertThat(workload.getUpdatesPerSecond() / 5_000).isCloseTo(0.03, within(0.001));
    }

    @Test
    void metroHasADenseCoreHeavyTailsAndSharedDocks() {
        Workload workload = new Workload(WorkloadKind.METRO, 0.01, 6);
        FleetGenerator generator = new FleetGenerator(workload);
        List<Update> fleet = createFleet(generator);
        Position center = createGeography(workload).getMetroCenter(0);
        assertThat(computeShare(fleet, truck -> center.getMetersTo(toPosition(truck.getFixes(0))) < 60_000))
                .isBetween(0.16, 0.2);
        assertThat(computeShare(fleet, truck -> measureWidthMeters(truck) < 10)).isBetween(0.01, 0.1);
        assertThat(computeShare(fleet, truck -> measureWidthMeters(truck) > 1_000))
                .isBetween(0.005, 0.05);
        assertThat(computeShare(fleet, truck -> truck.getRating() == 5)).isBetween(0.1, 0.2);
        assertThat(computeShare(fleet, truck -> truck.getHoursLeft() == 14)).isBetween(0.1, 0.2);
        assertThat(createUpdates(generator, 2))
                .allMatch(update -> update.getFixesCount() == 0 || update.hasHoursLeft());
        assertThat(new QueryGenerator(new Workload(WorkloadKind.METRO, 1, 6))
                        .getQueries().stream()
                                .map(Subscribe::getPickup)
                                .distinct()
                                .count())
                .isBetween(16_000L, 18_000L);
    }

    @Test
    void depotParksAThirdOfTheFleetOnSharedFixes() {
        FleetGenerator generator = new FleetGenerator(new Workload(WorkloadKind.DEPOT, 0.006, 7));
        List<Update> fleet = createFleet(generator);
        List<Update> parked = fleet.subList(8_000, 12_000);
        assertThat(parked.stream()
                        .map(truck -> toPosition(truck.getFixes(0)))
                        .distinct()
                        .count())
                .isBetween(36L, 144L);
        assertThat(parked.stream().map(Update::getPricePerMile).distinct()).hasSize(3);
        assertThat(computeShare(fleet, truck -> measureWidthMeters(truck) > 400_000))
                .isBetween(0.007, 0.013);
        assertThat(createFleet(generator).subList(8_000, 12_000)).isEqualTo(parked);
    }

    @Test
    void identicalTrucksStayIdenticalAndFarFixesHaveTheirShare() {
        FleetGenerator generator = new FleetGenerator(SMALL.withVariants(Variant.IDENTICAL, Variant.MANY_FAR_FIXES));
        createUpdates(generator, 30);
        List<Update> fleet = createFleet(generator);
        assertThat(fleet).hasSize(30_000);
        assertThat(fleet.stream()
                        .skip(10_000)
                        .map(truck -> truck.toBuilder().clearTruckId().build())
                        .distinct())
                .singleElement()
                .matches(truck -> truck.getFixesCount() == 1);
        assertThat(computeShare(fleet.subList(0, 10_000), truck -> measureWidthMeters(truck) > 3_000_000))
                .isBetween(0.09, 0.11);
    }

    @Test
    void eachChurningTruckChangesEveryTwoSeconds() {
        List<Update> updates =
                createUpdates(new FleetGenerator(SMALL.withVariants(Variant.DOMINANT_CHURN)), 11).stream()
                        .filter(update -> Integer.parseInt(update.getTruckId().substring(1)) >= 10_000)
                        .toList();
        assertThat(updates)
                .hasSize(8 * 5)
                .anyMatch(Update::getRemove)
                .anyMatch(update -> update.getFixesCount() > 0)
                .anyMatch(update -> update.hasPricePerMile() && update.getFixesCount() == 0);
    }

    @Test
    void randomWorkloadsAreValidAndDeterminedByTheirSeed() {
        for (int seed = 0; seed < 100; seed++) {
            Workload workload = new Workload(WorkloadKind.RANDOM, 0.0002, seed);
            FleetGenerator generator = new FleetGenerator(workload);
            List<Update> fleet = createFleet(generator);
            assertThat(fleet).as("seed %d", seed).isEqualTo(createFleet(new FleetGenerator(workload)));
            assertThat(Stream.concat(fleet.stream(), createUpdates(generator, 20).stream())
                            .flatMap(update -> update.getFixesList().stream()))
                    .as("seed %d", seed)
                    .allMatch(fix -> Math.abs(fix.getLat()) <= 90 && Math.abs(fix.getLon()) <= 180);
            assertThat(fleet).as("seed %d", seed).allMatch(truck -> truck.getFixesCount() <= 32);
            assertThat(new QueryGenerator(workload).getQueries())
                    .as("seed %d", seed)
                    .allMatch(query -> query.getThreshold() >= 1e-6 && query.getThreshold() <= 1);
        }
    }

    @Test
    void realtimeHasItsOwnFullLoad() {
        Workload workload = new Workload(WorkloadKind.REALTIME, 1, 1);
        assertThat(workload.getBaseTruckCount()).isEqualTo(5_000_000);
        assertThat(workload.getUpdatesPerSecond()).isEqualTo(1_000_000);
        assertThat(workload.getQueryCount()).isEqualTo(150_000);
    }

    @Test
    void eachRealtimeTruckOfAShardReportsEveryFiveSeconds() {
        FleetGenerator generator =
                new FleetGenerator(new Workload(WorkloadKind.REALTIME, 0.004, 8, Set.of(), 0, 0, 1, 2));
        Map<String, Double> reportSeconds = new HashMap<>();
        Map<String, Position> positions = new HashMap<>();
        List<Update> updates = new ArrayList<>();
        while (generator.getNextUpdateSeconds() < 16) {
            double seconds = generator.getNextUpdateSeconds();
            Update update = generator.createNextUpdate();
            updates.add(update);
            Position position = toPosition(update.getFixes(0));
            Position previous = positions.put(update.getTruckId(), position);
            if (previous != null) {
                assertThat(seconds - reportSeconds.get(update.getTruckId())).isCloseTo(5, within(0.25));
                // Each fix is up to 150 m from the truck.
                assertThat(previous.getMetersTo(position)).isLessThan(150 + 2 * 150);
            }
            reportSeconds.put(update.getTruckId(), seconds);
        }
        assertThat(positions).hasSize(10_000);
        assertThat(computeShare(updates, Update::hasPricePerMile)).isCloseTo(0.05, within(0.005));
    }

    @Test
    void shardsDivideTheFleet() {
        List<String> truckIds = IntStream.range(0, 4)
                .mapToObj(index -> new Workload(SMALL.kind(), SMALL.scale(), 1, Set.of(), 0, 0, index, 4))
                .flatMap(shard -> createFleet(new FleetGenerator(shard)).stream())
                .map(Update::getTruckId)
                .toList();
        assertThat(truckIds).hasSize(10_000).doesNotHaveDuplicates();
    }

    private static double computeMeanAnswerSize(Oracle oracle, Workload workload) {
        return new QueryGenerator(workload)
                .getQueries().stream()
                        .limit(30)
                        .mapToInt(query ->
                                oracle.computeAnswer(query).getMembers().size())
                        .average()
                        .orElseThrow();
    }
}

package com.dellwyn.skyline.bench.workload;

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
        Position port = new Geography(workload.seed(), workload.createProfile()).getPort();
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
    void shardsDivideTheFleet() {
        List<String> truckIds = IntStream.range(0, 4)
                .mapToObj(index -> new Workload(SMALL.kind(), SMALL.scale(), 1, Set.of(), 0, 0, index, 4))
                .flatMap(shard -> createFleet(new FleetGenerator(shard)).stream())
                .map(Update::getTruckId)
                .toList();
        assertThat(truckIds).hasSize(10_000).doesNotHaveDuplicates();
    }

    private static List<Update> createFleet(FleetGenerator generator) {
        return IntStream.range(0, generator.getTruckCount())
                .mapToObj(generator::createFullUpdate)
                .toList();
    }

    private static Oracle loadFleet(FleetGenerator generator) {
        Oracle oracle = new Oracle();
        createFleet(generator).forEach(oracle::applyUpdate);
        return oracle;
    }

    private static List<Update> createUpdates(FleetGenerator generator, double endSeconds) {
        List<Update> updates = new ArrayList<>();
        while (generator.getNextUpdateSeconds() < endSeconds) {
            updates.add(generator.createNextUpdate());
        }
        return updates;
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

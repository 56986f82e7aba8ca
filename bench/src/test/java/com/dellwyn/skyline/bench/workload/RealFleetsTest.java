package com.dellwyn.skyline.bench.workload;

import static com.dellwyn.skyline.bench.workload.WorkloadSamples.computeShare;
import static com.dellwyn.skyline.bench.workload.WorkloadSamples.createFleet;
import static com.dellwyn.skyline.bench.workload.WorkloadSamples.createGeography;
import static com.dellwyn.skyline.bench.workload.WorkloadSamples.createUpdates;
import static com.dellwyn.skyline.bench.workload.WorkloadSamples.measureWidthMeters;
import static com.dellwyn.skyline.bench.workload.WorkloadSamples.toPosition;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The traits of highway, world, and the variants that model the events of real fleets. */
final class RealFleetsTest {
    private static final Workload SMALL = new Workload(WorkloadKind.ANTICORRELATED, 0.01, 1);

    @Test
    void highwayTrucksCoverLessAreaAndHaveLinesAsClouds() {
        Workload workload = new Workload(WorkloadKind.HIGHWAY, 0.01, 2).withVariants(Variant.FULL_DENSITY);
        List<Update> roadTrucks = createFleet(new FleetGenerator(workload));
        List<Update> scatteredTrucks = createFleet(new FleetGenerator(SMALL.withVariants(Variant.FULL_DENSITY)));

        assertThat(countByCell(roadTrucks).size())
                .isLessThan(countByCell(scatteredTrucks).size() / 4);
        assertThat(computeShare(roadTrucks, truck -> measureWidthMeters(truck) > 310 && isLine(truck)))
                .isCloseTo(0.8 * 1_690 / 1_800, within(0.05));
    }

    @Test
    void aQuarterOfTheHighwayPickupsFollowATruckOfTheirShard() {
        Workload workload = new Workload(WorkloadKind.HIGHWAY, 0.02, 3, Set.of(), 0, 0, 1, 2);
        Profile profile = workload.createProfile();
        Fleet fleet = new Fleet(workload, profile, FleetLayout.create(workload, profile), workload.createRandom(0));
        QueryGenerator queries = new QueryGenerator(workload);
        List<Double> distances = new ArrayList<>();
        for (int count = 1; count <= 2_000; count++) {
            QueryGenerator.IndexedMove move = queries.createNextMove();
            Update.Builder truck = fleet.moveTruck(move.queryIndex(), count / workload.getMovesPerSecond());
            distances.add(toPosition(move.move().getPickup()).getMetersTo(toPosition(truck.getFixes(0))));
        }

        assertThat(computeShare(distances, meters -> meters <= 150)).isCloseTo(0.25, within(0.04));
    }

    @Test
    void highwayTrucksDriveAtHighwaySpeedOrAreParked() {
        RoadNetwork roads =
                createGeography(new Workload(WorkloadKind.HIGHWAY, 0.01, 4)).getRoads();
        List<Double> meters = IntStream.range(0, 2_000)
                .mapToObj(roads::getRoute)
                .map(route -> route.getPosition(100, 0).getMetersTo(route.getPosition(110, 0)))
                .toList();

        assertThat(computeShare(meters, value -> value == 0)).isCloseTo(0.2, within(0.03));
        assertThat(computeShare(meters, value -> value > 200 && value < 350)).isCloseTo(0.8, within(0.04));
    }

    @Test
    void worldHasEveryCubeFaceCheapCountriesAndSharedGates() {
        Workload workload = new Workload(WorkloadKind.WORLD, 0.01, 5);
        List<Update> fleet = createFleet(new FleetGenerator(workload));

        assertThat(fleet.stream()
                        .map(truck -> FacePoint.fromE7(
                                        (int) (1e7 * truck.getFixes(0).getLat()),
                                        (int) (1e7 * truck.getFixes(0).getLon()))
                                .face())
                        .distinct())
                .hasSize(FacePoint.FACE_COUNT);
        assertThat(fleet)
                .filteredOn(truck -> isWithin(truck, new Position(21, 78), 800_000))
                .hasSizeGreaterThan(1_000)
                .allMatch(truck -> truck.getPricePerMile() <= 1.2);
        assertThat(fleet)
                .filteredOn(truck -> isWithin(truck, new Position(38, -93), 800_000))
                .hasSizeGreaterThan(500)
                .allMatch(truck -> truck.getPricePerMile() >= 1.5);
        assertThat(countByPickup(new Workload(WorkloadKind.WORLD, 1, 5)).values())
                .filteredOn(count -> count > 2_000)
                .hasSize(2);
    }

    @Test
    void longitudesWrapAtTheAntimeridian() {
        assertThat(new Position(0, 179.9).moveByOffset(0, 22_239).getRoundedLon())
                .isCloseTo(-179.9, within(1e-6));
    }

    @Test
    void surgeMovesItsReportsAndPickupsEveryTwentySeconds() {
        Workload workload = SMALL.withVariants(Variant.SURGE);
        Geography geography = createGeography(workload);
        FleetGenerator generator = new FleetGenerator(workload);
        QueryGenerator queries = new QueryGenerator(workload);
        List<Pickup> pickups = new ArrayList<>(
                queries.getQueries().stream().map(Subscribe::getPickup).toList());
        int moveCount = 0;
        for (int rank = 0; rank < 3; rank++) {
            Position center = geography.getMetroCenter(rank);
            List<Update> updates = createUpdates(generator, 20 * (rank + 1));
            for (; moveCount < (20 * rank + 19) * workload.getMovesPerSecond(); moveCount++) {
                QueryGenerator.IndexedMove move = queries.createNextMove();
                pickups.set(move.queryIndex(), move.move().getPickup());
            }

            List<Update> wideReports = updates.stream()
                    .filter(update -> update.getFixesCount() > 0 && measureWidthMeters(update) > 300)
                    .toList();
            assertThat(wideReports).allMatch(update -> isWithin(update, center, 16_600));
            assertThat((double) wideReports.size() / updates.size()).isBetween(0.18, 0.28);
            assertThat(computeShare(pickups, pickup -> center.getMetersTo(toPosition(pickup)) < 15_001))
                    .isBetween(0.14, 0.2);
        }
    }

    @Test
    void providerIsSilentAndThenReplaysRepeatedAndLateReports() {
        long startEpochMs = 1_800_000_000_000L;
        FleetGenerator generator = new FleetGenerator(SMALL.withVariants(Variant.REPLAY));
        int[] reportCounts = new int[90];
        Map<String, Long> newestTimesMs = new HashMap<>();
        int repeatedCount = 0;
        int lateCount = 0;
        double previousSeconds = 0;
        while (generator.getNextUpdateSeconds() < reportCounts.length) {
            double seconds = generator.getNextUpdateSeconds();
            assertThat(seconds).isGreaterThanOrEqualTo(previousSeconds);
            previousSeconds = seconds;
            Delivery delivery = generator.createNextDelivery(workloadMs -> startEpochMs + workloadMs);
            Update update = delivery.update();
            if (update.hasObservedAtMs()) {
                reportCounts[(int) seconds]++;
                long newestTimeMs = newestTimesMs.getOrDefault(update.getTruckId(), 0L);
                newestTimesMs.merge(update.getTruckId(), update.getObservedAtMs(), Math::max);
                assertThat(update.getObservedAtMs() - startEpochMs).isBetween(0L, (long) (1e3 * seconds));
                assertThat(delivery.isObsolete()).isEqualTo(update.getObservedAtMs() <= newestTimeMs);
                repeatedCount += update.getObservedAtMs() == newestTimeMs ? 1 : 0;
                lateCount += update.getObservedAtMs() < newestTimeMs ? 1 : 0;
            }
        }

        // A quarter of 480 position reports per second are the provider's.
        for (int start : new int[] {0, 60}) {
            assertThat(IntStream.range(start + 5, start + 20).map(second -> reportCounts[second]))
                    .containsOnly(0);
            assertThat(IntStream.range(start + 20, start + 23)
                            .map(second -> reportCounts[second])
                            .sum())
                    .isCloseTo(120 * 23, within(200));
        }
        assertThat(repeatedCount).isGreaterThan(800);
        assertThat(lateCount).isGreaterThan(100);
    }

    @Test
    void carrierRepricesAllItsParkedTrucksAtOnceAndPickupsShareTheGates() {
        Workload workload = SMALL.withVariants(Variant.CARRIER_REPRICING);
        FleetGenerator generator = new FleetGenerator(workload);
        List<Update> parked = createFleet(generator).subList(17_000, 20_000);
        double listPrice = parked.getFirst().getPricePerMile();
        assertThat(parked.stream().map(Update::getPricePerMile).distinct()).hasSize(6);

        createUpdates(generator, 10);
        assertThat(createFleet(generator).subList(17_000, 20_000)).isEqualTo(parked);
        createUpdates(generator, 10.5);
        assertThat(createFleet(generator).subList(17_000, 20_000))
                .filteredOn(truck -> !parked.contains(truck))
                .hasSize(500)
                .allMatch(truck -> Math.abs(listPrice - 0.25 - truck.getPricePerMile()) < 0.002);
        createUpdates(generator, 20.5);
        assertThat(createFleet(generator).subList(17_000, 20_000)).isEqualTo(parked);
        assertThat(countByPickup(new Workload(SMALL.kind(), 1, 1).withVariants(Variant.CARRIER_REPRICING))
                        .values())
                .filteredOn(count -> count > 1)
                .hasSize(12);
    }

    @Test
    void fortyPercentOfThePickupsAreBesideDominantTrucks() {
        Workload workload = SMALL.withVariants(Variant.DOMINANT_PICKUPS);
        List<Update> dominants =
                createFleet(new FleetGenerator(workload)).stream().skip(20_000).toList();

        assertThat(dominants).hasSize(5);
        assertThat(computeShare(
                        new QueryGenerator(workload).getQueries(),
                        query -> dominants.stream()
                                .anyMatch(truck -> isWithin(truck, toPosition(query.getPickup()), 2_200))))
                .isCloseTo(0.4, within(0.02));
    }

    @Test
    void fullDensityKeepsTheDensityAtTheCentreOfTheLargestMetroArea() {
        Workload large = new Workload(WorkloadKind.METRO, 0.1, 6);
        Workload small = new Workload(WorkloadKind.METRO, 0.01, 6).withVariants(Variant.FULL_DENSITY);

        assertThat(countCentralTrucks(small) / (countCentralTrucks(large) / large.scale()))
                .isBetween(0.7, 1.5);
    }

    @Test
    void randomProfilesHaveEachTrait() {
        List<Profile> profiles = IntStream.range(0, 100)
                .mapToObj(seed -> new Workload(WorkloadKind.RANDOM, 0.02, seed).createProfile())
                .toList();

        assertThat(profiles)
                .anyMatch(profile -> profile.roads().followerShare() > 0)
                .anyMatch(profile -> profile.terrain().countries().size() > 1)
                .anyMatch(profile ->
                        profile.port().gateCount() > 0 && profile.port().pickupInterval() > 0)
                .anyMatch(profile -> profile.surge().updateShare() > 0)
                .anyMatch(profile -> profile.updates().providerInterval() > 0)
                .anyMatch(profile -> profile.depots().carrierCount() > 0)
                .anyMatch(profile -> profile.dominants().pickupShare() > 0)
                .allMatch(profile -> profile.terrain().landFactor() == Math.sqrt(0.02));
    }

    private static double countCentralTrucks(Workload workload) {
        Position center = createGeography(workload).getMetroCenter(0);
        return (double) createFleet(new FleetGenerator(workload)).stream()
                .filter(truck -> isWithin(truck, center, 2_000))
                .count();
    }

    private static boolean isWithin(Update truck, Position center, double meters) {
        return center.getMetersTo(toPosition(truck.getFixes(0))) < meters;
    }

    /** Returns whether the path through the fixes is hardly longer than the distance between its ends. */
    private static boolean isLine(Update truck) {
        double pathMeters = IntStream.range(1, truck.getFixesCount())
                .mapToDouble(
                        index -> toPosition(truck.getFixes(index - 1)).getMetersTo(toPosition(truck.getFixes(index))))
                .sum();
        return pathMeters < 1.1 * measureWidthMeters(truck);
    }

    /** A cell has 0.01 degrees on each side. */
    private static Map<Position, Long> countByCell(List<Update> trucks) {
        return trucks.stream()
                .map(truck -> new Position(
                        Math.floor(100 * truck.getFixes(0).getLat()),
                        Math.floor(100 * truck.getFixes(0).getLon())))
                .collect(groupingBy(Function.identity(), counting()));
    }

    private static Map<Pickup, Long> countByPickup(Workload workload) {
        return new QueryGenerator(workload).getQueries().stream().collect(groupingBy(Subscribe::getPickup, counting()));
    }
}

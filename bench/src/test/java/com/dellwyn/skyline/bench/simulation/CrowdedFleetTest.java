package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.zone.ZoneEvaluator;
import com.dellwyn.skyline.server.model.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Fleets that are too large or too particular for the simulations. Each would need gigabytes if lists were complete. */
class CrowdedFleetTest {
    private static final int TRUCK_COUNT = 20_000;
    private static final double LAT = 39;
    private static final double LON = -96;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ZoneEvaluator evaluator = new ZoneEvaluator(new Tile(0, -0.02, 0.02, -0.02, 0.02), Parallelism.NONE);
    private final Oracle oracle = new Oracle();
    private final List<SimulatedQuery> queries = new ArrayList<>();

    @Test
    void equalTrucksCauseNoEvents() {
        IntStream.range(0, TRUCK_COUNT)
                .forEach(slot -> putTruck(
                        slot,
                        2,
                        createFix(LAT, LON).toBuilder().setWeight(1 + slot).build()));
        verifyBatch();
        openQuery(LAT + 0.1, LON, 0.5);
        assertThat(queries.getFirst().getProbabilities()).hasSize(TRUCK_COUNT);

        removeTruck(0);
        putTruck(TRUCK_COUNT, 2, createFix(LAT, LON));
        verifyBatch();

        assertThat(evaluator.countEvents()).isZero();
    }

    /** Without the result of one search for all, each member would read every other truck. */
    @Test
    void trucksThatTieOnTheirNearestFixAreAllMembers() {
        IntStream.range(0, 2_000)
                .forEach(slot -> putTruck(slot, 2, createFix(LAT, LON), drawFix(LAT - 0.002, LON, 0.001)));
        verifyBatch();
        openQuery(LAT + 0.1, LON, 0.4);
        assertThat(queries.getFirst().getProbabilities()).hasSize(2_000);

        putTruck(0, 2, createFix(LAT + 1e-6, LON), createFix(LAT - 0.002, LON));
        verifyBatch();

        assertThat(queries.getFirst().getProbabilities()).containsOnlyKeys("T0");
    }

    @Test
    void aChangeInAYardReachesFewCertificates() {
        IntStream.range(0, TRUCK_COUNT).forEach(this::parkTruck);
        verifyBatch();
        openQuery(LAT, LON, 0.05);
        openQuery(LAT + 0.5, LON, 0.01);

        random.ints(200, 0, TRUCK_COUNT).forEach(this::parkTruck);
        verifyBatch();

        assertThat(evaluator.countEvents()).isBetween(1L, 200L * 64);
    }

    @Test
    void aDistantFixReachesFewCertificates() {
        IntStream.range(0, TRUCK_COUNT).forEach(slot -> scatterTruck(slot, slot % 10 == 0));
        verifyBatch();
        openQuery(LAT, LON, 0.3);

        IntStream.range(0, 200).forEach(rank -> scatterTruck(10 * rank, true));
        verifyBatch();

        assertThat(evaluator.countEvents()).isBetween(1L, 200L * 64);
    }

    /** The sectors across a road reach to the other road, and each cloud overlaps dozens. */
    @Test
    void trucksOnRoadsKeepExactAnswersAsTheyDrive() {
        int truckCount = 1_500;
        double[] offsets = random.doubles(truckCount, -0.2, 0.2).toArray();
        List<Truck.Builder> trucks =
                IntStream.range(0, truckCount).mapToObj(this::drawCriteria).toList();
        IntStream.range(0, truckCount).forEach(slot -> putOnRoad(slot, trucks.get(slot), offsets[slot]));
        verifyBatch();
        for (int index = 0; index < 12; index++) {
            double latOffset = index % 3 == 0 ? 0 : random.nextDouble(-0.3, 0.8);
            openQuery(LAT + latOffset, LON + random.nextDouble(-0.2, 0.2), index % 2 == 0 ? 0.01 : 0.3);
        }

        int batchCount = 15;
        int batchSize = 100;
        for (int batch = 0; batch < batchCount; batch++) {
            random.ints(batchSize, 0, truckCount).forEach(slot -> {
                offsets[slot] += random.nextDouble(-0.01, 0.01);
                putOnRoad(slot, trucks.get(slot), offsets[slot]);
            });
            verifyBatch();
        }

        assertThat(evaluator.countEvents()).isBetween(1L, 24L * batchCount * batchSize);
    }

    /** With a complete list for each truck, the first updates would cause 72 events each. */
    @Test
    void aZoneThatLoadsWithoutQueriesListsOnlyWitnessesForWeakTrucks() {
        IntStream.range(0, TRUCK_COUNT).forEach(this::putInCity);
        verifyBatch();
        for (int index = 0; index < 6; index++) {
            Fix pickup = drawFix(LAT, LON, 0.1);
            openQuery(pickup.getLat(), pickup.getLon(), index % 2 == 0 ? 1e-6 : 0.3);
        }

        int batchSize = 100;
        random.ints(batchSize, 0, TRUCK_COUNT).forEach(this::putInCity);
        verifyBatch();

        assertThat(evaluator.countEvents()).isBetween(1L, 24L * batchSize);
    }

    /** Each arrival is a new rival of each earlier truck. */
    @Test
    void anArrivalOfManyStrongTrucksIsNotAppliedAsEvents() {
        for (int slot = 0; slot < 3_000; slot++) {
            putTruck(
                    slot,
                    createTruck(slot).setPricePerMile(2 + slot / 1_000.0).setHoursLeft(slot / 100.0),
                    createFix(LAT, LON));
        }
        verifyBatch();
        openQuery(LAT, LON + 0.1, 0.5);

        for (int slot = 3_000; slot < 3_500; slot++) {
            putTruck(
                    slot,
                    createTruck(slot).setPricePerMile(1).setHoursLeft(50),
                    createFix(LAT + slot * 1e-6, LON + 0.5));
        }
        verifyBatch();

        assertThat(evaluator.countEvents()).isZero();
    }

    /** Truck 1 is closed, and listed only as the witness of truck 3, until its price falls below that of truck 0. */
    @Test
    void aRivalThatItsPriceOpensIsListed() {
        IntStream.range(10, 100).forEach(slot -> putTruck(slot, 9 + slot, createFix(LAT, LON - 50)));
        putTruck(1, 3, createFix(LAT, LON - 20));
        putTruck(3, 3.5, createFix(LAT, LON - 40));
        verifyBatch();
        putTruck(0, 2, createFix(LAT, LON - 3.1));
        putTruck(2, 4, createFix(LAT, LON - 3), createFix(LAT, LON - 3.4));
        verifyBatch();
        putTruck(1, 3, createFix(LAT, LON - 3.2));
        verifyBatch();
        openQuery(LAT, LON, 0.1);

        putTruck(1, 1, createFix(LAT, LON - 3.2));
        verifyBatch();
        removeTruck(0);
        verifyBatch();

        assertThat(queries.getFirst().getProbabilities()).containsEntry("T2", 0.5);
    }

    /** Seen from its truck, such a witness has no direction, so its curve is nearly its own bound. */
    @Test
    void theLossOfAWitnessAtTheAntipodeIsDetected() {
        IntStream.range(10, 100).forEach(slot -> putTruck(slot, 9 + slot, createFix(LAT, LON - 50)));
        putTruck(2, 4, createFix(-LAT, LON + 180));
        putTruck(0, 2, createFix(LAT, LON));
        verifyBatch();
        putTruck(1, 3, createFix(LAT, LON - 30));
        verifyBatch();
        openQuery(LAT, LON + 0.5, 0.5);

        removeTruck(0);
        verifyBatch();

        assertThat(queries.getFirst().getProbabilities()).containsOnlyKeys("T1");
    }

    private void putOnRoad(int slot, Truck.Builder truck, double lonOffset) {
        double lat = LAT + 0.5 * (slot % 2);
        putTruck(
                slot,
                truck.clearFixes(),
                drawFix(lat, LON + lonOffset, 1e-4),
                drawFix(lat, LON + lonOffset + 0.005, 1e-4),
                drawFix(lat, LON + lonOffset + 0.01, 1e-4));
    }

    private void putInCity(int slot) {
        Fix fix = drawFix(LAT, LON, 0.1);
        putTruck(slot, drawCriteria(slot), fix, drawFix(fix.getLat(), fix.getLon(), 0.002));
    }

    private void parkTruck(int slot) {
        putTruck(
                slot,
                drawCriteria(slot),
                drawFix(LAT, LON, 0.001),
                drawFix(LAT, LON, 0.001),
                createFix(LAT, LON + 0.001));
    }

    private void scatterTruck(int slot, boolean hasDistantFix) {
        Fix fix = drawFix(LAT, LON, 1);
        putTruck(
                slot,
                drawCriteria(slot),
                fix,
                hasDistantFix ? drawFix(48, 2, 5) : drawFix(fix.getLat(), fix.getLon(), 0.001));
    }

    private Truck.Builder drawCriteria(int slot) {
        return createTruck(slot)
                .setPricePerMile(random.nextInt(1_000, 4_000) / 1_000.0)
                .setRating(random.nextInt(500) / 100.0)
                .setHoursLeft(random.nextInt(1_100) / 100.0);
    }

    private Fix drawFix(double lat, double lon, double degrees) {
        return createFix(lat + random.nextDouble(-degrees, degrees), lon + random.nextDouble(-degrees, degrees));
    }

    private static Fix createFix(double lat, double lon) {
        Pickup rounded = Scenario.toPickup(lat, lon);
        return Fix.newBuilder()
                .setLat(rounded.getLat())
                .setLon(rounded.getLon())
                .setWeight(1)
                .build();
    }

    private static Truck.Builder createTruck(int slot) {
        return Truck.newBuilder().setTruckId("T" + slot).setRating(4).setHoursLeft(8);
    }

    private void putTruck(int slot, double price, Fix... fixes) {
        putTruck(slot, createTruck(slot).setPricePerMile(price), fixes);
    }

    private void putTruck(int slot, Truck.Builder builder, Fix... fixes) {
        Truck truck = builder.addAllFixes(List.of(fixes)).build();
        oracle.putTruck(truck);
        evaluator.putTruck(slot, Candidate.fromRecord(Messages.toRecord(truck)));
    }

    private void removeTruck(int slot) {
        oracle.removeTruck("T" + slot);
        evaluator.putTruck(slot, null);
    }

    private void openQuery(double lat, double lon, double threshold) {
        Subscribe request = Subscribe.newBuilder()
                .setPickup(Scenario.toPickup(lat, lon))
                .setThreshold(threshold)
                .build();
        queries.add(new SimulatedQuery(
                request, query -> evaluator.openQueries(List.of(query)), evaluator::moveQuery, evaluator::closeQuery));
        queries.getLast().verifyAnswer(oracle);
    }

    private void verifyBatch() {
        evaluator.updateAnswers();
        queries.forEach(query -> query.verifyAnswer(oracle));
    }
}

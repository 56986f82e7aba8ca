package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryMove;
import com.dellwyn.skyline.engine.zone.ZoneEvaluator;
import com.dellwyn.skyline.server.model.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A port of overlapping clouds under the default work limits, shared among real threads. */
class DensePortTest {
    private static final int TRUCK_COUNT = 2_500;
    private static final int QUERY_COUNT = 200;
    private static final double PORT_DEGREES = 0.015;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ZoneEvaluator evaluator =
            new ZoneEvaluator(new Tile(0, -0.02, 0.02, -0.02, 0.02), new EagerParallelism());
    private final Oracle oracle = new Oracle();
    private final List<SimulatedQuery> queries = new ArrayList<>();
    private final List<QueryMove> moves = new ArrayList<>();

    @Test
    void delegatesTheTrucksWhileQueriesOpenAndFollowsChangesAndMoves() {
        loadPort(TRUCK_COUNT);
        openQueries();
        assertThat(evaluator.getDenseTruckCount()).isGreaterThan(TRUCK_COUNT / 2);
        long factorCount = evaluator.getDenseWork().factorCount();

        for (int batch = 0; batch < 20; batch++) {
            random.ints(10, 0, TRUCK_COUNT).forEach(slot -> putTruck(slot, 0, PORT_DEGREES));
            evaluator.updateAnswers();
        }
        verifyAnswers();
        // A twelfth of the trucks changed, and nearly every truck had a rival among them in most batches.
        assertThat(evaluator.getDenseWork().factorCount() - factorCount).isLessThan(2 * factorCount);

        // Enough moves that retired handles are reused.
        for (int batch = 0; batch < 3; batch++) {
            queries.forEach(query -> query.move(drawQuery(query.getRequest().getIncludeDetails())));
            evaluator.moveQueries(moves);
            moves.clear();
            verifyAnswers();
        }
    }

    @Test
    void trucksThatLeaveThePortGetCertificatesAgain() {
        loadPort(TRUCK_COUNT);
        openQueries();
        int denseCount = evaluator.getDenseTruckCount();

        IntStream.range(0, TRUCK_COUNT / 2).forEach(slot -> putTruck(slot, random.nextDouble(1), PORT_DEGREES / 100));
        evaluator.updateAnswers();

        assertThat(evaluator.getDenseTruckCount()).isLessThan(denseCount * 2 / 3);
        verifyAnswers();
    }

    @Test
    void aZoneWithoutQueriesStopsItsProofsAndBuildsThemAgain() {
        loadPort(TRUCK_COUNT);
        openQueries();
        queries.forEach(SimulatedQuery::close);
        queries.clear();

        for (int batch = 0; batch < 310; batch++) {
            putTruck(batch, 0, PORT_DEGREES);
            evaluator.updateAnswers();
        }
        long eventCount = evaluator.getDenseWork().eventCount();
        random.ints(50, 0, TRUCK_COUNT).forEach(slot -> putTruck(slot, 0, PORT_DEGREES));
        evaluator.updateAnswers();

        assertThat(evaluator.getDenseWork().eventCount()).isEqualTo(eventCount);
        assertThat(evaluator.getDenseTruckCount()).isGreaterThan(TRUCK_COUNT / 2);
        openQueries();
    }

    @Test
    void onlyALowThresholdAmongTheCloudsCostsExtra() {
        loadPort(4 * TRUCK_COUNT);

        assertThat(estimateExtraCores(0, 1e-6)).isGreaterThan(estimateExtraCores(0, 1e-3));
        assertThat(estimateExtraCores(0, 1e-3)).isPositive();
        assertThat(estimateExtraCores(0, 0.01)).isZero();
        assertThat(estimateExtraCores(0.1, 1e-6)).isZero();
    }

    private double estimateExtraCores(double offsetDegrees, double threshold) {
        return evaluator.estimateExtraCores(SimulatedQuery.toParameters(Subscribe.newBuilder()
                .setPickup(drawPosition(offsetDegrees, 0, 0.001))
                .setThreshold(threshold)
                .build()));
    }

    private void loadPort(int truckCount) {
        IntStream.range(0, truckCount).forEach(slot -> putTruck(slot, 0, PORT_DEGREES));
        evaluator.updateAnswers();
    }

    private void putTruck(int slot, double offsetDegrees, double cloudDegrees) {
        int rating = random.nextInt(500);
        int hours = random.nextInt(500);
        Truck.Builder truck = Truck.newBuilder()
                .setTruckId("T" + slot)
                .setRating(rating / 100.0)
                .setHoursLeft(hours / 100.0)
                .setPricePerMile((rating + hours + random.nextInt(400)) / 1_000.0);
        double north = offsetDegrees + random.nextDouble(-PORT_DEGREES, PORT_DEGREES);
        double east = random.nextDouble(-PORT_DEGREES, PORT_DEGREES);
        for (int count = random.nextInt(8, 33); count > 0; count--) {
            Pickup position = drawPosition(north, east, cloudDegrees);
            truck.addFixes(Fix.newBuilder()
                    .setLat(position.getLat())
                    .setLon(position.getLon())
                    .setWeight(random.nextDouble(0.1, 1)));
        }
        oracle.putTruck(truck.build());
        evaluator.putTruck(slot, Candidate.fromRecord(Messages.toRecord(truck.build())));
    }

    /** Opens all queries in one call, so that no batch lies between them. */
    private void openQueries() {
        List<Query> openings = new ArrayList<>();
        for (int index = 0; index < QUERY_COUNT; index++) {
            queries.add(new SimulatedQuery(
                    drawQuery(index % 50 == 0),
                    openings::add,
                    (query, parameters) -> moves.add(new QueryMove(query, parameters)),
                    evaluator::closeQuery));
        }
        evaluator.openQueries(openings);
        verifyAnswers();
    }

    private Subscribe drawQuery(boolean includesDetails) {
        return Subscribe.newBuilder()
                .setPickup(drawPosition(0, 0, random.nextInt(8) == 0 ? 0.5 : PORT_DEGREES))
                .setThreshold(random.nextInt(2, 90) / 100.0)
                .setIncludeDetails(includesDetails)
                .build();
    }

    private Pickup drawPosition(double north, double east, double degrees) {
        return Scenario.toPickup(
                39 + north + random.nextDouble(-degrees, degrees), -96 + east + random.nextDouble(-degrees, degrees));
    }

    private void verifyAnswers() {
        IntStream.range(0, QUERY_COUNT / 10)
                .forEach(rank -> queries.get(10 * rank).verifyAnswer(oracle));
        assertThat(queries).allMatch(query -> query.getUnmatchedRemovals().isEmpty());
    }
}

package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.zone.ZoneEvaluator;
import com.dellwyn.skyline.server.model.Messages;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a client holds must not depend on the zones and methods that have served its query. */
final class RoundingHistoryTest {
    private static final Tile TILE = new Tile(0, -0.5, 0.5, -0.5, 0.5);

    private final Oracle oracle = new Oracle();
    private ZoneEvaluator evaluator = createEvaluator();

    /** Each zone resumes the query with a complete certificate, delegates the trucks, and suppresses one small change. */
    @Test
    void suppressedChangesDoNotAccumulateOverFailovers() {
        putOverlappingTrucks(1);
        SimulatedQuery query = openQuery(0);
        for (int failoverCount = 1; failoverCount < 20; failoverCount++) {
            int step = failoverCount;
            query.resume(false, resumed -> {
                evaluator = createEvaluator();
                putOverlappingTrucks(step);
                evaluator.resumeQueries(List.of(resumed));
            });
            assertThat(evaluator.getDenseTruckCount()).isZero();
            IntStream.range(1, 5).forEach(this::openQuery);
            assertThat(evaluator.getDenseTruckCount()).isEqualTo(2);

            putOverlappingTrucks(step + 1);

            query.verifyAnswer(oracle);
        }
    }

    @Test
    void probabilityBitsDoNotDependOnSlots() {
        SplittableRandom random = new SplittableRandom(1);
        List<List<Fix>> clouds = Stream.generate(() -> Stream.generate(() -> createFix(
                                random.nextDouble(-1e-3, 1e-3),
                                random.nextDouble(-1e-3, 1e-3),
                                random.nextDouble(0.1, 1)))
                        .limit(8)
                        .toList())
                .limit(6)
                .toList();
        Set<List<Double>> answers = new HashSet<>();

        for (int rotation = 0; rotation < clouds.size(); rotation++) {
            evaluator = createEvaluator();
            for (int slot = 0; slot < clouds.size(); slot++) {
                putTruck(slot, clouds.get((slot + rotation) % clouds.size()));
            }
            evaluator.updateAnswers();
            answers.add(
                    openQuery(0).getProbabilities().values().stream().sorted().toList());
        }

        assertThat(answers).hasSize(1).allMatch(probabilities -> probabilities.size() > 3);
    }

    @Test
    void unbeatenSplitCloudHasAProbabilityOfExactlyOne() {
        for (int fixCount = 2; fixCount <= 32; fixCount++) {
            evaluator = createEvaluator();
            putTruck(
                    0,
                    IntStream.range(0, fixCount)
                            .mapToObj(index -> createFix(index % 3 * 2, Math.floorDiv(index, 3) * 2, 1))
                            .toList());
            evaluator.updateAnswers();

            assertThat(openQuery(0).getProbabilities()).as("%d fixes", fixCount).containsEntry("T0", 1.0);
        }
    }

    private static ZoneEvaluator createEvaluator() {
        return new ZoneEvaluator(TILE, Parallelism.NONE, WorkLimits.DEFAULT.withMinOverlapFixCount(1));
    }

    /** The probability of T0 falls by 1.5e-10 with each {@code step}. */
    private void putOverlappingTrucks(int step) {
        putTruck(
                0,
                IntStream.range(0, 32)
                        .mapToObj(index -> createFix(index % 2 == 0 ? 1e-3 : -1e-3, index * 1e-6, 1))
                        .toList());
        putTruck(1, List.of(createFix(0, 0, 1), createFix(1e-4, 0, 6e-10 * step), createFix(2e-3, 0, 1)));
        evaluator.updateAnswers();
    }

    private static Fix createFix(double northDegrees, double eastDegrees, double weight) {
        Pickup position = Scenario.toPickup(39 + northDegrees, -96 + eastDegrees);
        return Fix.newBuilder()
                .setWeight(weight)
                .setLat(position.getLat())
                .setLon(position.getLon())
                .build();
    }

    private void putTruck(int slot, List<Fix> fixes) {
        Truck truck = Truck.newBuilder()
                .setTruckId("T" + slot)
                .addAllFixes(fixes)
                .setPricePerMile(2)
                .setRating(4)
                .setHoursLeft(8)
                .build();
        oracle.putTruck(truck);
        evaluator.putTruck(slot, Candidate.fromRecord(Messages.toRecord(truck)));
    }

    private SimulatedQuery openQuery(int pickupIndex) {
        return new SimulatedQuery(
                Subscribe.newBuilder()
                        .setPickup(Scenario.toPickup(39 + 1e-5 * pickupIndex, -96))
                        .setThreshold(1e-6)
                        .build(),
                query -> evaluator.openQueries(List.of(query)),
                (query, parameters) -> evaluator.moveQuery(query, parameters),
                query -> evaluator.closeQuery(query));
    }
}

package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.SizeLimits;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.zone.ZoneEvaluator;
import com.dellwyn.skyline.server.model.Messages;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Overlapping trucks arrive one at a time, and then leave one at a time. So kept products underflow and recover, and groups of
 * equal rivals grow and shrink.
 */
public final class KeptProductsTest {
    private static final int SEED_COUNT = 12;
    private static final int TRUCK_COUNT = 60;
    private static final int QUERY_COUNT = 3;

    /** Makes every certificate with an overlapping rival partial, keeps all products, and splits and delegates nothing. */
    private static final WorkLimits LIMITS = new WorkLimits(
            0, 256, 2, 64, 1_000, Integer.MAX_VALUE, 192, 40_000, 640, 0, Integer.MAX_VALUE, 500, SizeLimits.DEFAULT);

    private final ZoneEvaluator evaluator =
            new ZoneEvaluator(new Tile(0, -0.5, 0.5, -0.5, 0.5), Parallelism.NONE, LIMITS);
    private final Oracle oracle = new Oracle();
    private SplittableRandom random = new SplittableRandom(0);

    @Test
    void answersAreExact() {
        assertThat(runSeeds(0, SEED_COUNT)).isGreaterThan(SEED_COUNT * TRUCK_COUNT / 4);
    }

    /** Runs each seed in [firstSeed, endSeed), and returns the sum of their peak numbers of trucks with kept products. */
    public static long runSeeds(long firstSeed, long endSeed) {
        return LongStream.range(firstSeed, endSeed)
                .map(seed -> Simulation.nameFailingSeed(seed, () -> new KeptProductsTest().fillAndDrainZone(seed)))
                .sum();
    }

    private long fillAndDrainZone(long seed) {
        random = new SplittableRandom(seed).split();
        Truck truck = drawTruck(0);
        putTruck(0, truck);
        evaluator.updateAnswers();
        List<SimulatedQuery> queries =
                Stream.generate(this::openQuery).limit(QUERY_COUNT).toList();
        for (int slot = 1; slot < TRUCK_COUNT; slot++) {
            truck = random.nextInt(4) == 0 ? truck : drawTruck(slot);
            putTruck(slot, truck);
            verifyBatch(queries);
        }
        int keptCount = evaluator.getKeptTruckCount();
        for (int slot = TRUCK_COUNT - 1; slot > 0; slot--) {
            oracle.removeTruck("T" + slot);
            evaluator.putTruck(slot, null);
            verifyBatch(queries);
        }
        return keptCount;
    }

    private void verifyBatch(List<SimulatedQuery> queries) {
        evaluator.updateAnswers();
        queries.forEach(query -> query.verifyAnswer(oracle));
    }

    private SimulatedQuery openQuery() {
        return new SimulatedQuery(
                Subscribe.newBuilder()
                        .setPickup(drawPosition(0.001))
                        .setThreshold(1e-6)
                        .build(),
                opening -> evaluator.openQueries(List.of(opening)),
                evaluator::moveQuery,
                evaluator::closeQuery);
    }

    /** Later trucks are cheaper, so each is a rival of all earlier ones. Most fixes are near the pickups, but the first truck has a far one. */
    private Truck drawTruck(int slot) {
        Truck.Builder truck = Truck.newBuilder()
                .setPricePerMile(3 - slot / 100.0)
                .setRating(4)
                .setHoursLeft(8);
        for (double degrees : new double[] {slot == 0 ? 0.001 : 0.01, 0.01, slot == 0 ? 0.05 : 0.01}) {
            Pickup position = drawPosition(degrees);
            truck.addFixes(Fix.newBuilder()
                    .setLat(position.getLat())
                    .setLon(position.getLon())
                    .setWeight(random.nextInt(1, 10)));
        }
        return truck.build();
    }

    private Pickup drawPosition(double degrees) {
        return Scenario.toPickup(33 + random.nextDouble(-degrees, degrees), -96 + random.nextDouble(-degrees, degrees));
    }

    private void putTruck(int slot, Truck state) {
        Truck truck = state.toBuilder().setTruckId("T" + slot).build();
        oracle.putTruck(truck);
        evaluator.putTruck(slot, Candidate.fromRecord(Messages.toRecord(truck)));
    }
}

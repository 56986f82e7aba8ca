package com.dellwyn.skyline.bench.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.SizeLimits;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.ZoneEvaluator;
import com.dellwyn.skyline.server.model.Messages;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Dense trucks whose distances differ by less than the rounding of a float. They stand within centimetres of each other,
 * south of a distant pickup, and a strong rival comes and goes at the same distance north of it.
 */
public final class DenseRoundingTest {
    private static final int TRUCK_COUNT = 12;
    private static final int SPREAD_E7 = 20;
    /** Delegates a truck at its first exact product, and lists only rivals within 100 m. */
    private static final WorkLimits LIMITS =
            new WorkLimits(16, 256, 16, 64, 48, 0, 0, 6_000, 12, 12, 1 << 20, 500, SizeLimits.DEFAULT);

    @Test
    void answersAreExact() {
        assertThat(runSeeds(0, SimulationTest.DENSE_SEED_COUNT)).isGreaterThan(SimulationTest.DENSE_SEED_COUNT);
    }

    /** Runs each seed in [firstSeed, endSeed), and returns the sum of their dense trucks. */
    public static long runSeeds(long firstSeed, long endSeed) {
        return LongStream.range(firstSeed, endSeed)
                .map(seed -> Simulation.nameFailingSeed(seed, () -> runSeed(new SplittableRandom(seed).split())))
                .sum();
    }

    private static long runSeed(SplittableRandom random) {
        ZoneEvaluator evaluator = new ZoneEvaluator(new Tile(0, -0.5, 0.5, -0.5, 0.5), Parallelism.NONE, LIMITS);
        Oracle oracle = new Oracle();
        int latE7 = random.nextInt(300_000_000, 350_000_000);
        int lonE7 = random.nextInt(-1_000_000_000, -900_000_000);
        // From 200 m to 1,100 km.
        int distanceE7 = (int) Math.pow(10, random.nextDouble(4.3, 8));
        IntStream.range(0, TRUCK_COUNT)
                .forEach(slot -> putTruck(
                        evaluator,
                        oracle,
                        slot,
                        2 + random.nextInt(100) / 100.0,
                        latE7 + random.nextInt(SPREAD_E7),
                        lonE7));
        evaluator.updateAnswers();
        SimulatedQuery query = new SimulatedQuery(
                Subscribe.newBuilder()
                        .setPickup(Scenario.toPickup((latE7 + distanceE7) / 1e7, lonE7 / 1e7))
                        .setThreshold(0.5)
                        .build(),
                (Query opening) -> evaluator.openQueries(List.of(opening)),
                evaluator::moveQuery,
                evaluator::closeQuery);
        for (int round = 0; round < 8; round++) {
            if (round % 2 == 1) {
                putTruck(evaluator, oracle, TRUCK_COUNT, 1, latE7 + 2 * distanceE7 - random.nextInt(SPREAD_E7), lonE7);
            } else if (round > 0) {
                oracle.removeTruck("T" + TRUCK_COUNT);
                evaluator.putTruck(TRUCK_COUNT, null);
            }
            evaluator.updateAnswers();
            query.verifyAnswer(oracle);
        }
        return evaluator.getDenseTruckCount();
    }

    private static void putTruck(ZoneEvaluator evaluator, Oracle oracle, int slot, double price, int latE7, int lonE7) {
        Truck truck = Truck.newBuilder()
                .setTruckId("T" + slot)
                .setPricePerMile(price)
                .setRating(4)
                .setHoursLeft(8)
                .addFixes(
                        Fix.newBuilder().setLat(latE7 / 1e7).setLon(lonE7 / 1e7).setWeight(1))
                .build();
        oracle.putTruck(truck);
        evaluator.putTruck(slot, Candidate.fromRecord(Messages.toRecord(truck)));
    }
}

package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.bench.workload.RandomWindows;
import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.SizeLimits;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.ZoneEvaluator;
import com.dellwyn.skyline.server.model.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives one {@link ZoneEvaluator} through a seeded order of batches, openings, moves, resumptions and closings over a
 * {@link CrowdedScenario}, and compares every answer with the oracle after each. Its work limits are mostly so low that a
 * small fleet takes the paths of a large one.
 */
public final class EvaluatorSimulation {
    private static final int STEP_COUNT = 60;

    private final SplittableRandom random;
    private final CrowdedScenario scenario;
    private final Tile tile;
    private final ZoneEvaluator evaluator;

    /** The first is {@code evaluator}. All get the same trucks. */
    private final List<ZoneEvaluator> evaluators = new ArrayList<>();

    private final @Nullable Truck[] trucks;
    private final Oracle oracle = new Oracle();
    private final List<SimulatedQuery> queries = new ArrayList<>();
    private final int maxQueryCount;
    private final boolean isDense;
    private final boolean keepsProducts;
    private RandomWindows windows = RandomWindows.NONE;
    private long verifiedCount;

    private EvaluatorSimulation(long seed, boolean isDense) {
        this(seed, isDense, false);
    }

    private EvaluatorSimulation(long seed, boolean isDense, boolean keepsProducts) {
        this(seed, isDense, keepsProducts, WorkLimits.DEFAULT.minExpectedPickupCount());
    }

    private EvaluatorSimulation(long seed, boolean isDense, boolean keepsProducts, int minExpectedPickupCount) {
        this.keepsProducts = keepsProducts;
        this.isDense = isDense;
        random = new SplittableRandom(seed).split();
        scenario = new CrowdedScenario(random, isDense && seed % 4 != 0);
        tile = scenario.drawTile();
        trucks = new Truck[random.nextInt(20) == 0 ? 600 : random.nextInt(3, 120)];
        maxQueryCount = random.nextInt(8) == 0 || isDense ? 40 : 8;
        WorkLimits limits = random.nextInt(5) == 0 && !isDense && !keepsProducts
                ? WorkLimits.DEFAULT
                : new WorkLimits(
                        pick(0, 1, 4, 1_000),
                        pick(0, 4, 16, 1_000),
                        pick(1, 1_000),
                        pick(0, 8, 16, 1_000),
                        pick(0, 1, 1_000),
                        isDense ? pick(0, 0, 5_000) : 50_000,
                        0,
                        6_000,
                        isDense ? pick(4, 40, 640) : 16,
                        keepsProducts ? pick(0, 0, 1, 2) : WorkLimits.PROHIBITIVE_COST,
                        keepsProducts ? pick(20_000, Integer.MAX_VALUE, Integer.MAX_VALUE) : 0,
                        minExpectedPickupCount,
                        SizeLimits.DEFAULT);
        // The reverse order shows a task that depends on an earlier one, and the workers show a state that is not
        // merged.
        Parallelism parallelism = (taskCount, workerLimit, task) -> {
            for (int index = taskCount - 1; index >= 0; index--) {
                task.run((index + taskCount) % Math.min(3, workerLimit), index);
            }
        };
        evaluator = new ZoneEvaluator(tile, parallelism, limits);
        evaluators.add(evaluator);
    }

    /** Runs all kinds of seeds from the first argument to before the second, on all cores. */
    public static void main(String[] arguments) {
        System.out.println(runSeeds(Long.parseLong(arguments[0]), Long.parseLong(arguments[1])));
        System.out.println(runSampledSeeds(Long.parseLong(arguments[0]), Long.parseLong(arguments[1])));
        System.out.println(runKeptSeeds(Long.parseLong(arguments[0]), Long.parseLong(arguments[1])));
        System.out.println(runDenseSeeds(Long.parseLong(arguments[0]), Long.parseLong(arguments[1])));
        System.out.println(runRelocationSeeds(Long.parseLong(arguments[0]), Long.parseLong(arguments[1])));
        System.out.println(runWindowSeeds(Long.parseLong(arguments[0]), Long.parseLong(arguments[1])));
    }

    /** Runs each seed in [firstSeed, endSeed), and returns the number of verified answers. An AssertionError names a seed. */
    public static long runSeeds(long firstSeed, long endSeed) {
        return runSeeds(firstSeed, endSeed, seed -> new EvaluatorSimulation(seed, false).run());
    }

    /** The same in zones that expect few pickups, so that most new and closed trucks search only a sample of their rivals. */
    public static long runSampledSeeds(long firstSeed, long endSeed) {
        return runSeeds(firstSeed, endSeed, seed -> new EvaluatorSimulation(seed, false, seed % 4 == 0, 0).run());
    }

    /**
     * The same with more queries, mostly overlapping clouds, and trucks that are soon delegated to the dense evaluator. It
     * counts only the answers that were verified while there were such trucks.
     */
    public static long runDenseSeeds(long firstSeed, long endSeed) {
        return runSeeds(firstSeed, endSeed, seed -> new EvaluatorSimulation(seed, true).run());
    }

    /** The same with {@link RelocatingQueries} among three evaluators, whose methods and rounding differ. */
    public static long runRelocationSeeds(long firstSeed, long endSeed) {
        return runSeeds(firstSeed, endSeed, seed -> new EvaluatorSimulation(seed, true).runRelocations());
    }

    /**
     * Runs all kinds of seeds in turn, with trucks that soon keep their products, and that low limits release again. Except in
     * relocations, it counts only the answers that were verified while there were such trucks.
     */
    public static long runKeptSeeds(long firstSeed, long endSeed) {
        return runSeeds(firstSeed, endSeed, seed -> {
            EvaluatorSimulation simulation = new EvaluatorSimulation(seed, seed % 7 == 6, true);
            simulation.windows = seed % 5 == 4 ? new RandomWindows(simulation.random, 0.6) : RandomWindows.NONE;
            return seed % 11 == 10 ? simulation.runRelocations() : simulation.run();
        });
    }

    /** Runs the three kinds of seeds in turn, with windows on most queries. Returns the number of refills of windows. */
    public static long runWindowSeeds(long firstSeed, long endSeed) {
        return runSeeds(firstSeed, endSeed, seed -> {
            EvaluatorSimulation simulation = new EvaluatorSimulation(seed, seed % 3 != 0);
            simulation.windows = new RandomWindows(simulation.random, seed % 2 == 0 ? 1 : 0.6);
            var _ = seed % 3 == 2 ? simulation.runRelocations() : simulation.run();
            return simulation.evaluator.countWindowRefills();
        });
    }

    private static long runSeeds(long firstSeed, long endSeed, LongUnaryOperator runSeed) {
        return LongStream.range(firstSeed, endSeed)
                .parallel()
                .map(seed -> Simulation.nameFailingSeed(seed, () -> runSeed.applyAsLong(seed)))
                .sum();
    }

    private long run() {
        applyBatch(2 * trucks.length);
        for (int step = 0; step < STEP_COUNT; step++) {
            int choice = random.nextInt(20);
            if (queries.isEmpty() || (choice < 3 && queries.size() < maxQueryCount)) {
                openQueries(random.nextInt(1, maxQueryCount));
            } else if (choice < 4) {
                queries.remove(random.nextInt(queries.size())).close();
            } else if (choice < 5) {
                SimulatedQuery query = queries.get(random.nextInt(queries.size()));
                query.resume(random.nextBoolean(), resumed -> evaluator.resumeQueries(List.of(resumed)));
                verifyAnswer(query);
            } else if (choice < 8) {
                moveQuery(queries.get(random.nextInt(queries.size())));
            } else {
                applyBatch(1 + random.nextInt(choice == 8 ? trucks.length : 2 + trucks.length / 20));
            }
        }
        return verifiedCount;
    }

    private long runRelocations() {
        evaluators.add(new ZoneEvaluator(tile, Parallelism.NONE));
        evaluators.add(new ZoneEvaluator(tile, Parallelism.NONE, WorkLimits.DEFAULT.withMinOverlapFixCount(1)));
        RelocatingQueries relocating = new RelocatingQueries(
                random, windows, evaluators, oracle, includesDetails -> scenario.drawQuery(tile, includesDetails));
        applyBatch(2 * trucks.length);
        for (int step = 0; step < STEP_COUNT / 2; step++) {
            if (random.nextInt(3) == 0) {
                applyBatch(1 + random.nextInt(pick(2, 10, trucks.length)));
            } else {
                relocating.changeQueries();
            }
            verifiedCount += relocating.verifyAnswers();
        }
        return verifiedCount;
    }

    private void applyBatch(int changeCount) {
        for (int count = 0; count < changeCount; count++) {
            int slot = random.nextInt(trucks.length);
            Truck previous = trucks[slot];
            if (previous != null && random.nextInt(6) == 0) {
                trucks[slot] = null;
                oracle.removeTruck(previous.getTruckId());
                evaluators.forEach(target -> target.putTruck(slot, null));
            } else {
                Truck truck = previous == null ? scenario.drawTruck("T" + slot) : scenario.drawChange(previous);
                trucks[slot] = truck;
                oracle.putTruck(truck);
                evaluators.forEach(target -> target.putTruck(slot, Candidate.fromRecord(Messages.toRecord(truck))));
            }
        }
        evaluators.forEach(ZoneEvaluator::updateAnswers);
        queries.forEach(this::verifyAnswer);
    }

    private void openQueries(int queryCount) {
        List<Query> openings = new ArrayList<>();
        for (int count = 0; count < queryCount; count++) {
            Subscribe.Builder request = scenario.drawQuery(tile, random.nextInt(5) == 0).toBuilder();
            if (!queries.isEmpty() && random.nextInt(4) == 0) {
                request.setPickup(queries.getLast().getRequest().getPickup());
            }
            queries.add(new SimulatedQuery(
                    windows.drawOpening(request.build()), openings::add, evaluator::moveQuery, evaluator::closeQuery));
        }
        evaluator.openQueries(openings);
        queries.subList(queries.size() - queryCount, queries.size()).forEach(this::verifyAnswer);
    }

    private void moveQuery(SimulatedQuery query) {
        Subscribe.Builder request = scenario.drawQuery(tile, query.getRequest().getIncludeDetails()).toBuilder();
        if (random.nextInt(4) == 0) {
            request.setPickup(query.getRequest().getPickup());
        }
        query.move(windows.drawMove(query.getRequest(), request.build()));
        verifyAnswer(query);
    }

    private void verifyAnswer(SimulatedQuery query) {
        query.verifyAnswer(oracle);
        int truckCount = keepsProducts ? evaluator.getKeptTruckCount() : isDense ? evaluator.getDenseTruckCount() : 1;
        verifiedCount += truckCount > 0 ? 1 : 0;
    }

    private int pick(int... values) {
        return values[random.nextInt(values.length)];
    }
}

package com.dellwyn.skyline.bench.simulation;

import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.Pickup;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.bench.oracle.Oracle;
import com.dellwyn.skyline.bench.simulation.TransitionCoverage.Cause;
import com.dellwyn.skyline.bench.workload.RandomWindows;
import com.dellwyn.skyline.engine.certificate.SizeLimits;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.AnswerEvaluator;
import com.dellwyn.skyline.engine.zone.FrontierEvaluator;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryMove;
import com.dellwyn.skyline.engine.zone.ZoneEvaluator;
import com.dellwyn.skyline.engine.zone.ZoneStates;
import com.dellwyn.skyline.engine.zone.ZoneStates.QueryState;
import com.dellwyn.skyline.engine.zone.ZoneStates.TruckState;
import com.dellwyn.skyline.server.model.Messages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives one evaluator through the transitions of {@link ZoneStates}, under {@link RandomLimits}. Each tick has several causes and then
 * a batch, after which it compares every answer with the oracle and audits the stored state. The last tick removes all trucks.
 */
public final class TransitionSimulation {
    private static final int TICK_COUNT = 40;
    private static final int MAX_QUERY_COUNT = 24;
    private static final int MAX_CACHE_BYTES = 1 << 20;
    private static final double[] THRESHOLDS = {1e-6, 1e-3, 0.02, 0.1, 0.3, 0.5, 0.9, 1};

    private final SplittableRandom random;
    private final CrowdedScenario scenario;
    private final Tile tile;
    private final RandomWindows windows;
    private final boolean hasBorderlineThresholds;
    private final SizeLimits sizes;
    private final WorkBound bound = new WorkBound();
    private final AnswerEvaluator evaluator;
    private final Oracle oracle = new Oracle();
    private final TransitionCoverage coverage = new TransitionCoverage();
    private final @Nullable Truck[] trucks;
    private final @Nullable Truck[] earlierTrucks;
    private final TruckState[] truckStates;
    private final BitSet changedSlots = new BitSet();

    /** The trucks with a new state since the last tick's changes, and the share of them that the next tick changes. */
    private final BitSet transitionedSlots = new BitSet();

    private final double repeatedShare;

    /** Each cause, and some that this seed favours. */
    private final List<Cause> causes = new ArrayList<>(List.of(Cause.values()));

    private final List<SimulatedQuery> queries = new ArrayList<>();
    private final Map<Query, QueryState> queryStates = new HashMap<>();
    private final List<QueryMove> moves = new ArrayList<>();

    private TransitionSimulation(long seed) {
        random = new SplittableRandom(seed).split();
        scenario = new CrowdedScenario(random, random.nextInt(3) != 0);
        hasBorderlineThresholds = seed % 5 == 2;
        tile = scenario.drawTile();
        windows = new RandomWindows(random, random.nextBoolean() ? 0 : 0.3);
        trucks = new Truck[random.nextInt(40) == 0 ? 300 : random.nextInt(3, 80)];
        earlierTrucks = new Truck[trucks.length];
        truckStates = new TruckState[trucks.length];
        Arrays.fill(truckStates, TruckState.ABSENT);
        repeatedShare = pick(List.of(0.0, 0.3, 0.8));
        causes.addAll(Collections.nCopies(random.nextInt(8), pick(causes)));
        causes.addAll(Collections.nCopies(random.nextInt(8), Cause.NEW_MEMORY_LIMIT));
        WorkLimits limits = RandomLimits.drawWorkLimits(random);
        sizes = limits.sizes();
        evaluator = random.nextInt(12) == 0
                ? new FrontierEvaluator(bound, sizes, bound)
                : new ZoneEvaluator(tile, bound, limits, bound);
    }

    /** Runs the seeds from the first argument to before the second on all cores, and prints each failure and the coverage. */
    public static void main(String[] arguments) {
        AtomicInteger failureCount = new AtomicInteger();
        TransitionCoverage total = LongStream.range(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]))
                .parallel()
                .mapToObj(seed -> {
                    try {
                        return runSeeds(seed, seed + 1);
                    } catch (AssertionError e) {
                        failureCount.incrementAndGet();
                        System.out.println(e.getMessage());
                        return new TransitionCoverage();
                    }
                })
                .collect(TransitionCoverage::new, TransitionCoverage::addCounts, TransitionCoverage::addCounts);
        total.getCounts().forEach((name, count) -> System.out.println(count + "\t" + name));
        if (failureCount.get() > 0 || total.getCounts().containsValue(0L)) {
            throw new AssertionError(failureCount + " seeds failed, or a count is 0");
        }
    }

    /** Runs each seed in [firstSeed, endSeed). An AssertionError names a seed. */
    public static TransitionCoverage runSeeds(long firstSeed, long endSeed) {
        return LongStream.range(firstSeed, endSeed)
                .parallel()
                .mapToObj(seed -> Simulation.nameFailingSeed(seed, () -> new TransitionSimulation(seed).runTicks()))
                .collect(TransitionCoverage::new, TransitionCoverage::addCounts, TransitionCoverage::addCounts);
    }

    private TransitionCoverage runTicks() {
        random.ints(2L * trucks.length, 0, trucks.length).forEach(this::changeTruck);
        applyBatch();
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            for (int causeCount = random.nextInt(5); causeCount > 0; causeCount--) {
                applyCause(queries.isEmpty() ? Cause.OPENING : pick(causes));
            }
            // What a slot has measured for its previous state may decide its next one.
            int[] repeatedSlots = transitionedSlots.stream()
                    .filter(_ -> random.nextDouble() < repeatedShare)
                    .toArray();
            transitionedSlots.clear();
            IntStream.of(repeatedSlots).forEach(this::changeTruck);
            int maxChangeCount = random.nextInt(6) == 0 ? trucks.length : 3 + trucks.length / 8;
            random.ints(random.nextInt(maxChangeCount), 0, trucks.length).forEach(this::changeTruck);
            applyBatch();
        }
        IntStream.range(0, trucks.length).forEach(slot -> putTruck(slot, null));
        applyBatch();
        // A resumption would send a value that is still stored.
        resumeQueries(queries);
        queries.forEach(query -> query.verifyAnswer(oracle));
        return coverage;
    }

    private void applyCause(Cause cause) {
        coverage.recordCause(cause);
        double share = random.nextBoolean() ? 0.1 : random.nextDouble();
        List<SimulatedQuery> selected =
                queries.stream().filter(_ -> random.nextDouble() < share).toList();
        switch (cause) {
            case OPENING -> openQueries(1 + random.nextInt(Math.max(1, MAX_QUERY_COUNT - queries.size())));
            case MOVE, NEW_THRESHOLD -> moveQueries(selected, cause == Cause.MOVE);
            case ONE_SHOT_QUERY -> closeQueries(openQueries(RandomLimits.drawLimit(random, 1, MAX_QUERY_COUNT / 2)));
            case RESUMPTION -> resumeQueries(selected);
            case CLOSING -> closeQueries(selected);
            case NEW_MEMORY_LIMIT ->
                bound.cacheLimitBytes = bound.cacheLimitBytes < Long.MAX_VALUE
                        ? Long.MAX_VALUE
                        : RandomLimits.drawLimit(random, 0, MAX_CACHE_BYTES);
        }
    }

    private List<SimulatedQuery> openQueries(int queryCount) {
        List<SimulatedQuery> opened = new ArrayList<>();
        List<Query> openings = new ArrayList<>();
        while (opened.size() < queryCount) {
            opened.add(new SimulatedQuery(
                    windows.drawOpening(drawRequest(random.nextInt(5) == 0)),
                    openings::add,
                    (query, parameters) -> moves.add(new QueryMove(query, parameters)),
                    this::closeQuery));
            queries.add(opened.getLast());
            if (hasBorderlineThresholds) {
                opened.getLast().acceptAnyRemoval();
            }
        }
        runCall(countOpeningBatches(queryCount), () -> evaluator.openQueries(openings));
        opened.forEach(query -> query.verifyAnswer(oracle));
        return opened;
    }

    private void moveQueries(List<SimulatedQuery> selected, boolean changesPickup) {
        for (SimulatedQuery query : selected) {
            Subscribe origin = query.getRequest();
            query.move(windows.drawMove(
                    origin, changesPickup ? drawRequest(origin.getIncludeDetails()) : drawThreshold(origin)));
        }
        runCall(0, () -> evaluator.moveQueries(moves));
        moves.clear();
        selected.forEach(query -> query.verifyAnswer(oracle));
    }

    private void resumeQueries(List<SimulatedQuery> selected) {
        List<Query> resumptions = new ArrayList<>();
        selected.forEach(query -> query.resume(random.nextBoolean(), resumptions::add));
        runCall(countOpeningBatches(selected.size()), () -> evaluator.resumeQueries(resumptions));
    }

    private void closeQueries(List<SimulatedQuery> selected) {
        selected.forEach(SimulatedQuery::close);
        queries.removeAll(selected);
    }

    private void closeQuery(Query query) {
        evaluator.closeQuery(query);
        recordQuery(query, false);
    }

    /** Half of the requests have the pickup and the radius of a standing query. */
    private Subscribe drawRequest(boolean includesDetails) {
        Subscribe.Builder request = scenario.drawQuery(tile, includesDetails).toBuilder();
        if (queries.isEmpty() || random.nextBoolean()) {
            return request.build();
        }
        Subscribe standing = pick(queries).getRequest();
        request.setPickup(standing.getPickup()).clearMaxDistanceMiles();
        if (standing.hasMaxDistanceMiles()) {
            request.setMaxDistanceMiles(standing.getMaxDistanceMiles());
        }
        return drawThreshold(request.build());
    }

    private Subscribe drawThreshold(Subscribe request) {
        if (hasBorderlineThresholds && random.nextInt(4) != 0) {
            return RelocatingQueries.drawBorderlineThreshold(request, oracle, random);
        }
        return request.toBuilder()
                .setThreshold(THRESHOLDS[random.nextInt(THRESHOLDS.length)])
                .build();
    }

    /** Removes, adds or changes a truck, makes it the equal of another, or undoes its last change. */
    private void changeTruck(int slot) {
        Truck previous = trucks[slot];
        Truck other = trucks[random.nextInt(trucks.length)];
        int choice = random.nextInt(12);
        if (choice == 0 && other != null) {
            putTruck(slot, other.toBuilder().setTruckId("T" + slot).build());
        } else if (choice >= 9) {
            putTruck(slot, earlierTrucks[slot]);
        } else if (previous == null) {
            putTruck(slot, scenario.drawTruck("T" + slot));
        } else if (choice >= 6 && !queries.isEmpty()) {
            putTruck(slot, driveToward(previous, pick(queries).getRequest().getPickup()));
        } else {
            putTruck(slot, choice < 2 ? null : scenario.drawChange(previous));
        }
    }

    /** Near {@code pickup} the cloud is also smaller, so the truck often becomes a witness there. */
    private Truck driveToward(Truck truck, Pickup pickup) {
        double share = random.nextDouble();
        Truck.Builder moved = truck.toBuilder();
        for (Fix.Builder fix : moved.getFixesBuilderList()) {
            Pickup position = Scenario.toPickup(
                    fix.getLat() + share * (pickup.getLat() - fix.getLat()),
                    fix.getLon() + share * Math.IEEEremainder(pickup.getLon() - fix.getLon(), 360));
            fix.setLat(position.getLat()).setLon(position.getLon());
        }
        return moved.build();
    }

    private void putTruck(int slot, @Nullable Truck truck) {
        earlierTrucks[slot] = trucks[slot];
        trucks[slot] = truck;
        changedSlots.set(slot);
        if (truck == null) {
            oracle.removeTruck("T" + slot);
        } else {
            oracle.putTruck(truck);
        }
        evaluator.putTruck(slot, truck == null ? null : Candidate.fromRecord(Messages.toRecord(truck)));
    }

    private void applyBatch() {
        runCall(1, evaluator::updateAnswers);
        queries.forEach(query -> query.verifyAnswer(oracle));
        evaluator.auditState();
        coverage.endTick();
    }

    /** Each round of openings may first delegate all costly trucks, and then those of an overlap. */
    private long countOpeningBatches(int queryCount) {
        return (long) Math.ceilDiv(queryCount, sizes.openingsPerRound())
                * (Math.ceilDiv(getMaxPartCount(), sizes.maxDelegationsPerBatch()) + 1);
    }

    private int getMaxPartCount() {
        return TruckRecord.MAX_FIX_COUNT * trucks.length;
    }

    /** Runs {@code call} within its bound, and records the transitions that it causes. */
    private void runCall(long maxBatchCount, Runnable call) {
        bound.startCall(maxBatchCount, (long) getMaxPartCount() + queries.size());
        call.run();
        for (int slot = 0; slot < trucks.length && evaluator instanceof ZoneEvaluator certifier; slot++) {
            TruckState state = certifier.getTruckState(slot);
            coverage.recordTruck(truckStates[slot], state, changedSlots.get(slot));
            if (state != truckStates[slot]) {
                transitionedSlots.set(slot);
                truckStates[slot] = state;
            }
        }
        changedSlots.clear();
        moves.forEach(move -> recordQuery(move.query(), true));
        queries.forEach(query -> recordQuery(query.getQuery(), false));
    }

    private void recordQuery(Query query, boolean isMoved) {
        QueryState before = queryStates.getOrDefault(query, QueryState.CLOSED);
        QueryState after = ZoneStates.classifyQuery(query, evaluator);
        if (isMoved || before != after) {
            coverage.recordQuery(before, after, query.hasWindow());
            queryStates.put(query, after);
        }
    }

    private <T> T pick(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}

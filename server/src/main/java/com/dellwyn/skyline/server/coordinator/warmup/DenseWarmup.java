package com.dellwyn.skyline.server.coordinator.warmup;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.WorkLimits;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.engine.zone.ZoneEvaluator;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The part of the {@link EngineWarmup} that runs a small port of overlapping clouds, as dense trucks or with kept products. */
final class DenseWarmup {
    private static final int DENSE_TRUCK_COUNT = 1_500;
    private static final int KEPT_TRUCK_COUNT = 300;
    private static final int QUERY_COUNT = 40;
    private static final int ROUND_COUNT = 20;
    private static final int UPDATES_PER_ROUND = 20;
    private static final int CLOUD_RADIUS_E7 = 150_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ZoneEvaluator evaluator;
    private final int truckCount;
    private final int latE7;
    private final int lonE7;

    /** The port is at a position in {@code tile}. */
    DenseWarmup(Tile tile, int latE7, int lonE7, boolean isDense) {
        truckCount = isDense ? DENSE_TRUCK_COUNT : KEPT_TRUCK_COUNT;
        WorkLimits limits = isDense ? WorkLimits.DEFAULT.withMinOverlapFixCount(truckCount) : WorkLimits.DEFAULT;
        evaluator = new ZoneEvaluator(tile, Parallelism.NONE, limits);
        this.latE7 = latE7;
        this.lonE7 = lonE7;
    }

    void runRounds(Function<QueryParameters, Query> queryFactory) {
        updateTrucks(IntStream.range(0, truckCount));
        List<Query> queries = Stream.generate(this::drawParameters)
                .limit(QUERY_COUNT)
                .map(queryFactory)
                .toList();
        evaluator.openQueries(queries);
        for (int round = 0; round < ROUND_COUNT; round++) {
            updateTrucks(random.ints(UPDATES_PER_ROUND, 0, truckCount));
            evaluator.moveQuery(queries.get(round), drawParameters());
        }
        assert truckCount == DENSE_TRUCK_COUNT
                        ? evaluator.getDenseWork().pairUpdateCount() > 0
                        : evaluator.getKeptTruckCount() > 0
                : "the warm-up of " + truckCount + " trucks has not used its method";
    }

    private void updateTrucks(IntStream slots) {
        slots.forEach(slot -> evaluator.putTruck(slot, Candidate.fromRecord(createRecord(slot))));
        evaluator.updateAnswers();
    }

    private byte[] createRecord(int slot) {
        int fixCount = random.nextInt(8, TruckRecord.MAX_FIX_COUNT + 1);
        long criteria = Criteria.pack(random.nextInt(100), random.nextInt(100), random.nextInt(100));
        byte[] record = TruckRecord.allocate(
                ("port-" + slot).getBytes(StandardCharsets.UTF_8), new byte[0], criteria, 0, fixCount);
        for (int fix = 0; fix < fixCount; fix++) {
            TruckRecord.setFix(record, fix, latE7 + drawOffsetE7(), lonE7 + drawOffsetE7(), 1 + fix);
        }
        return record;
    }

    private QueryParameters drawParameters() {
        return new QueryParameters(
                Point.fromE7(latE7 + drawOffsetE7() / 3, lonE7 + drawOffsetE7() / 3),
                random.nextDouble(0.05, 0.9),
                Criteria.WORST,
                Long.MAX_VALUE,
                false);
    }

    private int drawOffsetE7() {
        return random.nextInt(-CLOUD_RADIUS_E7, CLOUD_RADIUS_E7);
    }
}

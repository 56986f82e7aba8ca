package com.dellwyn.skyline.server.coordinator.warmup;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.engine.zone.ZoneEvaluator;
import com.dellwyn.skyline.server.coordinator.answer.DeltaBuffer;
import com.dellwyn.skyline.server.coordinator.answer.DeltaLog;
import com.dellwyn.skyline.server.coordinator.answer.FrameBuilder;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The part of the {@link EngineWarmup} in which a dominant truck vanishes and returns, and queries have limits. The optimizing
 * compiler omits branches that have never run, so the first such event would discard the engine's hottest code just when
 * it is needed most. See journal/shared-changes.md.
 */
final class MassChangeWarmup {
    private static final int TRUCK_COUNT = 2_000;
    private static final int QUERY_COUNT = 200;
    private static final int ROUND_COUNT = 12;
    private static final int UPDATES_PER_ROUND = 100;
    private static final int MOVES_PER_ROUND = 10;
    private static final int DOMINANT_SLOT = TRUCK_COUNT;
    private static final int AREA_RADIUS_E7 = 10_000_000;
    private static final int CLOUD_RADIUS_E7 = 20_000;
    private static final int MAX_COST = 400;

    private final SplittableRandom random = new SplittableRandom(1);
    private final DeltaLog log = new DeltaLog();
    private final FrameBuilder frame = new FrameBuilder();
    private final ZoneEvaluator evaluator;
    private final int latE7;
    private final int lonE7;

    /** The dominant truck is at a position in {@code tile}. */
    MassChangeWarmup(Tile tile, int latE7, int lonE7) {
        evaluator = new ZoneEvaluator(tile, Parallelism.NONE);
        this.latE7 = latE7;
        this.lonE7 = lonE7;
    }

    void runRounds() {
        updateTrucks(IntStream.range(0, TRUCK_COUNT));
        List<Query> queries =
                IntStream.range(0, QUERY_COUNT).mapToObj(this::createQuery).toList();
        evaluator.openQueries(queries);
        int blockCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            // The truck arrives, takes the highest price, takes the lowest again, and vanishes.
            long criteria = Criteria.pack(round % 2 * Criteria.MAX_PRICE, MAX_COST, MAX_COST);
            evaluator.putTruck(
                    DOMINANT_SLOT, round % 4 == 3 ? null : createTruck(DOMINANT_SLOT, criteria, latE7, lonE7, 0));
            updateTrucks(random.ints(UPDATES_PER_ROUND, 0, TRUCK_COUNT));
            random.ints(MOVES_PER_ROUND, 0, QUERY_COUNT)
                    .forEach(index -> evaluator.moveQuery(queries.get(index), drawParameters(index)));
            ZoneFrame changes = frame.drainFrame(ZoneFrame.getDefaultInstance());
            var _ = changes.toByteArray();
            blockCount += changes.getBlocksCount();
            log.discardBefore(log.getEndAddress());
        }
        assert blockCount > 0 : "the warm-up has no shared changes";
    }

    /** The three costs have nearly the same sum, so that answers are large. */
    private void updateTrucks(IntStream slots) {
        slots.forEach(slot -> {
            int rating = random.nextInt(MAX_COST);
            int hours = random.nextInt(MAX_COST);
            long criteria = Criteria.pack(rating + hours + random.nextInt(1, MAX_COST / 8), rating, hours);
            evaluator.putTruck(
                    slot, createTruck(slot, criteria, drawCoordinate(latE7), drawCoordinate(lonE7), CLOUD_RADIUS_E7));
        });
        evaluator.updateAnswers();
    }

    private byte[] createTruck(int slot, long criteria, int truckLatE7, int truckLonE7, int radiusE7) {
        int fixCount = 1 + slot % 8;
        byte[] record = TruckRecord.allocate(
                ("truck-" + slot).getBytes(StandardCharsets.UTF_8), new byte[0], criteria, 0, fixCount);
        for (int fix = 0; fix < fixCount; fix++) {
            TruckRecord.setFix(
                    record,
                    fix,
                    truckLatE7 + random.nextInt(-radiusE7, radiusE7 + 1),
                    truckLonE7 + random.nextInt(-radiusE7, radiusE7 + 1),
                    1 + fix);
        }
        return Candidate.fromRecord(record);
    }

    private Query createQuery(int index) {
        QueryParameters parameters = drawParameters(index);
        DeltaBuffer buffer = new DeltaBuffer(parameters, log);
        buffer.attachOutput(frame, OpenQuery.newBuilder().setAcceptsBlocks(true).build(), null);
        return new Query(parameters, buffer);
    }

    /** A few queries share a pickup, or have limits or details. A client probes a stale gateway with a distance of 0. */
    private QueryParameters drawParameters(int index) {
        return new QueryParameters(
                index % 40 == 1
                        ? Point.fromE7(latE7, lonE7)
                        : Point.fromE7(drawCoordinate(latE7), drawCoordinate(lonE7)),
                random.nextDouble(0.05, 0.9),
                index % 50 == 2 ? Criteria.pack(MAX_COST, 1, 1) : Criteria.WORST,
                index % 50 == 3 ? Point.convertToSquaredChord(index % 100 == 3 ? 0 : 20) : Long.MAX_VALUE,
                index % 50 == 0);
    }

    private int drawCoordinate(int centreE7) {
        return centreE7 + (int) (AREA_RADIUS_E7 * Math.pow(random.nextDouble(-1, 1), 3));
    }
}

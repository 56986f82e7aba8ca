package com.dellwyn.skyline.server.coordinator.warmup;

import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.candidate.CandidateSource;
import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.model.Criteria;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.engine.zone.Query;
import com.dellwyn.skyline.engine.zone.QueryParameters;
import com.dellwyn.skyline.engine.zone.Zone;
import com.dellwyn.skyline.server.coordinator.answer.DeltaBuffer;
import com.dellwyn.skyline.server.coordinator.answer.DeltaLog;
import com.dellwyn.skyline.server.coordinator.answer.FrameBuilder;
import com.dellwyn.skyline.server.proto.OpenQuery;
import com.dellwyn.skyline.server.proto.ZoneFrame;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Runs the engines on a small synthetic fleet, so that the JVM has compiled them when the node gets real work. Vector
 * code that is not compiled is so slow that one such node delays all cuts by seconds. See journal/restarts.md.
 */
public final class EngineWarmup implements Upstream {
    /** The amount of work in one run. */
    public enum Size {
        /** About a second of CPU time, which gets the vector kernels to the optimizing compiler. */
        KERNELS(300, 12, 20),
        /** Several seconds, which also compiles their callers, and the paths of a failover. */
        FULL(6_000, 150, 100);

        private final int trucksPerPartition;
        private final int roundCount;
        private final int updatesPerRound;

        Size(int trucksPerPartition, int roundCount, int updatesPerRound) {
            this.trucksPerPartition = trucksPerPartition;
            this.roundCount = roundCount;
            this.updatesPerRound = updatesPerRound;
        }
    }

    private static final int PARTITION_COUNT = 3;
    private static final int QUERY_COUNT = 300;
    private static final int ROUNDS_PER_TERM = 60;

    private static final int ROUNDS_PER_RESUMPTION = 45;
    private static final int MOVES_PER_ROUND = 6;

    /** Contains the trucks of partition 0. Each further partition lies farther east. */
    private static final Tile TILE = new Tile(0, -0.04, 0.04, -0.04, 0.04);

    private static final int LAT_E7 = 390_000_000;
    private static final int LON_E7 = -960_000_000;
    private static final int REGION_RADIUS_E7 = 20_000_000;
    private static final int STEP_E7 = 100_000;
    private static final int CLOUD_RADIUS_E7 = 20_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Size size;
    private final byte[][][] records;
    private final List<CandidateSource<StreamId>> sources = new ArrayList<>();
    private final List<Query> queries = new ArrayList<>();
    private final DeltaLog deltaLog = new DeltaLog();
    private final FrameBuilder frame = new FrameBuilder();
    private final StreamId[] streams = new StreamId[PARTITION_COUNT];

    private final Zone zone = new Zone(TILE, PARTITION_COUNT, ZoneAssembler.Settings.DEFAULT, this);

    private FilterSet filters = FilterSet.EMPTY;
    private long deltaCount;

    private EngineWarmup(Size size) {
        this.size = size;
        records = new byte[PARTITION_COUNT][size.trucksPerPartition][];
    }

    /** Returns the number of answer deltas that the engines produced. */
    public static long runEngines(Size size) {
        return new EngineWarmup(size).runRounds();
    }

    @Override
    public void sendFilters(long subscriptionId, byte[] difference) {
        filters = filters.applyDifference(difference);
    }

    @Override
    public void sendInventory(StreamId stream, byte[] inventory) {
        sources.get(stream.partition()).applyInventory(stream, inventory);
    }

    @Override
    public void resubscribe(StreamId stream) {
        throw new IllegalStateException("stream " + stream + " of the warm-up is blocked");
    }

    private long runRounds() {
        if (size == Size.FULL) {
            new MassChangeWarmup(TILE, LAT_E7, LON_E7).runRounds();
        }
        IntStream.range(0, PARTITION_COUNT).forEach(this::startPartition);
        for (int round = 1; round <= size.roundCount; round++) {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                updateTrucks(partition, round);
            }
            if (round % ROUNDS_PER_TERM == 0) {
                int term = 1 + round / ROUNDS_PER_TERM;
                sources.set(term % PARTITION_COUNT, startLeader(term % PARTITION_COUNT, term, round));
            }
            var _ = zone.advanceCut();
            if (round % ROUNDS_PER_RESUMPTION == 0) {
                resumeQueries();
            }
            for (int count = 0; count < MOVES_PER_ROUND && zone.isConsistent(); count++) {
                openOrMoveQuery();
            }
            deltaCount += frame.drainFrame(ZoneFrame.getDefaultInstance()).getDeltasCount();
        }
        if (size == Size.FULL) {
            new DenseWarmup(TILE, LAT_E7, LON_E7, true).runRounds(this::createQuery);
            new DenseWarmup(TILE, LAT_E7, LON_E7, false).runRounds(this::createQuery);
        }
        return deltaCount;
    }

    private void startPartition(int partition) {
        Arrays.setAll(
                records[partition],
                slot -> createRecord(
                        partition,
                        slot,
                        createCriteria(),
                        shiftRandomly(LAT_E7, REGION_RADIUS_E7),
                        shiftRandomly(LON_E7 + 2 * partition * REGION_RADIUS_E7, REGION_RADIUS_E7)));
        sources.add(startLeader(partition, 1, 0));
    }

    private CandidateSource<StreamId> startLeader(int partition, int term, long sequence) {
        CandidateSource<StreamId> source =
                new CandidateSource<>(sequence, records[partition].clone(), Map.of(), new ZoneSink());
        subscribeZone(source, partition, term);
        return source;
    }

    private void subscribeZone(CandidateSource<StreamId> source, int partition, long term) {
        streams[partition] = new StreamId(partition, term, 1);
        source.subscribe(streams[partition], TILE, "", () -> filters);
    }

    /** Replaces each query as the opening of a shadow does, and resumes it as a promotion does. */
    private void resumeQueries() {
        for (int index = 0; index < queries.size(); index++) {
            zone.closeQuery(queries.set(index, createQuery(drawParameters(index))));
        }
        zone.resumeQueries(queries);
        zone.resumeQueries(queries);
    }

    private void updateTrucks(int partition, long sequence) {
        int[] slots =
                random.ints(size.updatesPerRound, 0, size.trucksPerPartition).toArray();
        byte[][] updated = new byte[slots.length][];
        for (int index = 0; index < slots.length; index++) {
            byte[] record = records[partition][slots[index]];
            updated[index] = createRecord(
                    partition,
                    slots[index],
                    random.nextInt(5) == 0 ? createCriteria() : TruckRecord.getCriteria(record),
                    shiftRandomly(TruckRecord.getLatE7(record, 0), STEP_E7),
                    shiftRandomly(TruckRecord.getLonE7(record, 0), STEP_E7));
            records[partition][slots[index]] = updated[index];
        }
        sources.get(partition).applyEntry(sequence, slots, updated, Map.of());
        sources.get(partition).sealBatches();
    }

    private void openOrMoveQuery() {
        deltaLog.discardBefore(deltaLog.getEndAddress());
        int index = queries.size() < QUERY_COUNT ? queries.size() : random.nextInt(QUERY_COUNT);
        if (index == queries.size()) {
            queries.add(createQuery(drawParameters(index)));
            zone.openQueries(List.of(queries.getLast()));
        } else {
            zone.moveQuery(queries.get(index), drawParameters(index));
        }
    }

    private Query createQuery(QueryParameters parameters) {
        DeltaBuffer buffer = new DeltaBuffer(parameters, deltaLog);
        buffer.attachOutput(frame, OpenQuery.getDefaultInstance(), null);
        return new Query(parameters, buffer);
    }

    private QueryParameters drawParameters(int index) {
        return new QueryParameters(
                Point.fromE7(shiftRandomly(LAT_E7, REGION_RADIUS_E7), shiftRandomly(LON_E7, REGION_RADIUS_E7)),
                random.nextDouble(0.05, 0.9),
                index % 50 == 1 ? createCriteria() : Criteria.WORST,
                index % 50 == 2 ? Point.convertToSquaredChord(100) : Long.MAX_VALUE,
                index % 50 == 0);
    }

    /** A higher rating and more hours cost more, so that many trucks are unbeaten. */
    private long createCriteria() {
        int rating = random.nextInt(100, Criteria.MAX_RATING);
        int hours = random.nextInt(1_100);
        return Criteria.pack(2 * rating + hours + random.nextInt(1_000, 1_600), rating, hours);
    }

    private byte[] createRecord(int partition, int slot, long criteria, int latE7, int lonE7) {
        byte[] id = (partition + "-" + slot).getBytes(StandardCharsets.UTF_8);
        int fixCount = random.nextInt(1, 12);
        byte[] record = TruckRecord.allocate(id, new byte[0], criteria, 0, fixCount);
        for (int fix = 0; fix < fixCount; fix++) {
            TruckRecord.setFix(
                    record, fix, shiftRandomly(latE7, CLOUD_RADIUS_E7), shiftRandomly(lonE7, CLOUD_RADIUS_E7), 1 + fix);
        }
        return record;
    }

    /** Small shifts are the most likely, which gives dense and sparse areas. */
    private int shiftRandomly(int valueE7, int maxShiftE7) {
        return valueE7 + (int) (maxShiftE7 * Math.pow(random.nextDouble(-1, 1), 3));
    }

    private final class ZoneSink implements CandidateSource.Sink<StreamId> {
        @Override
        public void onBatch(
                StreamId stream,
                CandidateBatch.Kind kind,
                long sequence,
                long generation,
                Map<Integer, Long> dependencies,
                byte[] batch) {
            zone.getAssembler()
                    .receiveBatch(new CandidateBatch(stream, kind, sequence, generation, dependencies, batch));
        }

        @Override
        public void onSealed() {}
    }
}

package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.engine.candidate.CandidateSource;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The engines of all partitions and zones on one thread. A batch or a feedback message arrives at its receiver's next
 * tick. The subscription of a stream is the index of its zone.
 */
final class EngineCluster implements Zone.Upstream {
    private final TileMap zoneMap;
    private final List<CandidateSource<Integer>> sources = new ArrayList<>();
    private final List<Zone> zones = new ArrayList<>();
    private final List<CandidateBatch> pendingBatches = new ArrayList<>();
    private final List<Runnable> pendingFeedback = new ArrayList<>();
    private long sequence;

    /** Returns once each zone has published its first cut. */
    EngineCluster(PartitionedFleet fleet, int zoneCount, int reserveDepth) {
        zoneMap = new TileMap(fleet.getPositionSample(), zoneCount);
        List<Tile> tiles = zoneMap.getTiles();
        tiles.forEach(tile -> zones.add(new Zone(tile, fleet.getPartitionCount(), reserveDepth, this)));
        for (int partition = 0; partition < fleet.getPartitionCount(); partition++) {
            CandidateSource<Integer> source =
                    new CandidateSource<>(sequence, fleet.copyRecords(partition), Map.of(), new BatchSink(partition));
            sources.add(source);
            for (int zone = 0; zone < zoneCount; zone++) {
                source.subscribe(zone, tiles.get(zone), "");
            }
            source.sealBatches();
        }
        tickZones();
    }

    List<Zone> getZones() {
        return zones;
    }

    Zone findZone(Point pickup) {
        return zones.get(zoneMap.findIndex(FacePoint.project(pickup.toDirection())));
    }

    long countShippedChanges() {
        return sources.stream()
                .mapToLong(source -> source.getCounters().getShippedCount())
                .sum();
    }

    long countRefetches() {
        return zones.stream().mapToLong(Zone::getRefetchCount).sum();
    }

    /** Applies the pending feedback and {@code entries}, one for each partition, and seals the batches. */
    void tickPartitions(List<PartitionedFleet.Entry> entries) {
        pendingFeedback.forEach(Runnable::run);
        pendingFeedback.clear();
        sequence++;
        for (int partition = 0; partition < sources.size(); partition++) {
            CandidateSource<Integer> source = sources.get(partition);
            PartitionedFleet.Entry entry = entries.get(partition);
            if (!entry.slots().isEmpty()) {
                source.applyEntry(
                        sequence, entry.slots().toIntArray(), entry.records().toArray(new byte[0][]), Map.of());
            }
            source.sealBatches();
        }
    }

    /** Afterwards, the cut of each consistent zone includes every entry so far. */
    void tickZones() {
        pendingBatches.forEach(
                batch -> zones.get((int) batch.stream().subscription()).receiveBatch(batch));
        pendingBatches.clear();
        zones.forEach(Zone::advanceCut);
    }

    @Override
    public void sendFeedback(StreamId stream, byte[] feedback) {
        pendingFeedback.add(() -> sources.get(stream.partition()).applyFeedback((int) stream.subscription(), feedback));
    }

    @Override
    public void resubscribe(StreamId stream) {
        throw new IllegalStateException("stream " + stream + " exceeded the zone's queue limit; use more partitions");
    }

    private final class BatchSink implements CandidateSource.Sink<Integer> {
        private final int partition;

        BatchSink(int partition) {
            this.partition = partition;
        }

        @Override
        public void onBatch(
                Integer zone, boolean isSnapshot, long batchSequence, Map<Integer, Long> dependencies, byte[] changes) {
            pendingBatches.add(new CandidateBatch(
                    new StreamId(partition, 1, zone), isSnapshot, batchSequence, dependencies, changes));
        }

        @Override
        public void onSealed() {}
    }
}

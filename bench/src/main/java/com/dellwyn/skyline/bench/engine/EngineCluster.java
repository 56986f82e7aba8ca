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
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The engines of all partitions and zones in one process. A batch or a feedback message arrives at its receiver's next
 * tick. The subscription of a stream is the index of its zone.
 */
final class EngineCluster implements Zone.Upstream {
    private final TileMap zoneMap;
    private final List<CandidateSource<Integer>> sources = new ArrayList<>();
    private final List<Zone> zones = new ArrayList<>();
    private final List<Queue<CandidateBatch>> pendingBatches = new ArrayList<>();
    private final List<Queue<Runnable>> pendingFeedback = new ArrayList<>();
    private long sequence;

    /** Returns once each zone has published its first cut. */
    EngineCluster(PartitionedFleet fleet, int zoneCount, int reserveDepth) {
        zoneMap = new TileMap(fleet.getPositionSample(), zoneCount);
        List<Tile> tiles = zoneMap.getTiles();
        tiles.forEach(tile -> zones.add(new Zone(tile, fleet.getPartitionCount(), reserveDepth, this)));
        tiles.forEach(_ -> pendingBatches.add(new ConcurrentLinkedQueue<>()));
        for (int partition = 0; partition < fleet.getPartitionCount(); partition++) {
            sources.add(
                    new CandidateSource<>(sequence, fleet.copyRecords(partition), Map.of(), new BatchSink(partition)));
            pendingFeedback.add(new ConcurrentLinkedQueue<>());
        }
        sources.parallelStream().forEach(source -> {
            for (int zone = 0; zone < zoneCount; zone++) {
                source.subscribe(zone, tiles.get(zone), "");
            }
            source.sealBatches();
        });
        tickZones(new CpuTimer());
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
    void tickPartitions(List<PartitionedFleet.Entry> entries, CpuTimer timer) {
        sequence++;
        timer.timeTasks(sources.size(), partition -> {
            pendingFeedback.get(partition).forEach(Runnable::run);
            pendingFeedback.get(partition).clear();
            CandidateSource<Integer> source = sources.get(partition);
            PartitionedFleet.Entry entry = entries.get(partition);
            if (!entry.slots().isEmpty()) {
                source.applyEntry(
                        sequence, entry.slots().toIntArray(), entry.records().toArray(new byte[0][]), Map.of());
            }
            source.sealBatches();
        });
    }

    /** Afterwards, the cut of each consistent zone includes every entry so far. */
    void tickZones(CpuTimer timer) {
        timer.timeTasks(zones.size(), zone -> {
            pendingBatches.get(zone).forEach(zones.get(zone)::receiveBatch);
            pendingBatches.get(zone).clear();
            zones.get(zone).advanceCut();
        });
    }

    @Override
    public void sendFeedback(StreamId stream, byte[] feedback) {
        pendingFeedback
                .get(stream.partition())
                .add(() -> sources.get(stream.partition()).applyFeedback((int) stream.subscription(), feedback));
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
            pendingBatches
                    .get(zone)
                    .add(new CandidateBatch(
                            new StreamId(partition, 1, zone), isSnapshot, batchSequence, dependencies, changes));
        }

        @Override
        public void onSealed() {}
    }
}

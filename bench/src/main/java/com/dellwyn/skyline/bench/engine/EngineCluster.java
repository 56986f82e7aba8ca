package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.candidate.CandidateSource;
import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The engines of all partitions and zones in one process. A batch or a feedback message arrives at its receiver's next
 * tick. The subscription of a stream is the index of its zone, and the sequence of an entry is its virtual time in ms.
 */
final class EngineCluster implements Upstream {
    private final TileMap zoneMap;
    private final List<CandidateSource<Integer>> sources = new ArrayList<>();
    private final List<Zone> zones = new ArrayList<>();
    private final List<Queue<CandidateBatch>> pendingBatches = new ArrayList<>();
    private final List<Queue<Runnable>> pendingInventories = new ArrayList<>();

    /** By zone, the filters that all partitions share, as those of one node do. */
    private final FilterSet[] filters;

    /** By partition, the sequence of its last entry. */
    private final long[] sequences;

    /** By zone, the last cut that it published. */
    private final long[][] publishedCuts;

    /** Returns once each zone has published its first cut. Adds the CPU time of that load to {@code loadTimer}. */
    EngineCluster(PartitionedFleet fleet, int zoneCount, int reserveDepth, CpuTimer loadTimer) {
        sequences = new long[fleet.getPartitionCount()];
        zoneMap = new TileMap(fleet.getPositionSample(), zoneCount);
        publishedCuts = new long[zoneCount][];
        filters = new FilterSet[zoneCount];
        Arrays.fill(filters, FilterSet.EMPTY);
        List<Tile> tiles = zoneMap.getTiles();
        tiles.forEach(tile -> zones.add(new Zone(
                tile, fleet.getPartitionCount(), ZoneAssembler.Settings.DEFAULT.withFilterDepth(reserveDepth), this)));
        tiles.forEach(_ -> pendingBatches.add(new ConcurrentLinkedQueue<>()));
        for (int partition = 0; partition < fleet.getPartitionCount(); partition++) {
            byte[] @Nullable [] records = fleet.copyRecords(partition);
            sources.add(new CandidateSource<>(0, records, Map.of(), new BatchSink(partition)));
            pendingInventories.add(new ConcurrentLinkedQueue<>());
        }
        loadTimer.timeTasks(sources.size(), partition -> {
            CandidateSource<Integer> source = sources.get(partition);
            for (int zone = 0; zone < zoneCount; zone++) {
                int index = zone;
                source.subscribe(zone, tiles.get(zone), "", () -> filters[index]);
            }
            source.sealBatches();
        });
        tickZones(loadTimer);
        while (!zones.stream().allMatch(Zone::isConsistent)) {
            loadTimer.timeTasks(sources.size(), partition -> {
                applyInventories(partition);
                sources.get(partition).sealBatches();
            });
            tickZones(loadTimer);
        }
    }

    List<Zone> getZones() {
        return zones;
    }

    Zone findZone(Point pickup) {
        return zones.get(zoneMap.findIndex(FacePoint.project(pickup.toDirection())));
    }

    /** Returns the cut at which the answers of {@code zone} are exact. The caller must not modify it. */
    long[] getPublishedCut(Zone zone) {
        return publishedCuts[zones.indexOf(zone)];
    }

    /** Returns whether the published cut of {@code zone} includes every entry so far. */
    boolean isCutCurrent(Zone zone) {
        return Arrays.equals(getPublishedCut(zone), sequences);
    }

    /** Returns the lowest sequence in any zone's published cut. */
    long findOldestPublishedSequence() {
        return Arrays.stream(publishedCuts).flatMapToLong(Arrays::stream).min().orElseThrow();
    }

    long countShippedChanges() {
        return sources.stream()
                .mapToLong(source -> source.getCounters().getShippedCount())
                .sum();
    }

    long countRefetches() {
        return zones.stream()
                .mapToLong(zone -> zone.getAssembler().getRefetchCount())
                .sum();
    }

    /** Applies the pending feedback and {@code entries}, one for each partition, and seals the batches. */
    void tickPartitions(long sequence, List<PartitionedFleet.Entry> entries, CpuTimer timer) {
        timer.timeTasks(sources.size(), partition -> {
            applyInventories(partition);
            CandidateSource<Integer> source = sources.get(partition);
            PartitionedFleet.Entry entry = entries.get(partition);
            if (!entry.slots().isEmpty()) {
                sequences[partition] = sequence;
                source.applyEntry(
                        sequence, entry.slots().toIntArray(), entry.records().toArray(new byte[0][]), Map.of());
            }
            source.sealBatches();
        });
    }

    /**
     * Advances each zone's cut once. Throws an AssertionError if it lags without a refetch.
     */
    void tickZones(CpuTimer timer) {
        timer.timeTasks(zones.size(), index -> {
            Zone zone = zones.get(index);

            pendingBatches.get(index).forEach(zone.getAssembler()::receiveBatch);
            pendingBatches.get(index).clear();
            long[] cut = zone.advanceCut();
            if (cut != null) {
                publishedCuts[index] = cut;
            }
            if (zone.isConsistent() && !zone.getAssembler().isRefetching() && !isCutCurrent(zone)) {
                throw new AssertionError("zone %d has no refetch, but its cut is %s instead of %s"
                        .formatted(index, Arrays.toString(publishedCuts[index]), Arrays.toString(sequences)));
            }
        });
    }

    @Override
    public void sendFilters(long subscription, byte[] difference) {
        filters[(int) subscription] = filters[(int) subscription].applyDifference(difference);
    }

    @Override
    public void sendInventory(StreamId stream, byte[] inventory) {
        pendingInventories
                .get(stream.partition())
                .add(() -> sources.get(stream.partition()).applyInventory((int) stream.subscription(), inventory));
    }

    @Override
    public void resubscribe(StreamId stream) {
        throw new IllegalStateException("stream " + stream + " exceeded the zone's queue limit; use more partitions");
    }

    private void applyInventories(int partition) {
        pendingInventories.get(partition).forEach(Runnable::run);
        pendingInventories.get(partition).clear();
    }

    private final class BatchSink implements CandidateSource.Sink<Integer> {
        private final int partition;

        BatchSink(int partition) {
            this.partition = partition;
        }

        @Override
        public void onBatch(
                Integer zone,
                CandidateBatch.Kind kind,
                long batchSequence,
                long generation,
                Map<Integer, Long> dependencies,
                byte[] changes) {
            pendingBatches
                    .get(zone)
                    .add(new CandidateBatch(
                            new StreamId(partition, 1, zone), kind, batchSequence, generation, dependencies, changes));
        }

        @Override
        public void onSealed() {}
    }
}

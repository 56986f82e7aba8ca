package com.dellwyn.skyline.bench.engine;

import com.dellwyn.skyline.engine.assembly.Upstream;
import com.dellwyn.skyline.engine.assembly.ZoneAssembler;
import com.dellwyn.skyline.engine.candidate.CandidateSource;
import com.dellwyn.skyline.engine.candidate.ShippingCounters;
import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.engine.geometry.Point;
import com.dellwyn.skyline.engine.geometry.Tile;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CutChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import com.dellwyn.skyline.engine.zone.MemoryBudget;
import com.dellwyn.skyline.engine.zone.Zone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The engines of all partitions and zones in one process. A batch or a feedback message arrives at its receiver's next
 * tick. The subscription of a stream is the index of its zone, and the sequence of an entry is its virtual time in ms.
 */
final class EngineCluster implements Upstream {

    private final TileMap zoneMap;
    private final List<Tile> tiles;
    private final List<CandidateSource<Integer>> sources = new ArrayList<>();
    private final List<Zone> zones = new ArrayList<>();
    private final List<SpanTimer> spanTimers = new ArrayList<>();
    private final List<Queue<CandidateBatch>> pendingBatches = new ArrayList<>();
    private final List<Queue<Runnable>> pendingInventories = new ArrayList<>();

    /** By zone, the filters that all partitions share, as those of one node do. */
    private final FilterSet[] filters;

    /** By partition, the sequence of its last entry. */
    private final long[] sequences;

    /** By zone, the last cut that it published. */
    private final long[][] publishedCuts;

    private final LongAdder snapshotByteCount = new LongAdder();
    private final Map<Integer, Consumer<CutChanges>> cutListeners = new HashMap<>();
    private long term;

    /** By zone, the cost of its steps since {@link #startSpans}, or null before that. */
    private SpanTimer.Cost @Nullable [] spans;

    /** Returns once each zone has published its first cut. Adds the CPU time of that load to {@code loadTimer}. */
    EngineCluster(PartitionedFleet fleet, int zoneCount, int reserveDepth, CpuTimer loadTimer) {
        this(fleet, zoneCount, Integer.MAX_VALUE, reserveDepth, loadTimer);
    }

    /** The same with at most {@code maxLoadedCount} of the zones, at even intervals of their indices. */
    EngineCluster(PartitionedFleet fleet, int zoneCount, int maxLoadedCount, int reserveDepth, CpuTimer loadTimer) {
        sequences = new long[fleet.getPartitionCount()];
        zoneMap = TileMap.createZones(fleet.getPositionSample(), zoneCount);
        int tileCount = zoneMap.getTiles().size();
        int loadedCount = Math.min(maxLoadedCount, tileCount);
        publishedCuts = new long[loadedCount][];
        filters = new FilterSet[loadedCount];
        Arrays.fill(filters, FilterSet.EMPTY);
        tiles = IntStream.range(0, loadedCount)
                .mapToObj(index -> zoneMap.getTiles().get((2 * index + 1) * tileCount / (2 * loadedCount)))
                .toList();
        ZoneAssembler.Settings settings = ZoneAssembler.Settings.DEFAULT.withFilterDepth(reserveDepth);
        for (Tile tile : tiles) {
            spanTimers.add(new SpanTimer());
            zones.add(new Zone(tile, sequences.length, settings, this, spanTimers.getLast(), MemoryBudget.UNLIMITED));
            zones.getLast().getAssembler().setDigestKey(zones.size());
        }
        tiles.forEach(_ -> pendingBatches.add(new ConcurrentLinkedQueue<>()));
        IntStream.range(0, sequences.length).forEach(_ -> pendingInventories.add(new ConcurrentLinkedQueue<>()));
        replaceLeaders(fleet, sequences.length, loadTimer, loadTimer);
    }

    /** Gives the first {@code count} partitions a new leader, and returns once every zone has a cut with its streams. */
    void replaceLeaders(PartitionedFleet fleet, int count, CpuTimer partitionTimer, CpuTimer zoneTimer) {
        term++;
        for (int partition = 0; partition < count; partition++) {
            var source = createSource(fleet, partition, term);
            IntStream.range(0, zones.size())
                    .forEach(zone -> source.subscribe(zone, tiles.get(zone), "", () -> filters[zone]));
            if (partition < sources.size()) {
                sources.set(partition, source);
            } else {
                sources.add(source);
            }
        }
        // The first round has the announcements, and the second the snapshots.
        for (int round = 0; round < 2 || !zones.stream().allMatch(Zone::isConsistent); round++) {
            partitionTimer.timeTasks(sources.size(), partition -> {
                applyInventories(partition);
                sources.get(partition).sealBatches();
            });
            tickZones(zoneTimer, zoneTimer);
        }
    }

    List<Zone> getZones() {
        return zones;
    }

    Tile getTile(int zoneIndex) {
        return tiles.get(zoneIndex);
    }

    void setCutListener(int zoneIndex, Consumer<CutChanges> listener) {
        cutListeners.put(zoneIndex, listener);
    }

    /** Returns false for a pickup that is far from every truck's first position, where there is no zone. */
    boolean hasZone(Point pickup) {
        return zoneMap.covers(FacePoint.project(pickup.toDirection()));
    }

    Zone findZone(Point pickup) {
        Tile tile = zoneMap.getTiles().get(zoneMap.findIndex(FacePoint.project(pickup.toDirection())));
        return zones.get(tiles.indexOf(tile));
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
        return sumCounters(ShippingCounters::getShippedCount);
    }

    long sumCounters(ToLongFunction<ShippingCounters> counter) {
        return sources.stream()
                .map(CandidateSource::getCounters)
                .mapToLong(counter)
                .sum();
    }

    long countSnapshotBytes() {
        return snapshotByteCount.sum();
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
            if (!entries.get(partition).slots().isEmpty()) {
                sequences[partition] = sequence;
            }
            tickSource(sources.get(partition), sequence, entries.get(partition));
        });
    }

    /**
     * Advances each zone's cut once. Throws an AssertionError if it lags without a refetch.
     */
    void tickZones(CpuTimer assemblyTimer, CpuTimer evaluationTimer) {
        @Nullable CutChanges[] entries = new CutChanges[zones.size()];
        IntStream.range(0, zones.size()).parallel().forEach(index -> {
            Zone zone = zones.get(index);
            runStep(zone, assemblyTimer, () -> {
                pendingBatches.get(index).forEach(zone.getAssembler()::receiveBatch);
                pendingBatches.get(index).clear();
                entries[index] = zone.getAssembler().assembleCut();
                zone.reportLoadingUsage();
            });
            CutChanges entry = entries[index];
            if (entry != null) {
                runStep(zone, evaluationTimer, () -> zone.applyChanges(entry));
                publishedCuts[index] = entry.cut();
                cutListeners.getOrDefault(index, _ -> {}).accept(entry);
            }
            if (zone.isConsistent() && !zone.getAssembler().isRefetching() && !isCutCurrent(zone)) {
                throw new AssertionError("zone %d has no refetch, but its cut is %s instead of %s"
                        .formatted(index, Arrays.toString(publishedCuts[index]), Arrays.toString(sequences)));
            }
        });
    }

    /** Runs {@code step} of {@code zone}. Calls for different zones may be concurrent. */
    void runStep(Zone zone, CpuTimer timer, Runnable step) {
        SpanTimer.Cost[] costs = spans;
        if (costs == null) {
            timer.timeTask(step);
            return;
        }
        int index = zones.indexOf(zone);
        timer.timeTask(
                () -> costs[index] = costs[index].add(spanTimers.get(index).timeStep(step)));
    }

    /** Starts to add up what the steps of each zone would take on idle cores, and returns the array that holds the sums. */
    SpanTimer.Cost[] startSpans() {
        spans = new SpanTimer.Cost[zones.size()];
        Arrays.fill(spans, new SpanTimer.Cost(0, 0));
        return spans;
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

    private CandidateSource<Integer> createSource(PartitionedFleet fleet, int partition, long sourceTerm) {
        return new CandidateSource<>(
                sequences[partition], fleet.copyRecords(partition), Map.of(), new BatchSink(partition, sourceTerm));
    }

    private static void tickSource(CandidateSource<Integer> source, long sequence, PartitionedFleet.Entry entry) {
        if (!entry.slots().isEmpty()) {
            source.applyEntry(
                    sequence, entry.slots().toIntArray(), entry.records().toArray(new byte[0][]), Map.of());
        }
        source.sealBatches();
    }

    private void applyInventories(int partition) {
        pendingInventories.get(partition).forEach(Runnable::run);
        pendingInventories.get(partition).clear();
    }

    private final class BatchSink implements CandidateSource.Sink<Integer> {
        private final int partition;
        private final long streamTerm;

        BatchSink(int partition, long streamTerm) {
            this.streamTerm = streamTerm;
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
            snapshotByteCount.add(kind == CandidateBatch.Kind.SNAPSHOT ? changes.length : 0);
            pendingBatches
                    .get(zone)
                    .add(new CandidateBatch(
                            new StreamId(partition, streamTerm, zone),
                            kind,
                            batchSequence,
                            generation,
                            dependencies,
                            changes));
        }

        @Override
        public void onSealed() {}
    }
}

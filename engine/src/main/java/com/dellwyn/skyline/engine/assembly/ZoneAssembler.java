package com.dellwyn.skyline.engine.assembly;

import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.engine.feedback.ZoneFeedback;
import com.dellwyn.skyline.engine.geometry.Area;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.storage.TruckStore;
import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.CutChanges;
import com.dellwyn.skyline.engine.stream.PartitionSummary;
import com.dellwyn.skyline.engine.stream.StreamId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the candidate streams of all partitions into cuts that are causally closed, and in which every
 * hidden truck has a witness. Not thread-safe.
 */
public final class ZoneAssembler {
    private static final int REFERENCE_SAMPLE_COUNT = 1_000;

    /** A refetch or a burst can be as large as a snapshot. */
    private static final int MIN_LARGE_BATCH_BYTES = 64 << 10;

    /** A new reference costs a refetch, so it must be this share of the zone's radius from the old one. */
    private static final double MIN_REFERENCE_SHIFT = 0.1;

    /**
     * How a zone uses feedback.
     *
     * @param filterDepth the filters that must cover a truck to hide it; 0 turns feedback off
     * @param firstWaveTruckCount the size of the partitions that an empty zone loads before it has filters
     */
    public record Settings(int filterDepth, int firstWaveTruckCount) {
        public static final Settings DEFAULT = new Settings(ZoneFeedback.DEFAULT_DEPTH, 200_000);

        public Settings withFilterDepth(int depth) {
            return new Settings(depth, firstWaveTruckCount);
        }

        public Settings withMaxFirstWave(long maxTruckCount) {
            return new Settings(filterDepth, Math.clamp(maxTruckCount, 1, firstWaveTruckCount));
        }
    }

    private final Area area;
    private final Upstream upstream;
    private final BatchQueues queues;
    private final ZoneFeedback feedback;
    private final CandidateStore store;
    private PartitionMirror[] mirrors;
    private final LoadOrder loadOrder;
    private @Nullable StreamId[] streams;
    private final BitSet awaitsInventory = new BitSet();
    private final byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];

    /** By subscription with a current stream, the filters that its node holds. */
    private Map<Long, FilterSet> sentFilters = Map.of();

    private long @Nullable [] publishedCut;

    /** The partitions from this one on are new, and no applied batch has a truck of theirs or depends on them. */
    private int cutLength;

    private IntConsumer batchListener = _ -> {};

    private boolean hasUncheckedBatches;

    private int epochStride = 1;
    private int referenceTruckCount;
    private long refetchCount;

    /** The caller applies each {@link CutChanges} to {@code publishedTrucks} before the next {@link #assembleCut}. */
    public ZoneAssembler(
            Area area, int partitionCount, Settings settings, TruckStore publishedTrucks, Upstream upstream) {
        this.area = area;
        this.upstream = upstream;
        queues = new BatchQueues(partitionCount);
        feedback = new ZoneFeedback(area, settings.filterDepth());
        store = new CandidateStore(publishedTrucks, feedback::putTruck);
        loadOrder = new LoadOrder(partitionCount, settings.firstWaveTruckCount());
        streams = new StreamId[partitionCount];
        cutLength = partitionCount;
        mirrors = new PartitionMirror[partitionCount];
        Arrays.setAll(mirrors, partition -> new PartitionMirror(partition, store));
    }

    /** Sets the key of the digests in this zone's inventories, which no writer may know. Call it before the first batch. */
    public void setDigestKey(long key) {
        store.setDigestKey(key);
    }

    /** {@code byteCountListener} gets the length of each snapshot, and of each other large batch, before it is decoded. */
    public void setBatchListener(IntConsumer byteCountListener) {
        batchListener = byteCountListener;
    }

    /** Makes later cuts those of the epochs that are multiples of {@code stride}, a power of two. */
    public void setEpochStride(int stride) {
        epochStride = stride;
    }

    /** Reports the time since the last call. Without it, cuts never go on without a partition. */
    public void recordElapsedTime(long elapsedMs) {
        queues.recordElapsedTime(elapsedMs);
    }

    /** Returns the epoch of the applied batches. It also rises while no partition changes. */
    public long getEpoch() {
        return queues.getEpoch();
    }

    /** Must precede the batches of partitions that were added. Cuts get longer only when those have an effect. */
    public void growPartitionCount(int partitionCount) {
        int previousCount = mirrors.length;
        if (partitionCount <= previousCount) {
            return;
        }
        queues.growPartitionCount(partitionCount);
        loadOrder.growPartitionCount(partitionCount);
        streams = Arrays.copyOf(streams, partitionCount);
        mirrors = Arrays.copyOf(mirrors, partitionCount);
        IntStream.range(previousCount, partitionCount)
                .forEach(partition -> mirrors[partition] = new PartitionMirror(partition, store));
    }

    /** Queues a batch for {@link #assembleCut}. The batches of one stream must arrive in order and without gaps. */
    public void receiveBatch(CandidateBatch batch) {
        StreamId stream = batch.stream();
        growPartitionCount(findHighestDependency(batch) + 1);
        switch (queues.addBatch(batch)) {
            case SEND_INVENTORY -> {
                streams[stream.partition()] = stream;
                awaitsInventory.set(stream.partition());
                loadOrder.addPartition(stream.partition(), PartitionSummary.decode(batch.changes()));
            }
            case RESUBSCRIBE -> upstream.resubscribe(stream);
            case NONE -> {}
        }
    }

    /** Applies the queued batches that form a closed cut, sends feedback, and returns the changes of the next cut, or null. */
    public @Nullable CutChanges assembleCut() {
        hasUncheckedBatches |= queues.releaseBatches(epochStride, this::applyBatch);
        if (store.getTruckCount() > 2 * referenceTruckCount) {
            reviewReference();
        }
        boolean isSupported = false;
        if (hasUncheckedBatches && queues.isComplete()) {
            hasUncheckedBatches = false;
            isSupported = checkSupport();
        } else {
            feedback.updateFilters();
        }
        sendFeedback();
        if (!isSupported) {
            return null;
        }
        publishedCut = Arrays.copyOf(queues.copyCut(), cutLength);
        return store.drainChanges(publishedCut);
    }

    /** Measures the filters' distances against {@code reference}, and retracts all filters. Any reference gives the same answers. */
    public void moveReference(Direction reference) {
        feedback.replaceReference(reference);
        store.streamSlots().forEach(slot -> feedback.putTruck(slot, store.readTruck(slot, buffer)));
    }

    /** Returns a number above every slot in use, which never decreases. */
    public int getSlotLimit() {
        return store.getSlotLimit();
    }

    public int getCandidateCount() {
        return store.getTruckCount();
    }

    /** Returns the heap usage of the batches and candidates that wait for a cut. */
    public long countUnpublishedBytes() {
        return queues.getQueuedBytes() + store.countChangedBytes();
    }

    public int getFilterCount() {
        return feedback.getFilterCount();
    }

    /** Returns whether the applied batches wait for the retraction of a filter. */
    public boolean isRefetching() {
        return feedback.isRefetching();
    }

    /** Returns how often a cut after the first had to wait for the retraction of a filter. */
    public long getRefetchCount() {
        return refetchCount;
    }

    /** Returns how often refetches followed each other for so long that all filters were suspended. */
    public long getSuspensionCount() {
        return feedback.getSuspensionCount();
    }

    private void applyBatch(CandidateBatch batch) {
        if (batch.kind() == CandidateBatch.Kind.SNAPSHOT || batch.changes().length >= MIN_LARGE_BATCH_BYTES) {
            batchListener.accept(batch.changes().length);
        }
        int partition = batch.stream().partition();
        mirrors[partition].applyBatch(batch);
        if (findHighestDependency(batch) >= cutLength || (partition >= cutLength && !mirrors[partition].isEmpty())) {
            cutLength = mirrors.length;
        }
    }

    private static int findHighestDependency(CandidateBatch batch) {
        return batch.dependencies().isEmpty()
                ? -1
                : Collections.max(batch.dependencies().keySet());
    }

    private boolean checkSupport() {
        boolean wasRefetching = feedback.isRefetching();
        boolean isSupported = feedback.checkSupport(Arrays.stream(mirrors)
                .mapToLong(PartitionMirror::getOldestGeneration)
                .min()
                .orElseThrow());
        refetchCount += isSupported || wasRefetching || publishedCut == null ? 0 : 1;
        return isSupported;
    }

    /** Moves the reference to the median of the trucks that are inside the zone, unless it is near that. */
    private void reviewReference() {
        referenceTruckCount = store.getTruckCount();
        int step = referenceTruckCount / REFERENCE_SAMPLE_COUNT + 1;
        List<Ball> sample = store.streamSlots()
                .filter(slot -> slot % step == 0)
                .mapToObj(slot -> Candidate.getBall(store.readTruck(slot, buffer)))
                .filter(ball -> area.measureDepth(ball.x(), ball.y(), ball.z()) >= 0)
                .toList();
        if (sample.isEmpty()) {
            return;
        }
        Direction median = Direction.normalize(
                findMedian(sample, Ball::x), findMedian(sample, Ball::y), findMedian(sample, Ball::z));
        if (feedback.getReference().computeChord(median.x(), median.y(), median.z())
                > MIN_REFERENCE_SHIFT * area.getRadius()) {
            moveReference(median);
        }
    }

    private static double findMedian(List<Ball> balls, ToDoubleFunction<Ball> coordinate) {
        return balls.stream().mapToDouble(coordinate).sorted().toArray()[balls.size() / 2];
    }

    /** The filters precede the inventories, so that each snapshot uses them. */
    private void sendFeedback() {
        loadOrder.advanceWave(queues::hasSnapshot);
        FilterSet filters = feedback.getFilters();
        Map<Long, FilterSet> previousFilters = sentFilters;
        IdentityHashMap<FilterSet, byte[]> differences = new IdentityHashMap<>();
        sentFilters = new HashMap<>();
        for (StreamId stream : streams) {
            if (stream == null || !loadOrder.isAdmitted(stream.partition())) {
                continue;
            }
            FilterSet base = previousFilters.getOrDefault(stream.subscription(), FilterSet.EMPTY);
            if (sentFilters.put(stream.subscription(), filters) == null
                    && base.getGeneration() != filters.getGeneration()) {
                upstream.sendFilters(
                        stream.subscription(), differences.computeIfAbsent(base, filters::encodeDifference));
            }
            if (awaitsInventory.get(stream.partition())) {
                awaitsInventory.clear(stream.partition());
                upstream.sendInventory(stream, mirrors[stream.partition()].startStream(filters.getGeneration()));
            }
        }
    }
}

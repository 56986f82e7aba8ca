package com.dellwyn.skyline.engine.candidate;

import static com.dellwyn.skyline.engine.candidate.TruckStates.CHANGED;
import static com.dellwyn.skyline.engine.candidate.TruckStates.MINIMAL_WITNESSES;
import static com.dellwyn.skyline.engine.candidate.TruckStates.NEEDS_SEARCH;
import static com.dellwyn.skyline.engine.candidate.TruckStates.NEW_BOUNDS;
import static com.dellwyn.skyline.engine.candidate.TruckStates.PRESENT;
import static com.dellwyn.skyline.engine.candidate.TruckStates.QUEUED;
import static com.dellwyn.skyline.engine.candidate.TruckStates.REACHES_OUTER_ZONE;
import static com.dellwyn.skyline.engine.candidate.TruckStates.WIDE;

import com.dellwyn.skyline.engine.certificate.Parallelism;
import com.dellwyn.skyline.engine.certificate.PerWorker;
import com.dellwyn.skyline.engine.feedback.FilterSet;
import com.dellwyn.skyline.engine.geometry.Ball;
import com.dellwyn.skyline.engine.geometry.Direction;
import com.dellwyn.skyline.engine.index.TruckIndex;
import com.dellwyn.skyline.engine.index.TruckTable;
import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.engine.model.TruckSelector;
import com.dellwyn.skyline.engine.storage.Prefetcher;
import com.dellwyn.skyline.engine.storage.TruckStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ships each truck of one selector to the zones for which it has no witness in its own partition, unless their filters hide it.
 *
 * <p>Invariant between batches: for each pickup of a zone that a truck does not reach, one of its listed witnesses dominates it
 * wherever both are within their {@link SafeRegions}. The {@link ReviewQueue} collects the trucks for which a batch may have broken that.
 *
 * <p>A <em>scattered</em> cloud has no witness for most zones and is a witness for few, so it stays out of the index and reaches all.
 * A pruner without certificates, which the {@link PrunerBudget} may require, treats every truck as scattered.
 * Streams use the slots of the partition, and all else here the rows of a {@link RowMap}.
 */
final class LocalPruner {
    /** The index, the state and the witnesses of a truck. SourceMemoryTest compares it with their arrays. */
    static final long BYTES_PER_TRUCK = 230;

    /** The state of a truck without a certificate, and its entries in the lists of a review. */
    static final long MIN_BYTES_PER_TRUCK = 110;

    /** The arrays grow by about this share at a time. */
    private static final double GROWTH_SHARE = 0.25;

    /** The buffers of one finder. */
    private static final int FIXED_BYTES = 16 << 10;

    private static final int REVIEWS_PER_TASK = 128;
    private static final int ROWS_PER_SCAN_TASK = 4_096;
    private static final float MAX_CLOUD_RADIUS = (float) (50_000 * Direction.METRE);

    final StreamSet streams;
    final boolean hasCertificates;
    private final TruckSelector selector;
    private final TruckStore trucks;
    private final Parallelism parallelism;
    private final ShippingCounters counters;
    private final RowMap rows;

    /** Has each truck's safe region and the worst criteria of its range. */
    private final TruckIndex index = new TruckIndex();

    private final TruckTable table = index.getTrucks();
    private final TruckStates states = new TruckStates();
    private final WitnessTable witnesses = new WitnessTable();
    private final PerWorker<WitnessFinder> finders;

    private final ReviewQueue queue;
    private final IntArrayList changedRows = new IntArrayList();

    private final IntArrayList slotBuffer = new IntArrayList();
    private int truckCount;

    /** The number of trucks for which memory has been reserved. */
    private int reservedTruckCount;

    /** Each started stream of {@code streams} must be up to date with {@code trucks}. */
    LocalPruner(
            TruckSelector selector,
            TruckStore trucks,
            StreamSet streams,
            Parallelism parallelism,
            ShippingCounters counters,
            boolean hasCertificates) {
        this.selector = selector;
        this.trucks = trucks;
        this.streams = streams;
        this.parallelism = parallelism;
        this.counters = counters;
        this.hasCertificates = hasCertificates;
        rows = new RowMap(!selector.selectsAll());
        finders = new PerWorker<>(_ -> new WitnessFinder(index, states, witnesses, streams));
        queue = new ReviewQueue(
                index, states, witnesses, cloud -> finders.getFirst().measureBorderDistance(cloud));
        states.reserveRows(0, streams.getWordCount());
        byte[] buffer = new byte[Candidate.MAX_BYTE_COUNT];
        for (int slot = 0; slot < trucks.getSlotLimit(); slot++) {
            putTruck(slot, trucks.contains(slot) ? trucks.readTruck(slot, buffer) : null);
        }
        queue.cancelSweep();
        for (int position = 0; position < changedRows.size(); position++) {
            int row = changedRows.getInt(position);
            states.setFlags(row, CHANGED, false);
            // So each stream is told whether the truck reaches it.
            for (int word = 0; word < streams.getWordCount(); word++) {
                states.setReachedWord(row, word, -1);
            }
        }
        changedRows.clear();
        reviewQueuedRows(true);
        reservedTruckCount = truckCount;
    }

    /** Sets the truck in {@code slot}, which the store already has, or removes it if {@code truck} is null. */
    void putTruck(int slot, byte @Nullable [] truck) {
        if (truck == null || !selector.matchesTruck(truck)) {
            int row = rows.findRow(slot);
            if (row != RowMap.NONE && row < states.getRowLimit() && states.hasFlag(row, PRESENT)) {
                states.setFlags(row, PRESENT, false);
                truckCount--;
                queue.removeFromIndex(row);
            }
            return;
        }
        int row = rows.obtainRow(slot);
        states.reserveRows(row + 1, streams.getWordCount());
        if (!states.hasFlag(row, CHANGED)) {
            changedRows.add(row);
        }
        truckCount += states.hasFlag(row, PRESENT) ? 0 : 1;
        states.setFlags(row, PRESENT | CHANGED, true);
        Ball cloud = Candidate.getBall(truck);
        if (!hasCertificates || cloud.radius() > MAX_CLOUD_RADIUS) {
            states.setFlags(row, WIDE, true);
            queue.removeFromIndex(row);
        } else {
            queue.updateBounds(row, TruckRecord.getCriteria(truck), cloud);
        }
    }

    /** Prepares calls of {@link #putTruck} for a group of {@code slots}. */
    void prefetchSlots(Prefetcher prefetcher, IntArrayList slots, int position) {
        if (selector.selectsAll()) {
            table.prefetchRows(prefetcher, slots, position);
            states.prefetchRows(prefetcher, slots, position);
        }
    }

    /** Brings the streams up to date with the trucks. */
    void updateStreams() {
        queue.queueAffectedRows();
        for (int position = 0; position < changedRows.size(); position++) {
            int row = changedRows.getInt(position);
            if (!states.hasFlag(row, QUEUED)) {
                forwardChange(row);
            }
        }
        ReviewQueue.clearList(changedRows);
        reviewQueuedRows(false);
    }

    /** Returns whether {@code filters} are a new generation for a started {@code stream}. Call it between batches. */
    boolean applyFilters(CandidateStream stream, FilterSet filters) {
        if (filters.getGeneration() == stream.getGeneration()) {
            return false;
        }
        stream.replaceFilters(filters, slotBuffer);
        for (int position = 0; position < slotBuffer.size(); position++) {
            testFilters(rows.findRow(slotBuffer.getInt(position)), stream, false);
        }
        ReviewQueue.clearList(slotBuffer);
        return true;
    }

    /** Returns this pruner or, once most of its trucks have left, a smaller one with its streams. Call it between batches. */
    LocalPruner rebuildIfSparse() {
        return rows.isSparse() ? rebuildPruner(hasCertificates) : this;
    }

    /** Returns a new pruner with the streams of this one. Call it between batches. */
    LocalPruner rebuildPruner(boolean buildsCertificates) {
        return new LocalPruner(selector, trucks, streams, parallelism, counters, buildsCertificates);
    }

    int getTruckCount() {
        return truckCount;
    }

    /** Returns whether the trucks that were added, and the next growth of the arrays, fit in {@code budget}. */
    boolean tryReserveGrowth(PrunerBudget budget) {
        if (truckCount <= reservedTruckCount) {
            return true;
        }
        int addedCount = truckCount - reservedTruckCount + (int) (GROWTH_SHARE * truckCount);
        reservedTruckCount += addedCount;
        return budget.tryReserveStreamBytes(
                addedCount * (hasCertificates ? BYTES_PER_TRUCK : MIN_BYTES_PER_TRUCK), !selector.selectsAll());
    }

    /** Returns the heap usage between batches, without that of the streams. */
    long countBytes() {
        return FIXED_BYTES + index.countBytes() + states.countBytes() + witnesses.countBytes() + rows.countBytes();
    }

    /** Adds streams that have not started, and finds the trucks that reach their zones. Call it between batches. */
    void addStreams(List<CandidateStream> newStreams) {
        newStreams.forEach(streams::addStream);
        long[] newMask = new long[streams.getWordCount()];
        newStreams.forEach(stream -> newMask[stream.index / Long.SIZE] |= 1L << stream.index);
        states.reserveRows(0, newMask.length);
        PerWorker<IntArrayList> looseRows = new PerWorker<>(_ -> new IntArrayList());
        parallelism.runRanges(states.getRowLimit(), ROWS_PER_SCAN_TASK, (worker, first, end) -> {
            for (int row = first; row < end; row++) {
                if (markNewZones(row, newMask, finders.get(worker))) {
                    looseRows.get(worker).add(row);
                }
            }
        });
        looseRows.stream().flatMapToInt(IntArrayList::intStream).sorted().forEach(this::tightenReach);
        updateStreams();
    }

    /** Starts added streams: writes the snapshot of each for its inventory. Call it between batches. */
    void startStreams(List<CandidateStream> newStreams, List<byte[]> inventories) {
        parallelism.runAll(newStreams.size(), position -> {
            CandidateStream stream = newStreams.get(position);
            BitSet reachingSlots = new BitSet();
            for (int row = 0; row < states.getRowLimit(); row++) {
                if ((states.getReachedWord(row, stream.index / Long.SIZE) >>> stream.index & 1) != 0) {
                    reachingSlots.set(rows.getSlot(row));
                }
            }
            stream.writeSnapshot(
                    reachingSlots, inventories.get(position), slot -> computeHidingKey(rows.findRow(slot), stream));
        });
        for (CandidateStream stream : newStreams) {
            stream.streamShippedSlots().forEach(slot -> states.setShipped(rows.findRow(slot), stream.index, true));
        }
    }

    private void reviewQueuedRows(boolean expectsMoreZones) {
        IntArrayList queuedRows = queue.rows;
        if (!queuedRows.isEmpty()) {
            index.refresh();
            index.sortByLocality(queuedRows);
            var results = new WitnessFinder.Results(queuedRows.size(), streams.getWordCount());
            parallelism.runRanges(
                    queuedRows.size(),
                    REVIEWS_PER_TASK,
                    (worker, first, end) ->
                            finders.get(worker).reviewRows(queuedRows, first, end, expectsMoreZones, results));
            for (int position = 0; position < queuedRows.size(); position++) {
                applyReview(queuedRows.getInt(position), results, position);
            }
            ReviewQueue.clearList(queuedRows);
            witnesses.compactIfSparse();
        }
        finders.forEach(finder -> finder.drainCounts(counters));
        finders.retainFirst();
    }

    private void applyReview(int row, WitnessFinder.Results results, int position) {
        if (hasCertificates) {
            witnesses.reserveRows(row + 1);
            witnesses.setWitnesses(row, results.witnesses, position * WitnessTable.MAX_WITNESS_COUNT);
        }
        boolean hasNewBounds = states.hasFlag(row, NEW_BOUNDS);
        if (!hasNewBounds && states.hasFlag(row, CHANGED)) {
            forwardChange(row);
        }
        boolean isChanged = states.hasFlag(row, CHANGED);
        long[] allStreams = streams.getMask();
        for (int word = 0; word < allStreams.length; word++) {
            long before = states.getReachedWord(row, word) & allStreams[word];
            long after = results.reachedMasks[position * allStreams.length + word];
            states.setReachedWord(row, word, after);
            states.setShippedWord(row, word, states.getShippedWord(row, word) & after);
            for (long bits = before & ~after; bits != 0; bits &= bits - 1) {
                getLowestStream(word, bits).dropSlot(rows.getSlot(row));
            }
            for (long bits = hasNewBounds ? after : after & ~before; bits != 0; bits &= bits - 1) {
                testFilters(row, getLowestStream(word, bits), isChanged);
            }
        }
        states.setFlags(row, QUEUED | CHANGED | NEW_BOUNDS | NEEDS_SEARCH, false);
        if (!states.hasFlag(row, PRESENT)) {
            rows.releaseRow(row);
        }
    }

    /** Sends a truck that is within its bounds to the streams that ship it. The others cost nothing. */
    private void forwardChange(int row) {
        states.setFlags(row, CHANGED, false);
        int slot = rows.getSlot(row);
        long[] allStreams = streams.getMask();
        for (int word = 0; word < allStreams.length; word++) {
            long shipped = states.getShippedWord(row, word) & allStreams[word];
            counters.filteredCount += Long.bitCount(states.getReachedWord(row, word) & allStreams[word] & ~shipped);
            for (long bits = shipped; bits != 0; bits &= bits - 1) {
                getLowestStream(word, bits).sendTruck(slot);
            }
        }
    }

    private void testFilters(int row, CandidateStream stream, boolean isChanged) {
        if (stream.isStarted()) {
            states.setShipped(
                    row, stream.index, stream.shipOrHide(rows.getSlot(row), computeHidingKey(row, stream), isChanged));
        }
    }

    private long computeHidingKey(int row, CandidateStream stream) {
        return states.hasFlag(row, WIDE)
                ? stream.getScale().computeHidingKey(trucks.copyTruck(rows.getSlot(row)))
                : stream.getScale().computeHidingKey(states.getBestCriteria(row), table.getBall(row));
    }

    /** Sets the bits of {@code newMask} for one row. Returns whether a search or a smaller region might clear some. */
    private boolean markNewZones(int row, long[] newMask, WitnessFinder finder) {
        boolean isIndexed = table.contains(row);
        ZoneReach reach = isIndexed && finder.isNearZone(row, newMask) ? finder.testWitnesses(row, newMask) : null;
        boolean isScattered = !isIndexed && states.hasFlag(row, PRESENT);
        for (int word = 0; word < newMask.length; word++) {
            long bits = reach != null ? reach.getReachedMask()[word] : isScattered ? newMask[word] : 0;
            states.setReachedWord(row, word, (states.getReachedWord(row, word) & ~newMask[word]) | bits);
            states.setShippedWord(row, word, states.getShippedWord(row, word) & ~newMask[word]);
        }
        if (reach == null || !reach.reachesOuterZone()) {
            return false;
        }
        states.setFlags(row, REACHES_OUTER_ZONE, true);
        return states.hasFlag(row, MINIMAL_WITNESSES) || hasExcessivePadding(row, reach.getOuterGap());
    }

    private boolean hasExcessivePadding(int row, float borderDistance) {
        float radius = table.getBall(row).radius();
        return SafeRegions.isPaddingExcessive(radius, borderDistance)
                && SafeRegions.isPaddingExcessive(radius - readCloud(row).radius(), borderDistance);
    }

    private void tightenReach(int row) {
        boolean isShrunk = hasExcessivePadding(row, finders.getFirst().measureBorderDistance(table.getBall(row)));
        if (isShrunk) {
            queue.replaceRegion(row, table.getCriteria(row), readCloud(row), false);
        }
        queue.queueRow(row, NEEDS_SEARCH | (isShrunk ? NEW_BOUNDS : 0));
    }

    private Ball readCloud(int row) {
        return Candidate.getBall(trucks.copyTruck(rows.getSlot(row)));
    }

    private CandidateStream getLowestStream(int word, long bits) {
        return streams.getStream(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
    }
}

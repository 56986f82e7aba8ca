package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.Filter;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A zone's end of the candidate streams of one partition: what each of the partition's slots holds, and feedback.
 *
 * <p>A new stream starts without filters. The mirror itself applies the previous stream's filters to the snapshot and
 * offers them again, so a change of leader adds no hidden trucks to the zone. See journal/failover.md.
 */
final class PartitionMirror implements SlotChanges.Visitor {
    private static final int EMPTY = Integer.MIN_VALUE;

    /** Hides a new truck before it takes a slot, so that a zone never holds most of a snapshot. */
    interface Screen {
        SupportFinder.@Nullable Design designFilter(byte[] truck);
    }

    final SlotChanges feedback = new SlotChanges();
    private final int partition;
    private final CandidateStore store;
    private final FilterTable filters;
    private final Screen screen;

    /** By the partition's slot, the zone's slot of its candidate, or the complement of its filter's index. */
    private final Int2IntOpenHashMap contents = new Int2IntOpenHashMap();

    /** While a snapshot is decoded, the previous stream's filter indices by the id hash of the truck that each hid. */
    private final Int2IntOpenHashMap previousFilters = new Int2IntOpenHashMap();

    private @Nullable StreamId stream;

    /** The number of changes received on the stream, modulo 2^32. */
    private int changeCount;

    PartitionMirror(int partition, CandidateStore store, FilterTable filters, Screen screen) {
        this.screen = screen;
        this.partition = partition;
        this.store = store;
        this.filters = filters;
        contents.defaultReturnValue(EMPTY);
        previousFilters.defaultReturnValue(EMPTY);
    }

    /** Returns the stream of the last applied batch. */
    StreamId getStream() {
        return Objects.requireNonNull(stream);
    }

    void applyBatch(CandidateBatch batch) {
        if (batch.isSnapshot()) {
            stream = batch.stream();
            changeCount = 0;
            // Unsent feedback names the slots and changes of the previous stream.
            feedback.drain();
            contents.forEach((slot, content) -> {
                if (content >= 0 || previousFilters.putIfAbsent(filters.getHiddenIdHash(~content), ~content) != EMPTY) {
                    release(CandidateStore.packOrigin(partition, slot), content);
                }
            });
            contents.clear();
        }
        SlotChanges.decode(batch.changes(), this);
        if (batch.isSnapshot()) {
            previousFilters.values().forEach(filters::removeFilter);
            previousFilters.clear();
            previousFilters.trim();
        }
    }

    /** Replaces the candidate in the partition's {@code slot} with a filter, and offers that to the partition. */
    void hideCandidate(int slot, SupportFinder.Design design) {
        long origin = CandidateStore.packOrigin(partition, slot);
        int content = contents.get(slot);
        contents.put(slot, ~offerFilter(origin, design, store.getIdHash(content)));
        release(origin, content);
    }

    @Override
    public void onCandidate(int slot, byte[] truck) {
        changeCount++;
        long origin = CandidateStore.packOrigin(partition, slot);
        int content = contents.get(slot);
        if (content >= 0 && store.holdsId(content, truck)) {
            store.replaceCopy(content, origin, truck);
        } else {
            release(origin, content);
            contents.put(slot, admitTruck(origin, truck));
        }
    }

    @Override
    public void onFilter(int slot, Filter filter, int receivedCount) {
        throw new IllegalArgumentException("partition " + partition + " sent a filter for slot " + slot);
    }

    @Override
    public void onEmpty(int slot) {
        changeCount++;
        release(CandidateStore.packOrigin(partition, slot), contents.remove(slot));
    }

    /** Returns the content of an origin that receives a new truck. */
    private int admitTruck(long origin, byte[] truck) {
        int filterIndex = reuseFilter(origin, truck);
        if (filterIndex != EMPTY) {
            return ~filterIndex;
        }
        SupportFinder.Design design = store.containsId(truck) ? null : screen.designFilter(truck);
        return design == null
                ? store.addCopy(origin, truck)
                : ~offerFilter(origin, design, CandidateStore.hashId(truck));
    }

    private int offerFilter(long origin, SupportFinder.Design design, int idHash) {
        feedback.addFilter((int) origin, design.filter(), changeCount);
        return filters.addFilter(origin, design, idHash);
    }

    /** Returns the index of the previous stream's filter that now hides {@code truck}, or {@link #EMPTY}. */
    private int reuseFilter(long origin, byte[] truck) {
        if (previousFilters.isEmpty()) {
            return EMPTY;
        }
        int idHash = CandidateStore.hashId(truck);
        int index = previousFilters.get(idHash);
        if (index == EMPTY || !filters.tryMoveFilter(index, origin, truck)) {
            return EMPTY;
        }
        previousFilters.remove(idHash);
        feedback.addFilter((int) origin, filters.getFilter(index), changeCount);
        return index;
    }

    private void release(long origin, int content) {
        if (content >= 0) {
            store.removeCopy(content, origin);
        } else if (content != EMPTY) {
            filters.removeFilter(~content);
        }
    }
}

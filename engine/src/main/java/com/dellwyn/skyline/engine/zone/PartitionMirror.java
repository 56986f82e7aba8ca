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
 * offers them again, so a change of leader adds no hidden trucks to the zone. Until the partition accepts an offer it
 * ships every change of that truck, which ends the filter here too. See journal/failover.md.
 */
final class PartitionMirror implements SlotChanges.Visitor {
    private static final int EMPTY = Integer.MIN_VALUE;

    final SlotChanges feedback = new SlotChanges();
    private final int partition;
    private final CandidateStore store;
    private final FilterTable filters;

    /** By the partition's slot, the zone's slot of its candidate, or the complement of its filter's index. */
    private final Int2IntOpenHashMap contents = new Int2IntOpenHashMap();

    /** While a snapshot is decoded, the previous stream's filter indices by the id hash of the truck that each hid. */
    private final Int2IntOpenHashMap previousFilters = new Int2IntOpenHashMap();

    private @Nullable StreamId stream;

    PartitionMirror(int partition, CandidateStore store, FilterTable filters) {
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

    @Override
    public void onCandidate(int slot, byte[] truck) {
        long origin = CandidateStore.packOrigin(partition, slot);
        int content = contents.get(slot);
        if (content >= 0 && store.holdsId(content, truck)) {
            store.replaceCopy(content, origin, truck);
        } else {
            release(origin, content);
            int filterIndex = reuseFilter(origin, truck);
            contents.put(slot, filterIndex == EMPTY ? store.addCopy(origin, truck) : ~filterIndex);
        }
    }

    @Override
    public void onFilter(int slot, Filter filter) {
        long origin = CandidateStore.packOrigin(partition, slot);
        int content = contents.get(slot);
        boolean holdsFilter = content < 0 && content != EMPTY;
        if (holdsFilter
                && !filters.isRetracted(~content)
                && filters.getFilter(~content).equals(filter)) {
            return;
        }
        int idHash = holdsFilter ? filters.getHiddenIdHash(~content) : content == EMPTY ? 0 : store.getIdHash(content);
        release(origin, contents.put(slot, ~filters.addFilter(origin, filter, idHash)));
    }

    @Override
    public void onEmpty(int slot) {
        release(CandidateStore.packOrigin(partition, slot), contents.remove(slot));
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
        feedback.addFilter((int) origin, filters.getFilter(index));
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

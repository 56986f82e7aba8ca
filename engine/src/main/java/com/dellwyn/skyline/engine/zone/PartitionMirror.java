package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.Filter;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A zone's end of the candidate streams of one partition: what each of the partition's slots holds, and feedback. */
final class PartitionMirror implements SlotChanges.Visitor {
    private static final int EMPTY = Integer.MIN_VALUE;

    final SlotChanges feedback = new SlotChanges();
    private final int partition;
    private final CandidateStore store;
    private final FilterTable filters;

    /** By the partition's slot, the zone's slot of its candidate, or the complement of its filter's index. */
    private final Int2IntOpenHashMap contents = new Int2IntOpenHashMap();

    private @Nullable StreamId stream;

    PartitionMirror(int partition, CandidateStore store, FilterTable filters) {
        this.partition = partition;
        this.store = store;
        this.filters = filters;
        contents.defaultReturnValue(EMPTY);
    }

    /** Returns the stream of the last applied batch. */
    StreamId getStream() {
        return Objects.requireNonNull(stream);
    }

    void applyBatch(CandidateBatch batch) {
        if (batch.isSnapshot()) {
            stream = batch.stream();
            contents.forEach((slot, content) -> release(CandidateStore.packOrigin(partition, slot), content));
            contents.clear();
        }
        SlotChanges.decode(batch.changes(), this);
    }

    @Override
    public void onCandidate(int slot, byte[] truck) {
        long origin = CandidateStore.packOrigin(partition, slot);
        int content = contents.get(slot);
        if (content >= 0 && store.holdsId(content, truck)) {
            store.replaceCopy(content, origin, truck);
        } else {
            release(origin, content);
            contents.put(slot, store.addCopy(origin, truck));
        }
    }

    @Override
    public void onFilter(int slot, Filter filter) {
        long origin = CandidateStore.packOrigin(partition, slot);
        release(origin, contents.put(slot, ~filters.addFilter(origin, filter)));
    }

    @Override
    public void onEmpty(int slot) {
        release(CandidateStore.packOrigin(partition, slot), contents.remove(slot));
    }

    private void release(long origin, int content) {
        if (content >= 0) {
            store.removeCopy(content, origin);
        } else if (content != EMPTY) {
            filters.removeFilter(~content);
        }
    }
}

package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.stream.CandidateBatch;
import com.dellwyn.skyline.engine.stream.Filter;
import com.dellwyn.skyline.engine.stream.SlotChanges;
import com.dellwyn.skyline.engine.stream.StreamId;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A zone's end of the candidate streams of one partition: what each of the partition's slots holds, and feedback.
 *
 * <p>The contents outlive a stream. The next one gets them as its inventory, so a change of leader ships no hidden truck
 * again. See journal/inventories.md.
 */
final class PartitionMirror implements SlotChanges.Visitor {
    private static final int EMPTY = Integer.MIN_VALUE;

    final SlotChanges feedback = new SlotChanges();
    private final int partition;
    private final CandidateStore store;
    private final FilterTable filters;
    private final ArrivalScreen screen;

    /** By the partition's slot, the zone's slot of its candidate, or the complement of its filter's index. */
    private final Int2IntOpenHashMap contents = new Int2IntOpenHashMap();

    private @Nullable StreamId stream;

    /** The number of changes received on the stream, modulo 2^32. */
    private int changeCount;

    PartitionMirror(int partition, CandidateStore store, FilterTable filters, ArrivalScreen screen) {
        this.screen = screen;
        this.partition = partition;
        this.store = store;
        this.filters = filters;
        contents.defaultReturnValue(EMPTY);
    }

    /** Returns the stream to which feedback goes. */
    StreamId getStream() {
        return Objects.requireNonNull(stream);
    }

    /** Leaves the previous stream, none of whose batches may follow, and returns the inventory for {@code newStream}. */
    byte[] startStream(StreamId newStream) {
        stream = newStream;
        changeCount = 0;
        feedback.drain();
        Int2IntMaps.fastForEach(contents, entry -> {
            int content = entry.getIntValue();
            if (content >= 0 || filters.isRetracted(~content)) {
                feedback.addEmpty(entry.getIntKey());
            } else {
                feedback.addFilter(entry.getIntKey(), filters.getFilter(~content), changeCount);
            }
        });
        return feedback.drain();
    }

    void applyBatch(CandidateBatch batch) {
        boolean isFirstSnapshot = batch.kind() == CandidateBatch.Kind.SNAPSHOT && contents.isEmpty();
        if (isFirstSnapshot) {
            FirstSnapshot snapshot = new FirstSnapshot();
            SlotChanges.decode(batch.changes(), snapshot);
            snapshot.admitTrucks();
        } else {
            SlotChanges.decode(batch.changes(), this);
        }
    }

    /** Replaces the candidate in the partition's {@code slot} with a filter, and offers that to the partition. */
    void hideCandidate(int slot, SupportFinder.Design design) {
        long origin = CandidateStore.packOrigin(partition, slot);
        int content = contents.get(slot);
        contents.put(slot, ~offerFilter(origin, design));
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
            admitTruck(slot, truck, screen.designFilter(truck));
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

    /** Puts {@code truck}, or the filter designed for it, in a slot whose content has been released. */
    private void admitTruck(int slot, byte[] truck, SupportFinder.@Nullable Design design) {
        long origin = CandidateStore.packOrigin(partition, slot);
        contents.put(
                slot,
                design == null || store.containsId(truck)
                        ? store.addCopy(origin, truck)
                        : ~offerFilter(origin, design));
    }

    private int offerFilter(long origin, SupportFinder.Design design) {
        feedback.addFilter((int) origin, design.filter(), changeCount);
        return filters.addFilter(origin, design);
    }

    private void release(long origin, int content) {
        if (content >= 0) {
            store.removeCopy(content, origin);
        } else if (content != EMPTY) {
            filters.removeFilter(~content);
        }
    }

    /** Collects a snapshot whose trucks are all new, so that threads can share their screening. */
    private final class FirstSnapshot implements SlotChanges.Visitor {
        /** Each group is screened against the trucks before it, and stays in the cache. */
        private static final int GROUP_SIZE = 4_096;

        private final IntArrayList slots = new IntArrayList();
        private final List<byte[]> trucks = new ArrayList<>();

        @Override
        public void onCandidate(int slot, byte[] truck) {
            slots.add(slot);
            trucks.add(truck);
            if (slots.size() == GROUP_SIZE) {
                admitTrucks();
            }
        }

        @Override
        public void onFilter(int slot, Filter filter, int receivedCount) {
            PartitionMirror.this.onFilter(slot, filter, receivedCount);
        }

        @Override
        public void onEmpty(int slot) {
            admitTrucks();
            PartitionMirror.this.onEmpty(slot);
        }

        void admitTrucks() {
            SupportFinder.@Nullable Design[] designs = screen.designFilters(trucks);
            for (int position = 0; position < designs.length; position++) {
                SupportFinder.Design design = designs[position];
                int slot = slots.getInt(position);
                if (contents.containsKey(slot) || (design != null && !screen.isSupported(design))) {
                    PartitionMirror.this.onCandidate(slot, trucks.get(position));
                } else {
                    changeCount++;
                    admitTruck(slot, trucks.get(position), design);
                }
            }
            slots.clear();
            trucks.clear();
        }
    }
}

package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Collects the changed entries of one cut, which arise truck by truck, and sends them query by query. */
final class ChangeLog {
    private static final int INITIAL_CAPACITY = 1 << 6;
    private static final int RETAINED_CAPACITY = 1 << 15;

    private int[] queryIndices = new int[INITIAL_CAPACITY];

    /** Positions in distinctSlots. */
    private int[] positions = new int[INITIAL_CAPACITY];

    private double[] values = new double[INITIAL_CAPACITY];
    private int[] order = new int[INITIAL_CAPACITY];
    private int size;

    /** The slots that have a change, in which neighbours differ. */
    private final IntArrayList distinctSlots = new IntArrayList();

    void addChange(int queryIndex, int slot, double value) {
        if (size == positions.length) {
            resize(2 * size);
        }
        if (size == 0 || distinctSlots.topInt() != slot) {
            distinctSlots.add(slot);
        }
        queryIndices[size] = queryIndex;
        positions[size] = distinctSlots.size() - 1;
        values[size++] = value;
    }

    void moveTo(ChangeLog target) {
        for (int change = 0; change < size; change++) {
            target.addChange(queryIndices[change], distinctSlots.getInt(positions[change]), values[change]);
        }
        clear();
    }

    /** Must precede {@link ZoneTrucks#publishTrucks}. */
    void sendChanges(ZoneTrucks trucks, Prefetcher prefetcher, Query[] queries, Evaluator evaluator) {
        byte[][] ids = new byte[distinctSlots.size()][];
        for (int position = 0; position < ids.length; position++) {
            trucks.current.prefetch(prefetcher, distinctSlots, position, ZoneTrucks.ID_PREFETCH_BYTES);
            ids[position] = trucks.copyId(distinctSlots.getInt(position));
        }
        int[] ends = new int[queries.length + 1];
        for (int change = 0; change < size; change++) {
            ends[queryIndices[change] + 1]++;
        }
        for (int index = 0; index < queries.length; index++) {
            ends[index + 1] += ends[index];
        }
        for (int change = 0; change < size; change++) {
            order[ends[queryIndices[change]]++] = change;
        }
        for (int index = 0, position = 0; index < queries.length; index++) {
            if (position < ends[index]) {
                AnswerSink sink = queries[index].sink;
                boolean includesDetails = queries[index].parameters.includesDetails();
                for (; position < ends[index]; position++) {
                    int truck = positions[order[position]];
                    evaluator.sendChange(
                            sink, includesDetails, distinctSlots.getInt(truck), ids[truck], values[order[position]]);
                }
                sink.onChangesComplete();
            }
        }
        clear();
    }

    private void clear() {
        size = 0;
        distinctSlots.clear();
        if (positions.length > RETAINED_CAPACITY) {
            resize(RETAINED_CAPACITY);
        }
    }

    private void resize(int capacity) {
        queryIndices = Arrays.copyOf(queryIndices, capacity);
        positions = Arrays.copyOf(positions, capacity);
        values = Arrays.copyOf(values, capacity);
        order = new int[capacity];
    }
}

package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.certificate.CertifiedFleet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Collects the changed entries of one cut, which arise truck by truck, and sends them query by query. */
final class ChangeLog {
    private static final int INITIAL_CAPACITY = 1 << 6;
    private static final int RETAINED_CAPACITY = 1 << 15;

    private int[] queryIndices = new int[INITIAL_CAPACITY];
    private int[] slots = new int[INITIAL_CAPACITY];
    private double[] values = new double[INITIAL_CAPACITY];
    private int[] order = new int[INITIAL_CAPACITY];
    private int size;

    /** The slots that have a change, in which neighbours differ. */
    private final IntArrayList distinctSlots = new IntArrayList();

    void addChange(int queryIndex, int slot, double value) {
        if (size == slots.length) {
            resize(2 * size);
        }
        if (size == 0 || slots[size - 1] != slot) {
            distinctSlots.add(slot);
        }
        queryIndices[size] = queryIndex;
        slots[size] = slot;
        values[size++] = value;
    }

    void moveTo(ChangeLog target) {
        for (int change = 0; change < size; change++) {
            target.addChange(queryIndices[change], slots[change], values[change]);
        }
        clear();
    }

    /** The fleet must still know its previous trucks. */
    void sendChanges(CertifiedFleet fleet, Query[] queries, Evaluator evaluator) {
        for (int position = 0; position < distinctSlots.size(); position++) {
            fleet.prefetchTrucks(distinctSlots, position);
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
                for (; position < ends[index]; position++) {
                    evaluator.sendChange(sink, slots[order[position]], values[order[position]]);
                }
                sink.onChangesComplete();
            }
        }
        clear();
    }

    private void clear() {
        size = 0;
        distinctSlots.clear();
        if (slots.length > RETAINED_CAPACITY) {
            resize(RETAINED_CAPACITY);
        }
    }

    private void resize(int capacity) {
        queryIndices = Arrays.copyOf(queryIndices, capacity);
        slots = Arrays.copyOf(slots, capacity);
        values = Arrays.copyOf(values, capacity);
        order = new int[capacity];
    }
}

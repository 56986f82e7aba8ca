package com.dellwyn.skyline.engine.dense;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** One worker's new probabilities, which arise truck by truck. A probability of 0 ends a membership. */
final class ResultLog {
    private static final int RETAINED_CAPACITY = 1 << 12;

    final IntArrayList handles = new IntArrayList();
    final IntArrayList slots = new IntArrayList();
    final DoubleArrayList probabilities = new DoubleArrayList();

    void addResult(int handle, int slot, double probability) {
        handles.add(handle);
        slots.add(slot);
        probabilities.add(probability);
    }

    void clear() {
        int capacity = Math.max(RETAINED_CAPACITY, 2 * handles.size());
        handles.clear();
        slots.clear();
        probabilities.clear();
        handles.trim(capacity);
        slots.trim(capacity);
        probabilities.trim(capacity);
    }
}

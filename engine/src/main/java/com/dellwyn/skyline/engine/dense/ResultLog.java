package com.dellwyn.skyline.engine.dense;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** One task's new probabilities, which arise truck by truck. A probability of 0 ends a membership. */
final class ResultLog {
    private static final int RETAINED_CAPACITY = 1 << 11;

    /** The results of all workers by handle. Those of handle h are at [offsets[h], offsets[h + 1]). */
    @SuppressWarnings("ArrayRecordComponent") // Results are never compared or modified.
    record Sorted(int[] offsets, int[] slots, double[] probabilities) {
        static final Sorted EMPTY = new Sorted(new int[0], new int[0], new double[0]);

        int getOffset(int handle) {
            return handle < offsets.length ? offsets[handle] : slots.length;
        }
    }

    private final IntArrayList handles = new IntArrayList();
    private final IntArrayList slots = new IntArrayList();
    private final DoubleArrayList probabilities = new DoubleArrayList();

    void addResult(int handle, int slot, double probability) {
        handles.add(handle);
        slots.add(slot);
        probabilities.add(probability);
    }

    /** Returns the results of all {@code logs}, and clears these. */
    static Sorted drainLogs(List<ResultLog> logs, int handleLimit) {
        int[] offsets = new int[handleLimit];
        logs.forEach(log -> log.handles.forEach(handle -> offsets[handle]++));
        int total = 0;
        for (int handle = 0; handle < handleLimit; handle++) {
            total = Math.addExact(total, offsets[handle]);
            offsets[handle] = total;
        }
        Sorted sorted = new Sorted(offsets, new int[total], new double[total]);
        logs.forEach(log -> log.moveTo(sorted));
        return sorted;
    }

    /** Fills each handle's part from its end, which leaves its offset. */
    private void moveTo(Sorted sorted) {
        for (int index = 0; index < handles.size(); index++) {
            int position = --sorted.offsets[handles.getInt(index)];
            sorted.slots[position] = slots.getInt(index);
            sorted.probabilities[position] = probabilities.getDouble(index);
        }
        int capacity = Math.max(RETAINED_CAPACITY, 2 * handles.size());
        handles.clear();
        slots.clear();
        probabilities.clear();
        handles.trim(capacity);
        slots.trim(capacity);
        probabilities.trim(capacity);
    }
}

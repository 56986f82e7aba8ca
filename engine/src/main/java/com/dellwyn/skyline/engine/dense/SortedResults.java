package com.dellwyn.skyline.engine.dense;

import java.util.List;

/** The results of all tasks by handle. Those of handle h are at the positions from its offset to that of h + 1. */
final class SortedResults {
    private static final int RETAINED_CAPACITY = 1 << 12;

    private int[] offsets = {};
    private int[] slots = {};
    private double[] probabilities = {};
    private int count;
    /** Decays slowly, so that the few results of a move do not shrink the arrays that the next batch needs. */
    private int recentCount;

    int getCount() {
        return count;
    }

    int getOffset(int handle) {
        return handle < offsets.length ? offsets[handle] : count;
    }

    int getSlot(int position) {
        return slots[position];
    }

    double getProbability(int position) {
        return probabilities[position];
    }

    /** Replaces the results with those of all {@code logs}, and clears these. */
    void drainLogs(List<ResultLog> logs, int handleLimit) {
        offsets = new int[handleLimit];
        logs.forEach(log -> log.handles.forEach(handle -> offsets[handle]++));
        count = 0;
        for (int handle = 0; handle < handleLimit; handle++) {
            count = Math.addExact(count, offsets[handle]);
            offsets[handle] = count;
        }
        recentCount = Math.max(count, recentCount - recentCount / 64);
        if (count > slots.length || slots.length > 4L * recentCount + RETAINED_CAPACITY) {
            slots = new int[recentCount + recentCount / 4];
            probabilities = new double[slots.length];
        }
        logs.forEach(this::drainLog);
    }

    /** Fills each handle's part from its end, which leaves its offset. */
    private void drainLog(ResultLog log) {
        for (int index = 0; index < log.handles.size(); index++) {
            int position = --offsets[log.handles.getInt(index)];
            slots[position] = log.slots.getInt(index);
            probabilities[position] = log.probabilities.getDouble(index);
        }
        log.clear();
    }
}

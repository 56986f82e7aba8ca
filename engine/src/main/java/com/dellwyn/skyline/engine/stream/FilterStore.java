package com.dellwyn.skyline.engine.stream;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** {@link Filter}s by a dense index, without an object for each. */
public final class FilterStore {
    private static final int ROW_SIZE = 6;

    private final IntArrayList freeIndices = new IntArrayList();
    private int[] rows = {};
    private int indexLimit;

    public int getFilterCount() {
        return indexLimit - freeIndices.size();
    }

    /** Returns the filter's index, which is a freed one or else one more than the highest so far. */
    public int addFilter(Filter filter) {
        int index = freeIndices.isEmpty() ? indexLimit++ : freeIndices.popInt();
        int offset = index * ROW_SIZE;
        if (offset == rows.length) {
            rows = Arrays.copyOf(rows, (index + index / 4 + 4) * ROW_SIZE);
        }
        rows[offset] = (int) filter.criteria();
        rows[offset + 1] = (int) (filter.criteria() >>> 32);
        rows[offset + 2] = Float.floatToRawIntBits(filter.chord0());
        rows[offset + 3] = Float.floatToRawIntBits(filter.chord1());
        rows[offset + 4] = Float.floatToRawIntBits(filter.chord2());
        rows[offset + 5] = Float.floatToRawIntBits(filter.chord3());
        return index;
    }

    public Filter getFilter(int index) {
        int offset = index * ROW_SIZE;
        return new Filter(
                Integer.toUnsignedLong(rows[offset]) | (long) rows[offset + 1] << 32,
                Float.intBitsToFloat(rows[offset + 2]),
                Float.intBitsToFloat(rows[offset + 3]),
                Float.intBitsToFloat(rows[offset + 4]),
                Float.intBitsToFloat(rows[offset + 5]));
    }

    public void removeFilter(int index) {
        freeIndices.add(index);
    }
}

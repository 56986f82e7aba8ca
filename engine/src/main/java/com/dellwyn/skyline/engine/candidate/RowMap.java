package com.dellwyn.skyline.engine.candidate;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Maps the slots of a partition to the <em>rows</em> under which a pruner keeps its trucks. With compact rows, a pruner's memory
 * follows the number of its own trucks. Otherwise a row is its slot. Reads may be concurrent.
 */
final class RowMap {
    static final int NONE = -1;

    private static final int MAX_ROWS_PER_TRUCK = 4;
    private static final int SPARE_ROW_COUNT = 64;

    /** For each element of the capacity of {@code slotsByRow}, with its share of {@code rowsBySlot}. */
    private static final int BYTES_PER_ROW = 18;

    private final boolean isCompact;
    private final Int2IntOpenHashMap rowsBySlot = new Int2IntOpenHashMap();
    private final IntArrayList slotsByRow = new IntArrayList();
    private final IntArrayList freeRows = new IntArrayList();

    RowMap(boolean isCompact) {
        this.isCompact = isCompact;
    }

    /** Returns the row of {@code slot}, or {@link #NONE}. */
    int findRow(int slot) {
        return isCompact ? rowsBySlot.getOrDefault(slot, NONE) : slot;
    }

    int getSlot(int row) {
        return isCompact ? slotsByRow.getInt(row) : row;
    }

    int obtainRow(int slot) {
        int row = findRow(slot);
        if (row == NONE) {
            row = freeRows.isEmpty() ? slotsByRow.size() : freeRows.popInt();
            slotsByRow.size(Math.max(slotsByRow.size(), row + 1));
            slotsByRow.set(row, slot);
            rowsBySlot.put(slot, row);
        }
        return row;
    }

    /** Does nothing if {@code row} is free. */
    void releaseRow(int row) {
        if (isCompact && rowsBySlot.remove(getSlot(row), row)) {
            freeRows.add(row);
        }
    }

    long countBytes() {
        return (long) BYTES_PER_ROW * slotsByRow.elements().length;
    }

    boolean isSparse() {
        return slotsByRow.size() > MAX_ROWS_PER_TRUCK * rowsBySlot.size() + SPARE_ROW_COUNT;
    }
}

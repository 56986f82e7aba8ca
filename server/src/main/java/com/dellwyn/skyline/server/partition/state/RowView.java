package com.dellwyn.skyline.server.partition.state;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowTable} as it was when the view was opened. The view stores only the rows that the table has overwritten
 * since, and reads the others from the table. Thread-safe by the table's monitor.
 */
public final class RowView implements AutoCloseable {
    /** Of a map entry, a {@link SavedRow} and an array header. */
    private static final int SAVED_ROW_OVERHEAD_BYTES = 56;

    @SuppressWarnings("ArrayRecordComponent") // Saved rows are never compared or modified.
    record SavedRow(byte @Nullable [] row, int ownershipNumber) {}

    private final RowTable table;
    private final int slotCount;
    private final Int2ObjectOpenHashMap<SavedRow> savedRows = new Int2ObjectOpenHashMap<>();
    private long savedByteCount;
    private boolean isClosed;

    RowView(RowTable table) {
        this.table = table;
        slotCount = table.getSlotCount();
    }

    /** Returns all slots. They can be read until {@link #close}. */
    public RowRange getRows() {
        return new RowRange(
                slotCount, slot -> readSlot(slot).row(), slot -> readSlot(slot).ownershipNumber());
    }

    /** Returns the heap bytes that this view keeps reachable. Views share rows, so a sum is an upper bound. */
    public long getRetainedBytes() {
        synchronized (table) {
            return savedByteCount + (table.isDiscarded() ? table.getByteCount() : 0);
        }
    }

    @Override
    public void close() {
        synchronized (table) {
            isClosed = true;
            savedRows.clear();
            savedRows.trim();
            savedByteCount = 0;
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Returns whether this view reads {@code slot} from the table. */
    boolean sharesSlot(int slot) {
        return slot < slotCount && !savedRows.containsKey(slot);
    }

    void saveRow(int slot, SavedRow saved) {
        savedRows.put(slot, saved);
        byte[] row = saved.row();
        savedByteCount += SAVED_ROW_OVERHEAD_BYTES + (row == null ? 0 : row.length);
    }

    private SavedRow readSlot(int slot) {
        synchronized (table) {
            checkState(!isClosed, "slot %s is read from a closed view", slot);
            SavedRow saved = savedRows.get(slot);
            return saved != null ? saved : table.copySlot(slot);
        }
    }
}

package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.storage.Prefetcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * By row, what a pruner has concluded about a truck: its flags, the best criteria for which the conclusions hold, the
 * radius of its reach, and the masks of the streams that it reaches and that ship it. A row is 32 bytes for up to 64 streams. Calls for
 * different rows may be concurrent.
 */
final class TruckStates {
    static final int PRESENT = 1;

    /** The row is in the queue of the next review. */
    static final int QUEUED = 1 << 1;

    /** The record changed in this batch. */
    static final int CHANGED = 1 << 2;

    /** The safe region or the best criteria changed in this batch. */
    static final int NEW_BOUNDS = 1 << 3;

    /** The next review searches for witnesses even if the old ones exclude as many zones as before. */
    static final int NEEDS_SEARCH = 1 << 4;

    /** The witnesses were chosen only to exclude the known zones, so a search may exclude a new zone that they do not. */
    static final int MINIMAL_WITNESSES = 1 << 5;

    /** The cloud is too wide for a safe region, so filters are tested against its fixes. */
    static final int WIDE = 1 << 6;

    /** The reach includes a zone that does not contain the truck. */
    static final int REACHES_OUTER_ZONE = 1 << 7;

    private static final int HEADER_SIZE = 2;

    private long[] rows = {};
    private int rowLimit;
    private int rowSize = HEADER_SIZE + 2;

    int getRowLimit() {
        return rowLimit;
    }

    long countBytes() {
        return (long) Long.BYTES * rows.length;
    }

    /** Makes room for the rows below {@code minRowLimit}, with masks of {@code wordCount} words. */
    void reserveRows(int minRowLimit, int wordCount) {
        int newRowSize = HEADER_SIZE + 2 * wordCount;
        if (minRowLimit > rowLimit || newRowSize > rowSize) {
            int newRowLimit = minRowLimit > rowLimit ? minRowLimit + rowLimit / 4 : rowLimit;
            long[] newRows = new long[newRowLimit * newRowSize];
            for (int row = 0; row < rowLimit; row++) {
                System.arraycopy(rows, row * rowSize, newRows, row * newRowSize, rowSize);
            }
            rows = newRows;
            rowLimit = newRowLimit;
            rowSize = newRowSize;
        }
    }

    void prefetchRows(Prefetcher prefetcher, IntArrayList rowList, int position) {
        prefetcher.prefetchRows(rows, rowSize, rowList, position);
    }

    /** Returns whether {@code row} has any of {@code flags}. */
    boolean hasFlag(int row, int flags) {
        return (rows[row * rowSize] & flags) != 0;
    }

    void setFlags(int row, int flags, boolean isSet) {
        rows[row * rowSize] = (rows[row * rowSize] & ~(long) flags) | (isSet ? flags : 0);
    }

    float getReachRadius(int row) {
        return Float.intBitsToFloat((int) (rows[row * rowSize] >>> Integer.SIZE));
    }

    void setReachRadius(int row, float radius) {
        rows[row * rowSize] = Integer.toUnsignedLong((int) rows[row * rowSize])
                | (long) Float.floatToRawIntBits(radius) << Integer.SIZE;
    }

    long getBestCriteria(int row) {
        return rows[row * rowSize + 1];
    }

    void setBestCriteria(int row, long criteria) {
        rows[row * rowSize + 1] = criteria;
    }

    /** The bits of removed streams are undefined, in this word and in {@link #getShippedWord}. */
    long getReachedWord(int row, int word) {
        return rows[row * rowSize + HEADER_SIZE + 2 * word];
    }

    void setReachedWord(int row, int word, long bits) {
        rows[row * rowSize + HEADER_SIZE + 2 * word] = bits;
    }

    long getShippedWord(int row, int word) {
        return rows[row * rowSize + HEADER_SIZE + 2 * word + 1];
    }

    void setShippedWord(int row, int word, long bits) {
        rows[row * rowSize + HEADER_SIZE + 2 * word + 1] = bits;
    }

    void setShipped(int row, int streamIndex, boolean isShipped) {
        int word = streamIndex / Long.SIZE;
        setShippedWord(
                row, word, (getShippedWord(row, word) & ~(1L << streamIndex)) | (isShipped ? 1L : 0) << streamIndex);
    }
}

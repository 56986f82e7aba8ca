package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.model.Criteria;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The trucks that have no witness for one query, as unordered rows. Invariant between batches: every truck that the query selects,
 * that its limits admit and that has a fix within its radius has a row, or has a witness that has one.
 *
 * <p>Distances are exact squared chords from the pickup.
 */
final class QueryFrontier {
    static final int BYTES_PER_ROW = 36 + FrontierIndex.BYTES_PER_ROW;

    int size;
    int[] slots = {};
    long[] criteria = {};
    long[] nearChords = {};
    long[] farChords = {};

    /** The probability that was last reported, or 0 if it is below the query's cutoff. */
    double[] values = {};

    /** Built at the first search that can use it. */
    private @Nullable FrontierIndex index;

    /** The rows that can be added until the index is replaced, so that its buckets follow the rows. */
    private int remainingAdditionCount;

    private final int minIndexedSize;

    /** Creates one without an index. */
    QueryFrontier() {
        this(Integer.MAX_VALUE);
    }

    QueryFrontier(int minIndexedSize) {
        this.minIndexedSize = minIndexedSize;
    }

    /** Returns the new row, whose value is 0. */
    int addRow(int slot, long truckCriteria, long nearChord, long farChord) {
        if (size == slots.length) {
            resizeColumns(size + size / 2 + 8);
        }
        slots[size] = slot;
        criteria[size] = truckCriteria;
        nearChords[size] = nearChord;
        farChords[size] = farChord;
        values[size] = 0;
        if (--remainingAdditionCount < 0) {
            index = null;
        }
        toggleIndexedRow(size);
        return size++;
    }

    /** Moves the last row to {@code row}. */
    void removeRow(int row) {
        size--;
        toggleIndexedRow(size);
        if (row == size) {
            return;
        }
        toggleIndexedRow(row);
        slots[row] = slots[size];
        criteria[row] = criteria[size];
        nearChords[row] = nearChords[size];
        farChords[row] = farChords[size];
        values[row] = values[size];
        toggleIndexedRow(row);
    }

    void trimIfSparse() {
        if (slots.length > 2 * size + 64) {
            resizeColumns(size + size / 4);
        }
    }

    /** Returns whether {@code row} dominates every fix from {@code nearChord} on of a truck with {@code truckCriteria}. */
    boolean isWitness(int row, long truckCriteria, long nearChord) {
        return dominates(criteria[row], farChords[row], truckCriteria, nearChord);
    }

    /** Returns a row for which {@link #isWitness} holds, or -1. */
    int findWitness(long truckCriteria, long nearChord) {
        return findRival(farChords, 0, truckCriteria, nearChord);
    }

    /** Returns the first row from {@code firstRow} on that dominates a fix at {@code farChord} with some chance, or -1. */
    int findRival(int firstRow, long truckCriteria, long farChord) {
        return findRival(nearChords, firstRow, truckCriteria, farChord);
    }

    /** Returns the least far distance of the rows that are no worse than {@code truckCriteria}, or {@link Long#MAX_VALUE}. */
    long findMinFarChord(long truckCriteria) {
        long least = Long.MAX_VALUE;
        FrontierIndex bitmaps = prepareIndex();
        if (bitmaps != null) {
            bitmaps.selectBetterRows(truckCriteria, Long.MAX_VALUE);
        }
        for (int word = 0; word * Long.SIZE < size; word++) {
            for (long bits = bitmaps == null ? maskRows(word) : bitmaps.findBetterRows(word);
                    bits != 0;
                    bits &= bits - 1) {
                int row = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                if (Criteria.isNoWorse(criteria[row], truckCriteria)) {
                    least = Math.min(least, farChords[row]);
                }
            }
        }
        return least;
    }

    /** Adds to {@code markedSlots} the trucks of which a fix at {@code nearChord} with {@code rivalCriteria} dominates a fix. */
    void markDominated(long rivalCriteria, long nearChord, BitSet markedSlots) {
        markRows(farChords, rivalCriteria, nearChord, markedSlots);
    }

    /** Adds to {@code markedSlots} the trucks against which {@code row} is a witness. */
    void markWitnessed(int row, BitSet markedSlots) {
        markRows(nearChords, criteria[row], farChords[row], markedSlots);
    }

    private void markRows(long[] ownChords, long rivalCriteria, long rivalChord, BitSet markedSlots) {
        FrontierIndex bitmaps = prepareIndex();
        if (bitmaps != null) {
            bitmaps.selectWorseRows(rivalCriteria, rivalChord);
        }
        for (int word = 0; word * Long.SIZE < size; word++) {
            for (long bits = maskRows(word) & (bitmaps == null ? -1 : bitmaps.findWorseRows(word));
                    bits != 0;
                    bits &= bits - 1) {
                int row = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                if (dominates(rivalCriteria, rivalChord, criteria[row], ownChords[row])) {
                    markedSlots.set(slots[row]);
                }
            }
        }
    }

    private int findRival(long[] rivalChords, int firstRow, long truckCriteria, long chord) {
        FrontierIndex bitmaps = prepareIndex();
        if (bitmaps != null) {
            bitmaps.selectBetterRows(truckCriteria, chord);
        }
        long firstMask = -1L << firstRow;
        for (int word = firstRow / Long.SIZE; word * Long.SIZE < size; word++, firstMask = -1) {
            for (long bits = firstMask & (bitmaps == null ? maskRows(word) : bitmaps.findBetterRows(word));
                    bits != 0;
                    bits &= bits - 1) {
                int row = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
                if (dominates(criteria[row], rivalChords[row], truckCriteria, chord)) {
                    return row;
                }
            }
        }
        return -1;
    }

    /** Returns the rows from {@code 64 * word} on as bits. There must be one. */
    private long maskRows(int word) {
        return -1L >>> Math.max(0, (word + 1) * Long.SIZE - size);
    }

    /** Returns null if the frontier is too small for an index. */
    private @Nullable FrontierIndex prepareIndex() {
        if (index == null && size >= minIndexedSize) {
            index = new FrontierIndex(this);
            remainingAdditionCount = size;
        }
        return index;
    }

    private void toggleIndexedRow(int row) {
        if (index != null) {
            index.toggleRow(row);
        }
    }

    private static boolean dominates(long rivalCriteria, long rivalChord, long ownCriteria, long ownChord) {
        return Criteria.isNoWorse(rivalCriteria, ownCriteria)
                && (rivalChord < ownChord || (rivalChord == ownChord && rivalCriteria != ownCriteria));
    }

    private void resizeColumns(int capacity) {
        index = null;
        slots = Arrays.copyOf(slots, capacity);
        criteria = Arrays.copyOf(criteria, capacity);
        nearChords = Arrays.copyOf(nearChords, capacity);
        farChords = Arrays.copyOf(farChords, capacity);
        values = Arrays.copyOf(values, capacity);
    }
}

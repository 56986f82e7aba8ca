package com.dellwyn.skyline.engine.zone;

import com.dellwyn.skyline.engine.model.Criteria;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The trucks that have no witness for one query, as unordered rows. Invariant between batches: every truck that the query selects,
 * that its limits admit and that has a fix within its radius has a row, or has a witness that has one.
 *
 * <p>Distances are exact squared chords from the pickup.
 */
final class QueryFrontier {
    static final int BYTES_PER_ROW = 36;

    int size;
    int[] slots = {};
    long[] criteria = {};
    long[] nearChords = {};
    long[] farChords = {};

    /** The probability that was last reported, or 0 if it is below the query's cutoff. */
    double[] values = {};

    /** Returns the new row, whose value is 0. */
    int addRow(int slot, long truckCriteria, long nearChord, long farChord) {
        if (size == slots.length) {
            resizeColumns(size + size / 4 + 8);
        }
        slots[size] = slot;
        criteria[size] = truckCriteria;
        nearChords[size] = nearChord;
        farChords[size] = farChord;
        values[size] = 0;
        return size++;
    }

    /** Moves the last row to {@code row}. */
    void removeRow(int row) {
        size--;
        slots[row] = slots[size];
        criteria[row] = criteria[size];
        nearChords[row] = nearChords[size];
        farChords[row] = farChords[size];
        values[row] = values[size];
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
        for (int row = 0; row < size; row++) {
            if (Criteria.isNoWorse(criteria[row], truckCriteria)) {
                least = Math.min(least, farChords[row]);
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
        for (int row = 0; row < size; row++) {
            if (dominates(rivalCriteria, rivalChord, criteria[row], ownChords[row])) {
                markedSlots.set(slots[row]);
            }
        }
    }

    private int findRival(long[] rivalChords, int firstRow, long truckCriteria, long chord) {
        for (int row = firstRow; row < size; row++) {
            if (dominates(criteria[row], rivalChords[row], truckCriteria, chord)) {
                return row;
            }
        }
        return -1;
    }

    private static boolean dominates(long rivalCriteria, long rivalChord, long ownCriteria, long ownChord) {
        return Criteria.isNoWorse(rivalCriteria, ownCriteria)
                && (rivalChord < ownChord || (rivalChord == ownChord && rivalCriteria != ownCriteria));
    }

    private void resizeColumns(int capacity) {
        slots = Arrays.copyOf(slots, capacity);
        criteria = Arrays.copyOf(criteria, capacity);
        nearChords = Arrays.copyOf(nearChords, capacity);
        farChords = Arrays.copyOf(farChords, capacity);
        values = Arrays.copyOf(values, capacity);
    }
}

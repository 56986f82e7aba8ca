package com.dellwyn.skyline.engine.zone;

import static com.dellwyn.skyline.engine.geometry.Species.LONGS;

import com.dellwyn.skyline.engine.model.Criteria;
import java.util.Arrays;
import java.util.BitSet;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The trucks that have no witness for one query, as unordered rows. Invariant between batches: every truck that the query selects,
 * that its limits admit and that has a fix within its radius has a row, or has a witness that has one.
 *
 * <p>Distances are exact squared chords from the pickup. The rows after the last have {@link #NO_CHORD} as both distances, so
 * the scans need no tail.
 */
final class QueryFrontier {
    static final int BYTES_PER_ROW = 36;

    private static final long NO_CHORD = Long.MAX_VALUE;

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
            resizeColumns(size + size / 4 + 1);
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
        nearChords[size] = NO_CHORD;
        farChords[size] = NO_CHORD;
    }

    void trimIfSparse() {
        if (slots.length > 2 * size + 64) {
            resizeColumns(size + size / 4);
        }
    }

    /** Returns whether {@code row} dominates every fix from {@code nearChord} on of a truck with {@code truckCriteria}. */
    boolean isWitness(int row, long truckCriteria, long nearChord) {
        return Criteria.isNoWorse(criteria[row], truckCriteria)
                && (farChords[row] < nearChord || (farChords[row] == nearChord && criteria[row] != truckCriteria));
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
        LongVector guarded = LongVector.broadcast(LONGS, truckCriteria | Criteria.GUARDS);
        LongVector least = LongVector.broadcast(LONGS, NO_CHORD);
        for (int row = 0; row < size; row += LONGS.length()) {
            least = least.blend(
                    least.min(LongVector.fromArray(LONGS, farChords, row)),
                    hasAllGuards(guarded.sub(LongVector.fromArray(LONGS, criteria, row))));
        }
        return least.reduceLanes(VectorOperators.MIN);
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
        for (int row = 0; row < size; row += LONGS.length()) {
            LongVector costs = LongVector.fromArray(LONGS, criteria, row);
            LongVector chords = LongVector.fromArray(LONGS, ownChords, row);
            long lanes = hasAllGuards(costs.or(Criteria.GUARDS).sub(rivalCriteria))
                    .and(isBeyond(chords, LongVector.broadcast(LONGS, rivalChord), costs, rivalCriteria))
                    .toLong();
            for (; lanes != 0 && row + Long.numberOfTrailingZeros(lanes) < size; lanes &= lanes - 1) {
                markedSlots.set(slots[row + Long.numberOfTrailingZeros(lanes)]);
            }
        }
    }

    private int findRival(long[] rivalChords, int firstRow, long truckCriteria, long chord) {
        LongVector guarded = LongVector.broadcast(LONGS, truckCriteria | Criteria.GUARDS);
        LongVector chords = LongVector.broadcast(LONGS, chord);
        long allowedLanes = -1L << (firstRow % LONGS.length());
        for (int row = firstRow - firstRow % LONGS.length(); row < size; row += LONGS.length()) {
            LongVector costs = LongVector.fromArray(LONGS, criteria, row);
            long lanes = hasAllGuards(guarded.sub(costs))
                            .and(isBeyond(chords, LongVector.fromArray(LONGS, rivalChords, row), costs, truckCriteria))
                            .toLong()
                    & allowedLanes;
            if (lanes != 0) {
                return row + Long.numberOfTrailingZeros(lanes);
            }
            allowedLanes = -1;
        }
        return -1;
    }

    private static VectorMask<Long> hasAllGuards(LongVector differences) {
        return differences.and(Criteria.GUARDS).eq(Criteria.GUARDS);
    }

    /** With equal criteria, a fix at an equal distance is not dominated. */
    private static VectorMask<Long> isBeyond(LongVector chords, LongVector rivalChords, LongVector costs, long other) {
        return chords.sub(1, costs.eq(other)).compare(VectorOperators.GE, rivalChords);
    }

    private void resizeColumns(int minCapacity) {
        int capacity = Math.ceilDiv(minCapacity, LONGS.length()) * LONGS.length();
        slots = Arrays.copyOf(slots, capacity);
        criteria = Arrays.copyOf(criteria, capacity);
        nearChords = Arrays.copyOf(nearChords, capacity);
        farChords = Arrays.copyOf(farChords, capacity);
        values = Arrays.copyOf(values, capacity);
        Arrays.fill(nearChords, size, capacity, NO_CHORD);
        Arrays.fill(farChords, size, capacity, NO_CHORD);
    }
}

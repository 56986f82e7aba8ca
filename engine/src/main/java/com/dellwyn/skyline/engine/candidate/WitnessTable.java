package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.certificate.ReverseLists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * By row, the witnesses of a truck and its <em>dependents</em>, which are the trucks that list it as a witness. A dependent that
 * drops a witness stays in that witness's list until the list is next read. Reads of witnesses may be concurrent.
 */
final class WitnessTable {
    static final int MAX_WITNESS_COUNT = 8;
    static final int NONE = -1;

    private final ReverseLists dependents = new ReverseLists();
    private final int[] previousWitnesses = new int[MAX_WITNESS_COUNT];

    /** By row, its witnesses and then {@link #NONE}. */
    private int[] witnesses = {};

    /** The size of {@code dependents} above which it is built again, or 0 before the first batch has ended. */
    private int chunkLimit;

    /** Makes the other methods valid for the rows below {@code rowLimit}. */
    void reserveRows(int rowLimit) {
        int length = witnesses.length;
        if (rowLimit * MAX_WITNESS_COUNT > length) {
            witnesses = Arrays.copyOf(witnesses, (rowLimit + rowLimit / 4) * MAX_WITNESS_COUNT);
            Arrays.fill(witnesses, length, witnesses.length, NONE);
            dependents.reserveSlots(witnesses.length / MAX_WITNESS_COUNT);
        }
    }

    long countBytes() {
        return dependents.countBytes() + (long) Integer.BYTES * witnesses.length;
    }

    /** Returns {@link #NONE} from the truck's witness count on. */
    int getWitness(int row, int position) {
        return witnesses[row * MAX_WITNESS_COUNT + position];
    }

    /** Sets the witnesses of {@code row} to the {@link #MAX_WITNESS_COUNT} elements of {@code source} from {@code offset} on. */
    void setWitnesses(int row, int[] source, int offset) {
        System.arraycopy(witnesses, row * MAX_WITNESS_COUNT, previousWitnesses, 0, MAX_WITNESS_COUNT);
        System.arraycopy(source, offset, witnesses, row * MAX_WITNESS_COUNT, MAX_WITNESS_COUNT);
        for (int position = offset; position < offset + MAX_WITNESS_COUNT && source[position] != NONE; position++) {
            if (!containsWitness(previousWitnesses, 0, source[position])) {
                dependents.addSlot(source[position], row);
            }
        }
    }

    /** Replaces the contents of {@code result} with the dependents of {@code row}, possibly with repeats. */
    void collectDependents(int row, IntArrayList result) {
        result.clear();
        dependents.collectSlots(row, result);
        int[] elements = result.elements();
        int count = 0;
        // No branch, so that the cache misses overlap.
        for (int position = 0; position < result.size(); position++) {
            elements[count] = elements[position];
            count += containsWitness(witnesses, elements[position] * MAX_WITNESS_COUNT, row) ? 1 : 0;
        }
        if (count < result.size()) {
            result.size(count);
            dependents.clearList(row);
            for (int position = 0; position < count; position++) {
                dependents.addSlot(row, elements[position]);
            }
        }
    }

    /** Builds the lists of dependents again once outdated entries have enlarged them by half. */
    void compactIfSparse() {
        if (chunkLimit > 0 && dependents.getUsedChunkCount() <= chunkLimit) {
            return;
        }
        if (chunkLimit > 0) {
            dependents.clear();
            for (int position = 0; position < witnesses.length; position++) {
                if (witnesses[position] != NONE) {
                    dependents.addSlot(witnesses[position], position / MAX_WITNESS_COUNT);
                }
            }
        }
        chunkLimit =
                dependents.getUsedChunkCount() * 3 / 2 + witnesses.length / (MAX_WITNESS_COUNT * MAX_WITNESS_COUNT) + 1;
    }

    private static boolean containsWitness(int[] array, int offset, int witness) {
        boolean isFound = false;
        for (int position = 0; position < MAX_WITNESS_COUNT; position++) {
            isFound |= array[offset + position] == witness;
        }
        return isFound;
    }
}

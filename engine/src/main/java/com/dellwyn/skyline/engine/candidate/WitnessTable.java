package com.dellwyn.skyline.engine.candidate;

import com.dellwyn.skyline.engine.storage.BlockStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * By row, the witnesses of a truck and its <em>dependents</em>, which are the trucks that list it as a witness. A dependent that
 * drops a witness stays in that witness's list until the list is next read or is full. Reads of witnesses may be concurrent.
 */
final class WitnessTable {
    static final int MAX_WITNESS_COUNT = 8;
    static final int NONE = -1;

    private final BlockStore<int[]> dependents = new BlockStore<>(int[]::new);
    private final IntArrayList buffer = new IntArrayList();
    private final int[] previousWitnesses = new int[MAX_WITNESS_COUNT];

    /** By row, its witnesses and then {@link #NONE}. */
    private int[] witnesses = {};

    /** Makes the other methods valid for the rows below {@code rowLimit}. */
    void reserveRows(int rowLimit) {
        int length = witnesses.length;
        if (rowLimit * MAX_WITNESS_COUNT > length) {
            dependents.reserveSlots(rowLimit);
            witnesses = Arrays.copyOf(witnesses, dependents.getSlotLimit() * MAX_WITNESS_COUNT);
            Arrays.fill(witnesses, length, witnesses.length, NONE);
        }
    }

    long countBytes() {
        return dependents.countBytes(Integer.BYTES) + (long) Integer.BYTES * witnesses.length;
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
                addDependent(source[position], row);
            }
        }
    }

    /** Returns the dependents of {@code row}, possibly with repeats. The list is valid until the next call of any method. */
    IntArrayList collectDependents(int row) {
        int offset = dependents.getOffset(row);
        int length = dependents.getLength(row);
        int[] array = dependents.getArray();
        buffer.size(length);
        int[] elements = buffer.elements();
        int count = 0;
        // No branch, so that the cache misses overlap.
        for (int position = offset; position < offset + length; position++) {
            elements[count] = array[position];
            count += containsWitness(witnesses, array[position] * MAX_WITNESS_COUNT, row) ? 1 : 0;
        }
        buffer.size(count);
        return buffer;
    }

    /** Removes the outdated entries from the list of {@code row}, and then does what {@link #collectDependents} does. */
    IntArrayList purgeDependents(int row) {
        if (collectDependents(row).size() < dependents.getLength(row)) {
            dependents.put(row, buffer.elements(), 0, buffer.size());
        }
        return buffer;
    }

    void compactIfSparse() {
        dependents.compactIfSparse();
        buffer.clear();
        buffer.trim(1 << 10);
    }

    private void addDependent(int row, int dependent) {
        int length = dependents.getLength(row);
        if (length >= BlockStore.UNIT && Integer.bitCount(length) == 1) {
            int[] elements = collectDependents(row).elements();
            IntArrays.quickSort(elements, 0, buffer.size());
            int count = 0;
            for (int position = 0; position < buffer.size(); position++) {
                elements[count] = elements[position];
                count += elements[position] != dependent && (count == 0 || elements[count - 1] != elements[count])
                        ? 1
                        : 0;
            }
            // After a smaller gain the list would soon be full again, so it grows instead.
            if (4 * count <= 3 * length) {
                dependents.put(row, elements, 0, count);
            }
        }
        int end = dependents.extendBlock(row);
        dependents.getArray()[end] = dependent;
    }

    private static boolean containsWitness(int[] array, int offset, int witness) {
        boolean isFound = false;
        for (int position = 0; position < MAX_WITNESS_COUNT; position++) {
            isFound |= array[offset + position] == witness;
        }
        return isFound;
    }
}

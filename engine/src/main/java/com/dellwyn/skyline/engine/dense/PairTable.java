package com.dellwyn.skyline.engine.dense;

import java.util.Arrays;

/**
 * The <em>pairs</em> of one truck: a row for each query that its ring sums did not exclude. A row describes the product over
 * the truck's listed rivals up to a score limit, and may store that product's survivals.
 */
final class PairTable {
    private static final int NOT_STORED = -1;

    // The fields of a row.
    private static final int HANDLE_AND_FLAGS = 0;
    private static final int SCORE_LIMIT = 1;
    private static final int OFFSET = 2;
    private static final int ROW_SIZE = 3;

    private static final int IS_MEMBER = 1;
    private static final int IS_SEARCHED = 2;
    private static final int FLAG_BITS = 2;

    int size;

    /** The stored products: the searched fixes, or in a free one the offset of the next, and then the survivals. */
    private double[] survivals = {};

    private int[] rows = {};
    private int storedCount;
    private int survivalEnd;
    private int freeOffset = NOT_STORED;

    int getHandle(int row) {
        return rows[row * ROW_SIZE + HANDLE_AND_FLAGS] >>> FLAG_BITS;
    }

    int getScoreLimit(int row) {
        return rows[row * ROW_SIZE + SCORE_LIMIT];
    }

    boolean isMember(int row) {
        return (rows[row * ROW_SIZE + HANDLE_AND_FLAGS] & IS_MEMBER) != 0;
    }

    /** Returns whether the survivals of some fixes include the unlisted rivals. */
    boolean isSearched(int row) {
        return (rows[row * ROW_SIZE + HANDLE_AND_FLAGS] & IS_SEARCHED) != 0;
    }

    boolean isStored(int row) {
        return getOffset(row) != NOT_STORED;
    }

    /** Returns a new row, which is no member. */
    int addPair(int handle) {
        if (size * ROW_SIZE == rows.length) {
            rows = Arrays.copyOf(rows, (size + size / 4 + 4) * ROW_SIZE);
        }
        rows[size * ROW_SIZE + HANDLE_AND_FLAGS] = handle << FLAG_BITS;
        rows[size * ROW_SIZE + OFFSET] = NOT_STORED;
        return size++;
    }

    void setPair(int row, int scoreLimit, boolean isMember, boolean isSearched) {
        rows[row * ROW_SIZE + HANDLE_AND_FLAGS] =
                getHandle(row) << FLAG_BITS | (isMember ? IS_MEMBER : 0) | (isSearched ? IS_SEARCHED : 0);
        rows[row * ROW_SIZE + SCORE_LIMIT] = scoreLimit;
    }

    /** Moves the last row into {@code row}. */
    void removePair(int row) {
        freeProduct(row);
        System.arraycopy(rows, --size * ROW_SIZE, rows, row * ROW_SIZE, ROW_SIZE);
    }

    /** All products between two calls of {@link #clear} must have the same {@code fixCount}. */
    void storeProduct(int row, ExactProduct product, int fixCount, int searchedFixes) {
        if (!isStored(row)) {
            rows[row * ROW_SIZE + OFFSET] = allocateProduct(1 + fixCount);
            storedCount++;
        }
        survivals[getOffset(row)] = searchedFixes;
        product.storeSurvivals(survivals, getOffset(row) + 1);
    }

    /** Continues the stored product of {@code row} in {@code product}, and returns a bit for each searched fix. */
    int loadProduct(int row, ExactProduct product) {
        product.loadSurvivals(survivals, getOffset(row) + 1);
        return (int) survivals[getOffset(row)];
    }

    void freeProduct(int row) {
        int offset = getOffset(row);
        if (offset != NOT_STORED) {
            survivals[offset] = freeOffset;
            freeOffset = offset;
            storedCount--;
            rows[row * ROW_SIZE + OFFSET] = NOT_STORED;
        }
    }

    long countBytes() {
        return (long) Integer.BYTES * rows.length + (long) Double.BYTES * survivals.length;
    }

    /** Keeps the arrays. */
    void clear() {
        size = 0;
        storedCount = 0;
        survivalEnd = 0;
        freeOffset = NOT_STORED;
    }

    /** Shrinks the arrays if much of them is unused. */
    void trimArrays(int fixCount) {
        if (rows.length > (size + size / 3 + 16) * ROW_SIZE) {
            rows = Arrays.copyOf(rows, (size + size / 8) * ROW_SIZE);
        }
        int usedLength = storedCount * (1 + fixCount);
        if (survivals.length <= usedLength + usedLength / 2 + 128) {
            return;
        }
        double[] oldSurvivals = survivals;
        survivals = new double[usedLength + usedLength / 8];
        survivalEnd = 0;
        freeOffset = NOT_STORED;
        for (int row = 0; row < size; row++) {
            if (isStored(row)) {
                System.arraycopy(oldSurvivals, getOffset(row), survivals, survivalEnd, 1 + fixCount);
                rows[row * ROW_SIZE + OFFSET] = survivalEnd;
                survivalEnd += 1 + fixCount;
            }
        }
    }

    private int getOffset(int row) {
        return rows[row * ROW_SIZE + OFFSET];
    }

    private int allocateProduct(int length) {
        int offset = freeOffset;
        if (offset != NOT_STORED) {
            freeOffset = (int) survivals[offset];
            return offset;
        }
        survivalEnd += length;
        if (survivalEnd > survivals.length) {
            survivals = Arrays.copyOf(survivals, survivalEnd + survivalEnd / 4);
        }
        return survivalEnd - length;
    }
}

package com.dellwyn.skyline.engine.dense;

import java.util.Arrays;

/**
 * The <em>pairs</em> of one truck: a row for each query that its ring sums did not exclude. A row describes the product over
 * a prefix of the truck's {@link RivalList}, and may store that product's survivals.
 */
final class PairTable {
    static final int NOT_STORED = -1;

    // The fields of a row.
    private static final int HANDLE = 0;
    private static final int PREFIX_AND_MEMBERSHIP = 1;
    private static final int SEARCHED_FIXES = 2;
    private static final int REACH = 3;
    private static final int OFFSET = 4;
    private static final int ROW_SIZE = 5;

    int size;

    /** The stored products. The first element of a free one has the offset of the next free one. */
    double[] survivals = {};

    private int[] rows = {};
    private int survivalEnd;
    private int freeOffset = NOT_STORED;

    int getHandle(int row) {
        return rows[row * ROW_SIZE + HANDLE];
    }

    int getPrefix(int row) {
        return rows[row * ROW_SIZE + PREFIX_AND_MEMBERSHIP] >> 1;
    }

    boolean isMember(int row) {
        return (rows[row * ROW_SIZE + PREFIX_AND_MEMBERSHIP] & 1) != 0;
    }

    /** Returns a bit for each fix whose survival includes the unlisted rivals. */
    int getSearchedFixes(int row) {
        return rows[row * ROW_SIZE + SEARCHED_FIXES];
    }

    /** See {@link ExactProduct#measureReach}. */
    float getReach(int row) {
        return Float.intBitsToFloat(rows[row * ROW_SIZE + REACH]);
    }

    /** Returns the offset of the row's product in {@link #survivals}, or {@link #NOT_STORED}. */
    int getOffset(int row) {
        return rows[row * ROW_SIZE + OFFSET];
    }

    /** Returns a new row, which is no member. */
    int addPair(int handle) {
        if (size * ROW_SIZE == rows.length) {
            rows = Arrays.copyOf(rows, (size + size / 2 + 2) * ROW_SIZE);
        }
        rows[size * ROW_SIZE + HANDLE] = handle;
        rows[size * ROW_SIZE + OFFSET] = NOT_STORED;
        setPair(size, 0, false, 0, 0);
        return size++;
    }

    void setPair(int row, int prefix, boolean isMember, int searchedFixes, float reach) {
        rows[row * ROW_SIZE + PREFIX_AND_MEMBERSHIP] = prefix << 1 | (isMember ? 1 : 0);
        rows[row * ROW_SIZE + SEARCHED_FIXES] = searchedFixes;
        rows[row * ROW_SIZE + REACH] = Float.floatToRawIntBits(reach);
    }

    /** Moves the last row into {@code row}. */
    void removePair(int row) {
        freeProduct(row);
        System.arraycopy(rows, --size * ROW_SIZE, rows, row * ROW_SIZE, ROW_SIZE);
    }

    /** All products between two calls of {@link #clear} must have the same {@code fixCount}. */
    void storeProduct(int row, ExactProduct product, int fixCount) {
        if (getOffset(row) == NOT_STORED) {
            rows[row * ROW_SIZE + OFFSET] = allocateProduct(fixCount);
        }
        product.storeSurvivals(survivals, getOffset(row));
    }

    void freeProduct(int row) {
        int offset = getOffset(row);
        if (offset != NOT_STORED) {
            survivals[offset] = freeOffset;
            freeOffset = offset;
            rows[row * ROW_SIZE + OFFSET] = NOT_STORED;
        }
    }

    long countBytes() {
        return (long) Integer.BYTES * rows.length + (long) Double.BYTES * survivals.length;
    }

    /** Keeps the arrays. */
    void clear() {
        size = 0;
        survivalEnd = 0;
        freeOffset = NOT_STORED;
    }

    /** Shrinks the arrays if they are mostly unused. */
    void trimArrays() {
        if (rows.length > 4 * (size + 4) * ROW_SIZE) {
            rows = Arrays.copyOf(rows, (size + size / 2) * ROW_SIZE);
        }
        if (survivals.length > 4 * survivalEnd + 128) {
            survivals = Arrays.copyOf(survivals, 2 * survivalEnd);
        }
    }

    private int allocateProduct(int fixCount) {
        int offset = freeOffset;
        if (offset != NOT_STORED) {
            freeOffset = (int) survivals[offset];
            return offset;
        }
        survivalEnd += fixCount;
        if (survivalEnd > survivals.length) {
            survivals = Arrays.copyOf(survivals, survivalEnd + survivalEnd / 3);
        }
        return survivalEnd - fixCount;
    }
}

package com.dellwyn.skyline.engine.dense;

import com.dellwyn.skyline.engine.geometry.Species;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The proofs of one truck, as rows of float columns.
 *
 * <p>A proof says that the truck's probability is below some limit, or that a member's is unchanged. It depends only on
 * the rivals at list positions below its <em>prefix</em>, and only on their fixes within its <em>reach</em> of its
 * centre. If such a rival with the weight F within the reach changes, the proven bound grows by at most 1 / (1 - F). The
 * <em>headroom</em> is the factor by which the bound may still grow, and the proof expires when it falls to 1.
 *
 * <p>The bound also shrinks by 1 - F if such a rival's new cloud has the weight F within the proof's <em>core</em>, the
 * radius in which a fix dominates all own fixes that the bound depends on. Departures and arrivals then nearly cancel.
 */
final class ProofTable {
    static final int SQUARED_REACH = 0;
    static final int HEADROOM = 1;
    static final int PREFIX = 2;

    /** The core of an exact product is its reach, and an arrival there ends it. */
    static final int SQUARED_CORE = 3;

    /** The last column of a <em>pair</em> proof, which is for one query and has its pickup as the centre. */
    static final int HANDLE = 4;

    static final int PAIR_COLUMN_COUNT = 5;

    /** A cell proof is for all queries in a {@link Cell} whose cutoff is at least this column. */
    static final int CEILING = 4;

    /** The first of three columns, in the local frame. */
    static final int CENTRE = 5;

    static final int CELL_COLUMN_COUNT = 8;

    /** The position of a rival that is not listed, and the prefix of a proof that depends on such rivals. */
    static final int UNLISTED_POSITION = 1 << 20;

    static final int UNLISTED_PREFIX = UNLISTED_POSITION + 1;

    /** The prefixes of the exact product of a truck that is below the cutoff, and of a member. They see all changes. */
    static final int PRODUCT_PREFIX = UNLISTED_PREFIX + 1;

    static final int MEMBER_PREFIX = PRODUCT_PREFIX + 1;

    /** A proof with this headroom expires at any change within its reach. */
    static final float MIN_HEADROOM = 1.000_002f;

    private static final float[] EMPTY = {};
    private static final double[][] NO_PRODUCTS = {};

    private final int columnCount;
    float[] data = EMPTY;

    /** The length of each column, which is a whole number of vectors. */
    int capacity;

    int size;

    /** By row, a stored {@link ExactProduct}. It is empty until a row has one. */
    private double[] @Nullable [] products = NO_PRODUCTS;

    ProofTable(int columnCount) {
        this.columnCount = columnCount;
    }

    float getValue(int row, int column) {
        return data[column * capacity + row];
    }

    void setValue(int row, int column, float value) {
        data[column * capacity + row] = value;
    }

    int getHandle(int row) {
        return (int) getValue(row, HANDLE);
    }

    boolean isMember(int row) {
        return getValue(row, PREFIX) == MEMBER_PREFIX;
    }

    void setProof(int row, Proof proof) {
        setValue(row, SQUARED_REACH, proof.squaredReach);
        setValue(row, SQUARED_CORE, proof.squaredCore);
        setValue(row, HEADROOM, proof.headroom);
        setValue(row, PREFIX, (float) proof.prefix);
        setProduct(row, proof.product);
    }

    double @Nullable [] getProduct(int row) {
        return row < products.length ? products[row] : null;
    }

    /** Appends a pair for {@code handle} that has no proof yet, and returns its row. */
    int addPair(int handle) {
        int row = addRow();
        setValue(row, HANDLE, (float) handle);
        return row;
    }

    /** Replaces {@code row} with the last one. */
    void removeRow(int row) {
        copyRow(row, this, --size);
        setProduct(size, null);
    }

    /** Appends a row with undefined values, and returns its index. */
    int addRow() {
        if (size == capacity) {
            resizeColumns(size + size / 4 + 1);
        }
        return size++;
    }

    /** Sets {@code row} to {@code sourceRow} of {@code source}. */
    void copyRow(int row, ProofTable source, int sourceRow) {
        for (int column = 0; column < columnCount; column++) {
            setValue(row, column, source.getValue(sourceRow, column));
        }
        setProduct(row, source.getProduct(sourceRow));
    }

    /** Replaces all rows with those of {@code source}. The array is kept if its size is about right. */
    void copyRows(ProofTable source) {
        size = 0;
        if (capacity < source.size || capacity > 2 * source.size + 2 * Species.MAX_FLOAT_COUNT) {
            resizeColumns(source.size + source.size / 4);
        }
        size = source.size;
        for (int column = 0; column < columnCount; column++) {
            System.arraycopy(source.data, column * source.capacity, data, column * capacity, size);
        }
        products = NO_PRODUCTS;
        for (int row = 0; row < size; row++) {
            setProduct(row, source.getProduct(row));
        }
    }

    @SuppressWarnings("ReferenceEquality") // A store of a reference costs a write barrier.
    private void setProduct(int row, double @Nullable [] product) {
        if (product != getProduct(row)) {
            if (row >= products.length) {
                products = Arrays.copyOf(products, capacity);
            }
            products[row] = product;
        }
    }

    private void resizeColumns(int minCapacity) {
        int newCapacity = Math.ceilDiv(minCapacity, Species.MAX_FLOAT_COUNT) * Species.MAX_FLOAT_COUNT;
        float[] newData = new float[columnCount * newCapacity];
        for (int column = 0; column < columnCount; column++) {
            System.arraycopy(data, column * capacity, newData, column * newCapacity, size);
        }
        data = newData;
        capacity = newCapacity;
    }
}

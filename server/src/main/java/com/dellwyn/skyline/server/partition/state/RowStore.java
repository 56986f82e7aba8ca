package com.dellwyn.skyline.server.partition.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Rows by slot, packed into long-lived pages and overwritten in place. An update thus leaves the garbage collector no
 * object to promote and no reference to trace. See journal/partition-rows.md.
 *
 * <p>A cell holds a slot (4 bytes), a length (2) and a row. Cells of one size are contiguous: the last one fills a gap.
 */
final class RowStore {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int LENGTH_OFFSET = 4;
    private static final int ROW_OFFSET = 6;
    private static final int CELL_ALIGNMENT_BYTES = 8;
    private static final int PAGE_CELL_COUNT = 256;

    /** Only rows with long extensions need a higher size class, and those are this far apart. */
    private static final int LARGE_CELL_STEP_BYTES = 64;

    private static final int MAX_SMALL_SIZE_CLASS = 104;
    private static final int MAX_SMALL_CELL_BYTES = MAX_SMALL_SIZE_CLASS * CELL_ALIGNMENT_BYTES;
    private static final int INDEX_BITS = 25;
    private static final int SIZE_CLASS_COUNT = 1 << (Integer.SIZE - INDEX_BITS);
    private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;
    private static final int NO_LOCATION = 0;
    private static final byte[][] NO_PAGES = {};

    /** By size class, which for a small cell is its size in units of the alignment. */
    private final byte[][][] pages = new byte[SIZE_CLASS_COUNT][][];

    private int[] cellCounts = new int[SIZE_CLASS_COUNT];

    /** By slot, the size class above the index of the cell. */
    private int[] locations = {};

    private long cellByteCount;

    RowStore() {
        Arrays.fill(pages, NO_PAGES);
    }

    /** Returns a copy of the row in {@code slot}, or null if the slot is free. */
    byte @Nullable [] copyRow(int slot) {
        int location = getLocation(slot);
        if (location == NO_LOCATION) {
            return null;
        }
        byte[] page = getPage(location);
        int offset = getOffset(location);
        int length = (char) CHAR.get(page, offset + LENGTH_OFFSET);
        return Arrays.copyOfRange(page, offset + ROW_OFFSET, offset + ROW_OFFSET + length);
    }

    /** Returns the heap usage, without the free cells of the last pages. */
    long getByteCount() {
        return cellByteCount + (long) Integer.BYTES * locations.length;
    }

    /** The slot must not be free. */
    boolean hasId(int slot, ByteString id) {
        int location = locations[slot];
        return Rows.hasId(getPage(location), getOffset(location) + ROW_OFFSET, id);
    }

    boolean isTruck(int slot) {
        int location = getLocation(slot);
        if (location == NO_LOCATION) {
            return false;
        }
        byte[] page = getPage(location);
        int offset = getOffset(location);
        return Rows.isTruck(page, offset + ROW_OFFSET, (char) CHAR.get(page, offset + LENGTH_OFFSET));
    }

    /** Loads the rows of {@code slots} into the CPU cache, and returns a number that depends on every load. */
    int prefetchRows(int[] slots) {
        int[] found = new int[slots.length];
        for (int index = 0; index < slots.length; index++) {
            found[index] = slots[index] < 0 ? NO_LOCATION : locations[slots[index]];
        }
        int sum = 0;
        for (int location : found) {
            if (location != NO_LOCATION) {
                byte[] page = getPage(location);
                int offset = getOffset(location);
                int thirdBytes = (getCellBytes(location) - 1) / 3;
                sum += page[offset]
                        + page[offset + thirdBytes]
                        + page[offset + 2 * thirdBytes]
                        + page[offset + 3 * thirdBytes];
            }
        }
        return sum;
    }

    void putRow(int slot, byte[] row) {
        int sizeClass = findSizeClass(ROW_OFFSET + row.length);
        if (getLocation(slot) >>> INDEX_BITS != sizeClass) {
            removeRow(slot);
            if (slot >= locations.length) {
                locations = Arrays.copyOf(locations, slot + slot / 2 + 1);
            }
            locations[slot] = allocateCell(sizeClass);
        }
        byte[] page = getPage(locations[slot]);
        int offset = getOffset(locations[slot]);
        INT.set(page, offset, slot);
        CHAR.set(page, offset + LENGTH_OFFSET, (char) row.length);
        System.arraycopy(row, 0, page, offset + ROW_OFFSET, row.length);
    }

    void removeRow(int slot) {
        int location = getLocation(slot);
        if (location == NO_LOCATION) {
            return;
        }
        int sizeClass = location >>> INDEX_BITS;
        cellByteCount -= getCellBytes(location);
        int lastLocation = sizeClass << INDEX_BITS | --cellCounts[sizeClass];
        byte[] lastPage = getPage(lastLocation);
        int lastOffset = getOffset(lastLocation);
        System.arraycopy(lastPage, lastOffset, getPage(location), getOffset(location), getCellBytes(location));
        locations[(int) INT.get(lastPage, lastOffset)] = location;
        locations[slot] = NO_LOCATION;
        // One empty page stays, so that a count that oscillates allocates nothing.
        if (pages[sizeClass].length > Math.ceilDiv(cellCounts[sizeClass], PAGE_CELL_COUNT) + 1) {
            pages[sizeClass] = Arrays.copyOf(pages[sizeClass], pages[sizeClass].length - 1);
        }
    }

    /** Returns an independent copy, at the speed of a memory copy. */
    RowStore copyStore() {
        RowStore copy = new RowStore();
        for (int sizeClass = 0; sizeClass < SIZE_CLASS_COUNT; sizeClass++) {
            copy.pages[sizeClass] =
                    Arrays.stream(pages[sizeClass]).map(byte[]::clone).toArray(byte[][]::new);
        }
        copy.cellCounts = cellCounts.clone();
        copy.locations = locations.clone();
        copy.cellByteCount = cellByteCount;
        return copy;
    }

    private int allocateCell(int sizeClass) {
        int index = cellCounts[sizeClass];
        checkState(index <= INDEX_MASK, "a partition has %s rows of one size, which is the limit", index);
        int pageIndex = index / PAGE_CELL_COUNT;
        if (pageIndex == pages[sizeClass].length) {
            pages[sizeClass] = Arrays.copyOf(pages[sizeClass], pageIndex + 1);
            pages[sizeClass][pageIndex] = new byte[PAGE_CELL_COUNT * getCellBytes(sizeClass << INDEX_BITS)];
        }
        cellCounts[sizeClass]++;
        cellByteCount += getCellBytes(sizeClass << INDEX_BITS);
        return sizeClass << INDEX_BITS | index;
    }

    private int getLocation(int slot) {
        return slot < locations.length ? locations[slot] : NO_LOCATION;
    }

    private byte[] getPage(int location) {
        return pages[location >>> INDEX_BITS][(location & INDEX_MASK) / PAGE_CELL_COUNT];
    }

    private static int getOffset(int location) {
        return (location & INDEX_MASK) % PAGE_CELL_COUNT * getCellBytes(location);
    }

    private static int getCellBytes(int location) {
        int sizeClass = location >>> INDEX_BITS;
        return sizeClass <= MAX_SMALL_SIZE_CLASS
                ? sizeClass * CELL_ALIGNMENT_BYTES
                : MAX_SMALL_CELL_BYTES + (sizeClass - MAX_SMALL_SIZE_CLASS) * LARGE_CELL_STEP_BYTES;
    }

    private static int findSizeClass(int cellBytes) {
        return cellBytes <= MAX_SMALL_CELL_BYTES
                ? Math.ceilDiv(cellBytes, CELL_ALIGNMENT_BYTES)
                : MAX_SMALL_SIZE_CLASS + Math.ceilDiv(cellBytes - MAX_SMALL_CELL_BYTES, LARGE_CELL_STEP_BYTES);
    }
}

package com.dellwyn.skyline.engine.storage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One block of primitive elements per slot, all in one array. Replacing a block creates no object, so the garbage
 * collector has nothing to copy or trace; see journal/engine-memory-layout.md. Reads, and calls of {@link #tryOverwrite}
 * for different slots, may be concurrent.
 *
 * @param <A> the type of the array
 */
public final class BlockStore<A> {
    /** Blocks are multiples of this many elements. */
    public static final int UNIT = 16;

    private static final int MAX_CAPACITY = Integer.MAX_VALUE - 2 * UNIT;
    private static final int MIN_SPARE_CAPACITY = 32 * UNIT;

    /** From this many elements on, a store grows by an eighth instead of a third. */
    private static final int MIN_LARGE_CAPACITY = 1 << 22;

    /** Each doubling of the block size has two to the power of this many size classes. */
    private static final int CLASS_BITS = 4;

    /** G1 gives an array of half a region or more whole regions. This is their size in a heap of up to 1 GB. */
    private static final int REGION_BYTES = 1 << 20;

    private final IntFunction<A> arrayFactory;
    private final List<IntArrayList> freeOffsetsByClass = new ArrayList<>();
    private IntConsumer allocationListener = _ -> {};
    private A array;
    private int capacity = MIN_SPARE_CAPACITY;

    /** By slot, the offset in the high half and the length in the low half. */
    private long[] blocks = {};

    /** The end of the blocks, and how many elements before it are in free blocks. */
    private int end;

    private int freeCount;

    public BlockStore(IntFunction<A> arrayFactory) {
        this.arrayFactory = arrayFactory;
        array = arrayFactory.apply(capacity);
    }

    /** {@code listener} gets the length of each new array before it is allocated. If it throws, discard the store. */
    public void setAllocationListener(IntConsumer listener) {
        allocationListener = listener;
    }

    /** Returns a number above every slot in use. */
    public int getSlotLimit() {
        return blocks.length;
    }

    /** Makes the getters valid for the slots below {@code slotLimit}. */
    public void reserveSlots(int slotLimit) {
        if (slotLimit > blocks.length) {
            blocks = Arrays.copyOf(blocks, slotLimit + slotLimit / 4 + 16);
        }
    }

    /** Makes room for new blocks of about {@code count} elements at once, instead of in steps that each copy the array. */
    public void reserveElements(long count) {
        if (count - freeCount > capacity - end) {
            growArray(Math.min(MAX_CAPACITY, end + count - freeCount), 8);
        }
    }

    /** Returns the number of elements in blocks. */
    public int getUsedCount() {
        return end - freeCount;
    }

    /** Returns the heap usage, if an element has {@code elementBytes} bytes. */
    public long countBytes(int elementBytes) {
        return roundToRegions((long) capacity * elementBytes) + (long) blocks.length * Long.BYTES;
    }

    /** Returns the heap usage of an array of {@code arrayBytes}. */
    public static long roundToRegions(long arrayBytes) {
        return arrayBytes + (2 * arrayBytes < REGION_BYTES ? 0 : Math.floorMod(-arrayBytes, REGION_BYTES));
    }

    /** Returns the number of elements that new blocks can take before the array grows. */
    public int getSpareCount() {
        return capacity - end;
    }

    /** Returns the array, which {@link #put} and {@link #compactIfSparse} may replace. */
    public A getArray() {
        return array;
    }

    /** Returns 0 if the slot has no block. */
    public int getLength(int slot) {
        return (int) blocks[slot];
    }

    public int getOffset(int slot) {
        return (int) (blocks[slot] >>> Integer.SIZE);
    }

    /** Replaces the block of {@code slot} if that needs no allocation, and returns whether it did. */
    public boolean tryOverwrite(int slot, A source, int offset, int length) {
        if (countUnits(length) != countUnits(getLength(slot))) {
            return false;
        }
        blocks[slot] += length - getLength(slot);
        System.arraycopy(source, offset, array, getOffset(slot), length);
        return true;
    }

    /** Sets the block of {@code slot}, or removes it if {@code length} is 0. */
    public void put(int slot, A source, int offset, int length) {
        reserveSlots(slot + 1);
        if (!tryOverwrite(slot, source, offset, length)) {
            remove(slot);
            if (length > 0) {
                insertBlock(slot, source, offset, length);
            }
        }
    }

    public void remove(int slot) {
        int unitCount = countUnits(getLength(slot));
        if (unitCount > 0) {
            getFreeOffsets(unitCount).add(getOffset(slot));
            blocks[slot] = 0;
            freeCount += unitCount * UNIT;
        }
    }

    /**
     * Releases the free blocks once they are a quarter of all. If they have nearly exhausted the spare elements, it reclaims them
     * within the array, because a heap that holds the store may have no room for a larger copy. It changes all offsets.
     */
    public void compactIfSparse() {
        if (freeCount > end / 4 + MIN_SPARE_CAPACITY) {
            A oldArray = array;
            allocateArray(end - freeCount, 8);
            moveBlocks(oldArray, IntStream.range(0, blocks.length).filter(slot -> getLength(slot) > 0));
        } else if (freeCount > Math.max(capacity / 16, 4L * getSpareCount()) + MIN_SPARE_CAPACITY) {
            moveBlocks(array, listSlotsByOffset());
        }
    }

    private IntStream listSlotsByOffset() {
        return IntStream.range(0, blocks.length)
                .filter(slot -> getLength(slot) > 0)
                .mapToLong(slot -> (long) getOffset(slot) << Integer.SIZE | slot)
                .sorted()
                .mapToInt(key -> (int) key);
    }

    private void moveBlocks(A source, IntStream slots) {
        freeOffsetsByClass.clear();
        end = 0;
        freeCount = 0;
        slots.forEachOrdered(slot -> insertBlock(slot, source, getOffset(slot), getLength(slot)));
    }

    private void insertBlock(int slot, A source, int offset, int length) {
        blocks[slot] = (long) allocateBlock(countUnits(length)) << Integer.SIZE | length;
        System.arraycopy(source, offset, array, getOffset(slot), length);
    }

    private int allocateBlock(int unitCount) {
        IntArrayList freeOffsets = getFreeOffsets(unitCount);
        int size = unitCount * UNIT;
        if (!freeOffsets.isEmpty()) {
            freeCount -= size;
            return freeOffsets.popInt();
        }
        if (size > capacity - end) {
            growArray((long) end + size, end < MIN_LARGE_CAPACITY ? 3 : 8);
        }
        end += size;
        return end - size;
    }

    private void growArray(long neededCount, int spareDivisor) {
        A oldArray = array;
        allocateArray(neededCount, spareDivisor);
        System.arraycopy(oldArray, 0, array, 0, end);
    }

    /** Allocates {@code neededCount} elements, and that number divided by {@code spareDivisor} to spare. */
    private void allocateArray(long neededCount, int spareDivisor) {
        if (neededCount > MAX_CAPACITY) {
            throw new IllegalStateException(
                    "a store needs %d elements, but holds at most %d".formatted(neededCount, MAX_CAPACITY));
        }
        int newCapacity = (int) Math.min(MAX_CAPACITY, neededCount + neededCount / spareDivisor + MIN_SPARE_CAPACITY);
        allocationListener.accept(newCapacity);
        array = arrayFactory.apply(newCapacity);
        capacity = newCapacity;
    }

    private IntArrayList getFreeOffsets(int unitCount) {
        int shift = countDroppedBits(unitCount);
        int sizeClass = (shift << CLASS_BITS) + (unitCount >>> shift);
        while (freeOffsetsByClass.size() <= sizeClass) {
            freeOffsetsByClass.add(new IntArrayList());
        }
        return freeOffsetsByClass.get(sizeClass);
    }

    /** Returns the size of the smallest class that holds {@code length} elements. */
    private static int countUnits(int length) {
        int unitCount = (length + UNIT - 1) / UNIT;
        int step = 1 << countDroppedBits(unitCount);
        return (unitCount + step - 1) & -step;
    }

    private static int countDroppedBits(int unitCount) {
        return Math.max(0, Integer.SIZE - 1 - CLASS_BITS - Integer.numberOfLeadingZeros(unitCount));
    }
}

package com.dellwyn.skyline.engine.storage;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIntBiConsumer;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One block of primitive elements per slot, in a few large arrays. Replacing a block creates no object, so the garbage
 * collector has nothing to copy or trace; see journal/engine-memory-layout.md. Reads, and calls of {@link #tryOverwrite}
 * for different slots, may be concurrent.
 *
 * <p>The arrays are <em>segments</em> of limited size, because the JVM reaches no safepoint while it clears or copies an array; see
 * journal/start-of-a-load.md. Only the last is shorter, and grows. An <em>address</em> has the index of a segment in its high bits and an
 * offset in the others, and no block crosses the end of a segment.
 *
 * @param <A> the type of the arrays
 */
public final class BlockStore<A> {
    /** Blocks are multiples of this many elements. */
    public static final int UNIT = 16;

    private static final int MIN_SPARE_CAPACITY = 32 * UNIT;

    /** The headers of all segments compete for one set of each cache, so smaller ones slow every access. */
    private static final int SEGMENT_BYTES = 16 << 20;

    /** From this many elements on, a store grows by an eighth instead of a third. */
    private static final int MIN_LARGE_CAPACITY = 1 << 22;

    /** Each doubling of the block size has two to the power of this many size classes. */
    private static final int CLASS_BITS = 4;

    /** G1 gives an array of half a region or more whole regions. This is their size in a heap of up to 1 GB. */
    private static final int REGION_BYTES = 1 << 20;

    private final IntFunction<A> arrayFactory;
    private final List<IntArrayList> freeAddressesByClass = new ArrayList<>();
    private IntIntBiConsumer allocationListener = (_, _) -> {};
    private final int elementBytes;
    private final int offsetBitCount;
    private final int offsetMask;
    private final int segmentLength;
    private A[] segments;
    private int lastSegmentLength = MIN_SPARE_CAPACITY;

    /** By slot, the address in the high half and the length in the low half. */
    private long[] blocks = {};

    /** The address after the last block. */
    private int end;

    // The numbers of elements in the blocks of slots, and in free blocks.
    private int usedCount;
    private int freeCount;

    public BlockStore(IntFunction<A> arrayFactory, int elementBytes) {
        this(arrayFactory, elementBytes, SEGMENT_BYTES);
    }

    /** {@code elementBytes} and {@code segmentBytes} must be powers of two. */
    @SuppressWarnings("unchecked") // The component type is the class of an A.
    BlockStore(IntFunction<A> arrayFactory, int elementBytes, int segmentBytes) {
        this.arrayFactory = arrayFactory;
        this.elementBytes = elementBytes;
        offsetBitCount = Integer.numberOfTrailingZeros(segmentBytes / elementBytes);
        offsetMask = (1 << offsetBitCount) - 1;
        // With its header, a segment fills whole regions of G1.
        segmentLength = (1 << offsetBitCount) - 2 * UNIT;
        A firstSegment = arrayFactory.apply(lastSegmentLength);
        segments = (A[]) Array.newInstance(firstSegment.getClass(), 1);
        segments[0] = firstSegment;
    }

    /**
     * Before each allocation, {@code listener} gets the length of the new array, and that of the array that it replaces or 0. If it
     * throws, discard the store.
     */
    public void setAllocationListener(IntIntBiConsumer listener) {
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

    /** Makes room for new blocks of about {@code count} elements at once, as far as the last segment can grow. */
    public void reserveElements(long count) {
        if (count - freeCount > getSpareCount() && lastSegmentLength < segmentLength) {
            resizeLastSegment(computeLastLength(end + count - freeCount, 8));
        }
    }

    /** Returns the number of elements in blocks. */
    public int getUsedCount() {
        return usedCount;
    }

    /** Returns the heap usage. */
    public long countBytes() {
        return roundToRegions((long) lastSegmentLength * elementBytes)
                + (segments.length - 1) * roundToRegions((long) segmentLength * elementBytes)
                + (long) blocks.length * Long.BYTES;
    }

    /** Returns the heap usage of an array of {@code arrayBytes}. */
    public static long roundToRegions(long arrayBytes) {
        return arrayBytes + (2 * arrayBytes < REGION_BYTES ? 0 : Math.floorMod(-arrayBytes, REGION_BYTES));
    }

    /** Returns the number of elements that new blocks can take before the store grows. */
    public int getSpareCount() {
        return getLastSegmentStart() + lastSegmentLength - end;
    }

    /** Returns the array with the block of {@code slot}, which {@link #put} and {@link #compactIfSparse} may change. */
    public A getArray(int slot) {
        return segments[getAddress(slot) >>> offsetBitCount];
    }

    /** Returns 0 if the slot has no block. */
    public int getLength(int slot) {
        return (int) blocks[slot];
    }

    /** Returns the start of the block of {@code slot} in {@link #getArray}. */
    public int getOffset(int slot) {
        return getAddress(slot) & offsetMask;
    }

    int getAddress(int slot) {
        return (int) (blocks[slot] >>> Integer.SIZE);
    }

    A[] getSegments() {
        return segments;
    }

    /** Returns the number of the low bits of an address that are the offset. */
    int getOffsetBitCount() {
        return offsetBitCount;
    }

    /** Replaces the block of {@code slot} if that needs no allocation, and returns whether it did. */
    public boolean tryOverwrite(int slot, A source, int offset, int length) {
        if (countUnits(length) != countUnits(getLength(slot))) {
            return false;
        }
        blocks[slot] += length - getLength(slot);
        System.arraycopy(source, offset, getArray(slot), getOffset(slot), length);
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
            getFreeAddresses(unitCount).add(getAddress(slot));
            blocks[slot] = 0;
            usedCount -= unitCount * UNIT;
            freeCount += unitCount * UNIT;
        }
    }

    /**
     * Releases the free blocks once they are a quarter of all. If they have nearly exhausted the spare elements, it reclaims them
     * as spare elements. It changes all addresses.
     */
    public void compactIfSparse() {
        int capacity = end + getSpareCount();
        if (freeCount > end / 4 + MIN_SPARE_CAPACITY) {
            moveBlocksToFront();
            releaseSpareElements();
        } else if (freeCount > Math.max(capacity / 16, 4L * getSpareCount()) + MIN_SPARE_CAPACITY) {
            moveBlocksToFront();
        }
    }

    private void releaseSpareElements() {
        int segmentCount = (end >>> offsetBitCount) + 1;
        if (segmentCount < segments.length) {
            segments = Arrays.copyOf(segments, segmentCount);
            lastSegmentLength = segmentLength;
        }
        int length = computeLastLength(end, 8);
        if (length < lastSegmentLength) {
            resizeLastSegment(length);
        }
    }

    /** In the order of the addresses, a block overwrites only those that have already moved. */
    private void moveBlocksToFront() {
        long[] sortKeys = IntStream.range(0, blocks.length)
                .filter(slot -> getLength(slot) > 0)
                .mapToLong(slot -> (long) getAddress(slot) << Integer.SIZE | slot)
                .toArray();
        Arrays.sort(sortKeys);
        freeAddressesByClass.clear();
        end = 0;
        usedCount = 0;
        freeCount = 0;
        for (long sortKey : sortKeys) {
            int slot = (int) sortKey;
            insertBlock(slot, getArray(slot), getOffset(slot), getLength(slot));
        }
    }

    private void insertBlock(int slot, A source, int offset, int length) {
        blocks[slot] = (long) allocateBlock(countUnits(length)) << Integer.SIZE | length;
        System.arraycopy(source, offset, getArray(slot), getOffset(slot), length);
    }

    private int allocateBlock(int unitCount) {
        IntArrayList freeAddresses = getFreeAddresses(unitCount);
        int size = unitCount * UNIT;
        usedCount += size;
        if (!freeAddresses.isEmpty()) {
            freeCount -= size;
            return freeAddresses.popInt();
        }
        if (size > getSpareCount() && lastSegmentLength < segmentLength) {
            resizeLastSegment(computeLastLength((long) end + size, end < MIN_LARGE_CAPACITY ? 3 : 8));
        }
        if ((end & offsetMask) + size > segmentLength) {
            startNextSegment(size);
        }
        end += size;
        return end - size;
    }

    private void startNextSegment(int blockSize) {
        int index = (end >>> offsetBitCount) + 1;
        if (blockSize > segmentLength || index > Integer.MAX_VALUE >>> offsetBitCount) {
            throw new IllegalStateException("a store with %d segments of %d elements has no room for a block of %d"
                    .formatted(segments.length, segmentLength, blockSize));
        }
        if (index == segments.length) {
            int length = Math.min(segmentLength, blockSize + end / 8);
            A segment = allocateArray(length, 0);
            segments = Arrays.copyOf(segments, index + 1);
            segments[index] = segment;
            lastSegmentLength = length;
        }
        end = index << offsetBitCount;
        if (blockSize > getSpareCount()) {
            resizeLastSegment(computeLastLength((long) end + blockSize, 8));
        }
    }

    private int getLastSegmentStart() {
        return (segments.length - 1) << offsetBitCount;
    }

    /** Returns the last segment's part of {@code neededCount} elements, and of that number divided by {@code spareDivisor} to spare. */
    private int computeLastLength(long neededCount, int spareDivisor) {
        long capacity = neededCount + neededCount / spareDivisor + MIN_SPARE_CAPACITY;
        return (int) Math.min(segmentLength, capacity - getLastSegmentStart());
    }

    private void resizeLastSegment(int length) {
        A segment = allocateArray(length, lastSegmentLength);
        System.arraycopy(segments[segments.length - 1], 0, segment, 0, Math.max(0, end - getLastSegmentStart()));
        segments[segments.length - 1] = segment;
        lastSegmentLength = length;
    }

    private A allocateArray(int length, int replacedLength) {
        allocationListener.accept(length, replacedLength);
        return arrayFactory.apply(length);
    }

    private IntArrayList getFreeAddresses(int unitCount) {
        int shift = countDroppedBits(unitCount);
        int sizeClass = (shift << CLASS_BITS) + (unitCount >>> shift);
        while (freeAddressesByClass.size() <= sizeClass) {
            freeAddressesByClass.add(new IntArrayList());
        }
        return freeAddressesByClass.get(sizeClass);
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

package com.dellwyn.skyline.engine.certificate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * By rival, the slots of the partial and closed certificates that list it. Such a certificate needs no event from any other
 * truck, and its witnesses may be so far apart that a box around them would meet thousands. Partitions list their witnesses
 * in the same way.
 *
 * <p>A list may have repeated and outdated entries, since a certificate that drops a rival does not search that rival's list. A
 * changed rival empties its list, and the certificates that keep it add themselves again. Reads may be concurrent.
 */
public final class ReverseLists {
    /** A chunk has the position of the last entry of the list's previous chunk, and then its own entries. */
    private static final int CHUNK_SIZE = 8;

    private static final int OFFSET_MASK = CHUNK_SIZE - 1;

    /** The position that ends a list. Chunk 0 is unused. */
    private static final int NONE = 0;

    /** By rival, the position of the last entry. */
    private int[] tails = {};

    private int[] chunks = new int[CHUNK_SIZE];
    private int end = CHUNK_SIZE;

    /** The first free chunk, which starts with the position of the next. */
    private int freeChunk = NONE;

    private int usedChunkCount;

    private LongConsumer allocationListener = _ -> {};

    /** {@code byteCountListener} learns of each new array of chunks before it is allocated. */
    void setAllocationListener(LongConsumer byteCountListener) {
        allocationListener = byteCountListener;
    }

    public void reserveSlots(int slotLimit) {
        tails = IntArrays.grow(tails, slotLimit);
    }

    public long countBytes() {
        return (long) Integer.BYTES * (tails.length + chunks.length);
    }

    public int getUsedChunkCount() {
        return usedChunkCount;
    }

    boolean isEmpty(int rivalSlot) {
        return tails[rivalSlot] == NONE;
    }

    /** Appends the list of {@code rivalSlot} to {@code result}. */
    public void collectSlots(int rivalSlot, IntArrayList result) {
        for (int tail = tails[rivalSlot]; tail != NONE; tail = chunks[tail & ~OFFSET_MASK]) {
            result.addElements(result.size(), chunks, (tail & ~OFFSET_MASK) + 1, tail & OFFSET_MASK);
        }
    }

    public void addSlot(int rivalSlot, int slot) {
        int tail = tails[rivalSlot];
        if (tail == NONE || (tail & OFFSET_MASK) == OFFSET_MASK) {
            int chunk = allocateChunk();
            chunks[chunk] = tail;
            tail = chunk;
        }
        chunks[++tail] = slot;
        tails[rivalSlot] = tail;
    }

    public void clearList(int rivalSlot) {
        for (int tail = tails[rivalSlot]; tail != NONE; usedChunkCount--) {
            int chunk = tail & ~OFFSET_MASK;
            tail = chunks[chunk];
            chunks[chunk] = freeChunk;
            freeChunk = chunk;
        }
        tails[rivalSlot] = NONE;
    }

    public void clear() {
        Arrays.fill(tails, NONE);
        end = CHUNK_SIZE;
        freeChunk = NONE;
        usedChunkCount = 0;
    }

    private int allocateChunk() {
        usedChunkCount++;
        int chunk = freeChunk;
        if (chunk != NONE) {
            freeChunk = chunks[chunk];
            return chunk;
        }
        if (end + CHUNK_SIZE > chunks.length) {
            int length = end + end / 4 + tails.length + CHUNK_SIZE;
            allocationListener.accept((long) Integer.BYTES * length);
            chunks = Arrays.copyOf(chunks, length);
        }
        end += CHUNK_SIZE;
        return end - CHUNK_SIZE;
    }
}

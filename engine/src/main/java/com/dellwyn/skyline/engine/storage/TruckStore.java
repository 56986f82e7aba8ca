package com.dellwyn.skyline.engine.storage;

import com.dellwyn.skyline.engine.model.Candidate;
import com.dellwyn.skyline.engine.model.TruckRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIntBiConsumer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** {@link Candidate}s by slot. Reads may be concurrent. */
public final class TruckStore {
    private final BlockStore<byte[]> blocks = new BlockStore<>(byte[]::new, Byte.BYTES);

    /** Returns a number above every slot in use. */
    public int getSlotLimit() {
        return blocks.getSlotLimit();
    }

    /** See {@link BlockStore#setAllocationListener}. */
    public void setAllocationListener(IntIntBiConsumer byteCountListener) {
        blocks.setAllocationListener(byteCountListener);
    }

    public long countBytes() {
        return blocks.countBytes();
    }

    public boolean contains(int slot) {
        return slot < blocks.getSlotLimit() && blocks.getLength(slot) > 0;
    }

    /** Returns whether {@code slot} holds an equal of {@code truck} or, if that is null, no truck. */
    public boolean holdsEqual(int slot, byte @Nullable [] truck) {
        if (truck == null || !contains(slot)) {
            return truck == null && !contains(slot);
        }
        int offset = blocks.getOffset(slot);
        return Arrays.equals(blocks.getArray(slot), offset, offset + blocks.getLength(slot), truck, 0, truck.length);
    }

    /** The same for the {@link TruckRecord} that begins the truck. It ignores the bytes after {@code record}. */
    public boolean holdsRecord(int slot, byte @Nullable [] record) {
        if (record == null || !contains(slot)) {
            return record == null && !contains(slot);
        }
        int offset = blocks.getOffset(slot);
        int length = TruckRecord.getByteCount(record);
        return length <= blocks.getLength(slot)
                && Arrays.equals(blocks.getArray(slot), offset, offset + length, record, 0, length);
    }

    /** Returns whether a present truck has the id of {@code truck}. */
    public boolean holdsId(int slot, byte[] truck) {
        int offset = blocks.getOffset(slot);
        return Arrays.equals(
                blocks.getArray(slot),
                offset + TruckRecord.ID_OFFSET,
                offset + TruckRecord.getIdEnd(blocks.getArray(slot), offset),
                truck,
                TruckRecord.ID_OFFSET,
                TruckRecord.getIdEnd(truck, 0));
    }

    /** Returns the length of a present truck. */
    public int getByteCount(int slot) {
        return blocks.getLength(slot);
    }

    /** Appends a present truck to {@code output}. */
    public void writeTruck(int slot, ByteBuffer output) {
        output.put(blocks.getArray(slot), blocks.getOffset(slot), blocks.getLength(slot));
    }

    /** Returns a copy of a present truck. */
    public byte[] copyTruck(int slot) {
        return copyPrefix(slot, blocks.getLength(slot));
    }

    /** Returns the record of a present truck up to the end of its id. */
    public byte[] copyId(int slot) {
        return copyPrefix(slot, TruckRecord.getIdEnd(blocks.getArray(slot), blocks.getOffset(slot)));
    }

    /** Copies a present truck to {@code buffer}, which needs {@link Candidate#MAX_BYTE_COUNT} bytes, and returns that. */
    public byte[] readTruck(int slot, byte[] buffer) {
        System.arraycopy(blocks.getArray(slot), blocks.getOffset(slot), buffer, 0, blocks.getLength(slot));
        return buffer;
    }

    /** Sets the truck in {@code slot}, or removes it if {@code truck} is null. */
    public void put(int slot, byte @Nullable [] truck) {
        if (truck != null) {
            blocks.put(slot, truck, 0, truck.length);
        } else if (contains(slot)) {
            blocks.remove(slot);
        }
    }

    /** Prepares an empty store for {@code trucks}. Does nothing otherwise, because they may replace present ones. */
    public void reserveIfEmpty(byte[] @Nullable [] trucks) {
        reserveIfEmpty(trucks, 0);
    }

    /** The same for at least {@code truckCount} trucks of the sizes of {@code sample}. */
    public void reserveIfEmpty(byte[] @Nullable [] sample, int truckCount) {
        if (blocks.getUsedCount() == 0) {
            var sizes = Arrays.stream(sample)
                    .filter(Objects::nonNull)
                    .mapToInt(truck -> truck.length + BlockStore.UNIT / 2)
                    .summaryStatistics();
            blocks.reserveElements(Math.max(sizes.getSum(), (long) (sizes.getAverage() * truckCount)));
        }
    }

    /** See {@link BlockStore#compactIfSparse}. */
    public void compactIfSparse() {
        blocks.compactIfSparse();
    }

    /** Prepares reads of up to {@code byteCount} bytes of each of {@code slots}. */
    public void prefetch(Prefetcher prefetcher, IntArrayList slots, int position, int byteCount) {
        prefetcher.prefetchBytes(blocks, slots, position, byteCount);
    }

    private byte[] copyPrefix(int slot, int byteCount) {
        return Arrays.copyOfRange(blocks.getArray(slot), blocks.getOffset(slot), blocks.getOffset(slot) + byteCount);
    }
}

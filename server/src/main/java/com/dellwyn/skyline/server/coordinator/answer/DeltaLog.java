package com.dellwyn.skyline.server.coordinator.answer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The recent deltas of all queries of a zone, as bytes in large chunks, so that keeping them gives the garbage collector
 * no work. Each record links to the previous one of its query. An address counts the bytes ever appended. Thread-safe.
 */
public final class DeltaLog {
    /** The address before a query's first record. */
    static final long NO_RECORD = -1;

    private static final int CHUNK_BYTES = 64 << 10;
    private static final int MAX_FREE_CHUNK_COUNT = 64;

    /**
     * The address of the previous record, and the length of the changes. A negative length is the relative address of another
     * record, whose changes this one repeats.
     */
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private final List<byte[]> chunks = new ArrayList<>();
    private final Queue<byte[]> freeChunks = new ArrayDeque<>();
    private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    private final ByteString headerView = UnsafeByteOperations.unsafeWrap(header.array());

    /** The address of the first chunk. */
    private long startAddress;

    private long endAddress;

    public synchronized long getEndAddress() {
        return endAddress;
    }

    synchronized long countBytes() {
        return (long) CHUNK_BYTES * (chunks.size() + freeChunks.size());
    }

    /** Appends one cut's changes after the record at {@code previousAddress}, and returns the address of their last record. */
    synchronized long appendDelta(long previousAddress, ByteString ownChanges, List<SharedBlock> blocks) {
        long address = appendBlocks(previousAddress, blocks, true);
        return appendBlocks(appendRecord(address, ownChanges.size(), ownChanges), blocks, false);
    }

    /**
     * Returns the changes of the records from {@code minAddress} on that lead to {@code lastAddress}, oldest first, or
     * null if they exceed {@code maxByteCount}. {@code minAddress} must not have been discarded.
     */
    synchronized @Nullable ByteString readChanges(long lastAddress, long minAddress, int maxByteCount) {
        LongArrayList addresses = new LongArrayList();
        long byteCount = 0;
        for (long address = lastAddress; address >= minAddress; ) {
            readBytes(address, header.array(), 0, HEADER_BYTES);
            addresses.add(address + Math.min(0, header.getInt(Long.BYTES)));
            address = header.getLong(0);
            readBytes(addresses.topLong(), header.array(), 0, HEADER_BYTES);
            byteCount += header.getInt(Long.BYTES);
        }
        if (byteCount > maxByteCount) {
            return null;
        }
        byte[] changes = new byte[(int) byteCount];
        for (int offset = 0; !addresses.isEmpty(); offset += header.getInt(Long.BYTES)) {
            long address = addresses.popLong();
            readBytes(address, header.array(), 0, HEADER_BYTES);
            readBytes(address + HEADER_BYTES, changes, offset, header.getInt(Long.BYTES));
        }
        return UnsafeByteOperations.unsafeWrap(changes);
    }

    /** Frees the chunks that end at or before {@code address}. Some are reused until the next call. */
    public synchronized void discardBefore(long address) {
        List<byte[]> discarded = chunks.subList(0, (int) ((address - startAddress) / CHUNK_BYTES));
        if (!discarded.isEmpty()) {
            startAddress += (long) discarded.size() * CHUNK_BYTES;
            freeChunks.clear();
            freeChunks.addAll(discarded.subList(0, Math.min(discarded.size(), MAX_FREE_CHUNK_COUNT)));
            discarded.clear();
        }
    }

    /** A block belongs to one cut, so its bytes are not discarded before the records that repeat them. */
    private long appendBlocks(long previousAddress, List<SharedBlock> blocks, boolean hasRemovals) {
        long address = previousAddress;
        for (SharedBlock block : blocks) {
            if (block.hasRemovals != hasRemovals) {
                continue;
            }
            if (block.logAddress == NO_RECORD) {
                address = appendRecord(address, block.bytes.size(), block.bytes);
                block.logAddress = address;
            } else {
                address = appendRecord(address, Math.toIntExact(block.logAddress - endAddress), ByteString.EMPTY);
            }
        }
        return address;
    }

    private long appendRecord(long previousAddress, int length, ByteString changes) {
        long address = endAddress;
        header.putLong(0, previousAddress).putInt(Long.BYTES, length);
        appendBytes(headerView);
        appendBytes(changes);
        return address;
    }

    @SuppressWarnings("deprecation") // The replacement allocates a substring.
    private void appendBytes(ByteString bytes) {
        for (int offset = 0; offset < bytes.size(); ) {
            int chunkOffset = (int) (endAddress % CHUNK_BYTES);
            if (chunkOffset == 0) {
                chunks.add(freeChunks.isEmpty() ? new byte[CHUNK_BYTES] : freeChunks.remove());
            }
            int length = Math.min(bytes.size() - offset, CHUNK_BYTES - chunkOffset);
            bytes.copyTo(chunks.getLast(), offset, chunkOffset, length);
            offset += length;
            endAddress += length;
        }
    }

    private void readBytes(long address, byte[] target, int targetOffset, int byteCount) {
        for (int offset = 0; offset < byteCount; ) {
            long position = address + offset - startAddress;
            int chunkOffset = (int) (position % CHUNK_BYTES);
            int length = Math.min(byteCount - offset, CHUNK_BYTES - chunkOffset);
            System.arraycopy(
                    chunks.get((int) (position / CHUNK_BYTES)), chunkOffset, target, targetOffset + offset, length);
            offset += length;
        }
    }
}

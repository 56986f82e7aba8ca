package com.dellwyn.skyline.server.partition.feed;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.replication.Disk;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The changes of one log entry, as stored and as sent to gateways. Little-endian: the block's length (4 bytes), the
 * CRC-32C of all that follows it (4), the sequence (8), then per change the version (8), the length of the record (the low 12
 * bits of 2 bytes, below the flags of {@link Rows}) and the {@link TruckRecord}. A block of format 1 is also one of this
 * format: it has no flags, and its record has no fixes for a removal.
 */
public final class FeedBlocks {
    private static final int CHECKSUM_OFFSET = 4;
    private static final int SEQUENCE_OFFSET = 8;
    private static final int HEADER_BYTES = 16;
    private static final int CHANGE_HEADER_BYTES = 10;
    private static final int LENGTH_BITS = 12;

    private FeedBlocks() {}

    static int computeLength(List<byte[]> rows) {
        int length = HEADER_BYTES;
        for (byte[] row : rows) {
            length += CHANGE_HEADER_BYTES + TruckRecord.getByteCount(row);
        }
        return length;
    }

    /** Returns the blocks of {@code entries}, at position 0. */
    static ByteBuffer encodeEntries(List<ChangeFeed.Entry> entries) {
        int length =
                entries.stream().mapToInt(entry -> computeLength(entry.rows())).sum();
        ByteBuffer buffer = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
        entries.forEach(entry -> writeBlock(buffer, entry.sequence(), entry.rows()));
        return buffer.flip();
    }

    static FeedPage createPage(ByteBuffer blocks, long through) {
        return FeedPage.newBuilder()
                .setThrough(through)
                .setBlocks(UnsafeByteOperations.unsafeWrap(blocks))
                .build();
    }

    /** Returns how many of the first blocks of {@code page} are those of the first {@code entries}. */
    static int countEqualBlocks(FeedPage page, List<ChangeFeed.Entry> entries) {
        ByteString remaining = page.getBlocks();
        for (int index = 0; index < entries.size(); index++) {
            ByteString block = UnsafeByteOperations.unsafeWrap(encodeEntries(entries.subList(index, index + 1)));
            if (!remaining.startsWith(block)) {
                return index;
            }
            remaining = remaining.substring(block.size());
        }
        return entries.size();
    }

    private static void writeBlock(ByteBuffer buffer, long sequence, List<byte[]> rows) {
        int start = buffer.position();
        buffer.putInt(0).putInt(0).putLong(sequence);
        for (byte[] row : rows) {
            int byteCount = TruckRecord.getByteCount(row);
            buffer.putLong(Rows.getVersion(row))
                    .putShort((short) (Rows.getFlags(row) << LENGTH_BITS | byteCount))
                    .put(row, 0, byteCount);
        }
        int length = buffer.position() - start;
        buffer.putInt(start, length).putInt(start + CHECKSUM_OFFSET, computeChecksum(buffer, start, length));
    }

    /** Returns the length of the block at {@code offset}, or 0 if there is none or it is truncated or corrupt. */
    static int verifyBlock(ByteBuffer buffer, int offset) {
        int remaining = buffer.limit() - offset;
        int length = remaining < HEADER_BYTES ? 0 : buffer.getInt(offset);
        boolean isValid = length >= HEADER_BYTES
                && length <= remaining
                && buffer.getInt(offset + CHECKSUM_OFFSET) == computeChecksum(buffer, offset, length);
        return isValid ? length : 0;
    }

    static long getSequence(ByteBuffer buffer, int offset) {
        return buffer.getLong(offset + SEQUENCE_OFFSET);
    }

    static ByteBuffer wrapBlocks(FeedPage page) {
        return page.getBlocks().asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Decodes a page whose blocks its replica has verified. */
    public static ChangesResponse decodePage(FeedPage page) {
        ChangesResponse.Builder response = ChangesResponse.newBuilder().setThrough(page.getThrough());
        ByteBuffer buffer = wrapBlocks(page);
        while (buffer.hasRemaining()) {
            int start = buffer.position();
            int end = start + buffer.getInt(start);
            buffer.position(start + HEADER_BYTES);
            while (buffer.position() < end) {
                response.addChanges(decodeChange(buffer).setSequence(getSequence(buffer, start)));
            }
        }
        return response.build();
    }

    private static Change.Builder decodeChange(ByteBuffer buffer) {
        Change.Builder change = Change.newBuilder().setVersion(buffer.getLong());
        int flagsAndLength = buffer.getChar();
        int flags = flagsAndLength >>> LENGTH_BITS;
        byte[] record = new byte[flagsAndLength & ((1 << LENGTH_BITS) - 1)];
        buffer.get(record);
        if ((flags & Rows.ABSENT_FLAG) != 0 || TruckRecord.getFixCount(record) == 0) {
            return change.setTruckId(TruckRecord.getId(record));
        }
        Truck truck = RowMessages.toTruck(record, flags);
        return change.setTruckId(truck.getTruckId()).setTruck(truck);
    }

    private static int computeChecksum(ByteBuffer buffer, int offset, int length) {
        return Disk.computeChecksum(buffer.slice(offset + SEQUENCE_OFFSET, length - SEQUENCE_OFFSET));
    }
}

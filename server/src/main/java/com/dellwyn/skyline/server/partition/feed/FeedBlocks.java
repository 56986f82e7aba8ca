package com.dellwyn.skyline.server.partition.feed;

import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.engine.model.TruckRecord;
import com.dellwyn.skyline.server.partition.state.PackedFixes;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.replication.Disk;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The changes of one log entry, as stored and as sent to gateways. Little-endian: the block's length (4 bytes), the
 * CRC-32C of all that follows it (4), the sequence (8), the {@link EntryHeader}, then per change the version (8), the length of the record (the low 12
 * bits of 2 bytes, below the flags of {@link Rows}) and the {@link TruckRecord}. A block of format 1 is also one of this
 * format: it has no flags, and its record has no fixes for a removal.
 *
 * <p>If the header is present, each record's fixes are {@link PackedFixes}, its length does not count them, and the block ends
 * with its <i>unpacked length</i> (4 bytes). That length limits pages, because it bounds the messages that clients get.
 */
public final class FeedBlocks {
    private static final int CHECKSUM_OFFSET = 4;
    private static final int SEQUENCE_OFFSET = 8;
    private static final int HEADER_BYTES = 16;
    private static final int CHANGE_HEADER_BYTES = 10;
    private static final int LENGTH_BITS = 12;

    /** One verified block. {@code changes} has its encoded changes, and {@code byteCount} is its unpacked length. */
    public record Block(long sequence, EntryHeader header, int byteCount, ByteBuffer changes) {
        List<Change> decodeChanges(int partition) {
            List<Change> decoded = new ArrayList<>();
            ByteBuffer buffer = changes.slice().order(ByteOrder.LITTLE_ENDIAN);
            while (buffer.hasRemaining()) {
                Change.Builder change = decodeChange(buffer, header.isPresent())
                        .setSequence(sequence)
                        .setPartition(partition);
                decoded.add((header.isPresent() ? change.setCommittedAtMs(header.timeMs()) : change).build());
            }
            return decoded;
        }
    }

    private FeedBlocks() {}

    /** Returns the unpacked length, which is at least the stored one. */
    static int computeLength(ChangeFeed.Entry entry) {
        int length = HEADER_BYTES + entry.header().computeLength();
        for (byte[] row : entry.rows()) {
            length += CHANGE_HEADER_BYTES + TruckRecord.getByteCount(row);
        }
        return length
                + (entry.header().isPresent()
                        ? Integer.BYTES
                                + PackedFixes.MAX_OVERHEAD_BYTES * entry.rows().size()
                        : 0);
    }

    /** Returns the blocks of {@code entries}, at position 0. */
    static ByteBuffer encodeEntries(List<ChangeFeed.Entry> entries) {
        int length = entries.stream().mapToInt(FeedBlocks::computeLength).sum();
        ByteBuffer buffer = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
        entries.forEach(entry -> writeBlock(buffer, entry));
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

    private static void writeBlock(ByteBuffer buffer, ChangeFeed.Entry entry) {
        int start = buffer.position();
        buffer.putInt(0).putInt(0).putLong(entry.sequence());
        entry.header().writeTo(buffer);
        for (byte[] row : entry.rows()) {
            int packedCount = entry.header().isPresent() ? TruckRecord.getFixCount(row) : 0;
            int byteCount = TruckRecord.getByteCount(row) - packedCount * Rows.FIX_BYTES;
            buffer.putLong(Rows.getVersion(row))
                    .putShort((short) (Rows.getFlags(row) << LENGTH_BITS | byteCount))
                    .put(row, 0, byteCount);
            if (packedCount > 0) {
                PackedFixes.packFixes(row, byteCount, packedCount, buffer);
            }
        }
        if (entry.header().isPresent()) {
            buffer.putInt(computeLength(entry));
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

    static int getUnpackedLength(ByteBuffer buffer, int offset) {
        int length = buffer.getInt(offset);
        boolean hasHeader = length > HEADER_BYTES && EntryHeader.isPresent(buffer, offset + HEADER_BYTES);
        return hasHeader ? buffer.getInt(offset + length - Integer.BYTES) : length;
    }

    static long getSequence(ByteBuffer buffer, int offset) {
        return buffer.getLong(offset + SEQUENCE_OFFSET);
    }

    static ByteBuffer wrapBlocks(FeedPage page) {
        return page.getBlocks().asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the blocks of a page that its replica has verified. */
    public static List<Block> splitPage(FeedPage page) {
        List<Block> blocks = new ArrayList<>();
        ByteBuffer buffer = wrapBlocks(page);
        for (int offset = 0; offset < buffer.limit(); offset += buffer.getInt(offset)) {
            int length = buffer.getInt(offset);
            ByteBuffer content =
                    buffer.slice(offset + HEADER_BYTES, length - HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
            EntryHeader header = EntryHeader.readFrom(content);
            content.limit(content.limit() - (header.isPresent() ? Integer.BYTES : 0));
            blocks.add(new Block(getSequence(buffer, offset), header, getUnpackedLength(buffer, offset), content));
        }
        return blocks;
    }

    public static ChangesResponse decodePage(FeedPage page, int partition) {
        ChangesResponse.Builder response = ChangesResponse.newBuilder().setThrough(page.getThrough());
        splitPage(page).forEach(block -> response.addAllChanges(block.decodeChanges(partition)));
        return response.build();
    }

    private static Change.Builder decodeChange(ByteBuffer buffer, boolean isPacked) {
        Change.Builder change = Change.newBuilder().setVersion(buffer.getLong());
        int flagsAndLength = buffer.getChar();
        int flags = flagsAndLength >>> LENGTH_BITS;
        byte[] record = new byte[flagsAndLength & ((1 << LENGTH_BITS) - 1)];
        buffer.get(record);
        if (isPacked && TruckRecord.getFixCount(record) > 0) {
            int fixOffset = record.length;
            record = Arrays.copyOf(record, TruckRecord.getByteCount(record));
            PackedFixes.unpackFixes(buffer, record, fixOffset);
        }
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

package com.dellwyn.skyline.server.replication.log;

import com.dellwyn.skyline.server.replication.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a file of the write-ahead log: a header, then one frame per sync.
 * docs/dev/replication.md has the fields.
 *
 * <p>A frame's header checksum covers its own address, so a search for the next frame after a corrupt one cannot be
 * misled by a payload.
 */
public final class SegmentFormat {
    public static final String SUFFIX = ".wal";
    static final int FILE_HEADER_BYTES = 16;
    static final int FRAME_HEADER_BYTES = 12;

    private static final int MAGIC = 0x534b574c;
    /** Version 1 has a subset of the record types and flags. */
    private static final int VERSION = 2;

    private static final int OFFSET_BITS = 31;

    private SegmentFormat() {}

    /** Returns a number that identifies a byte of the log and rises with each append. */
    static long toAddress(long segmentNumber, int offset) {
        return (segmentNumber << OFFSET_BITS) + offset;
    }

    static long getSegmentNumber(long address) {
        return address >>> OFFSET_BITS;
    }

    static int getOffset(long address) {
        return (int) (address & ((1L << OFFSET_BITS) - 1));
    }

    static Path resolveFile(Path directory, long segmentNumber) {
        return directory.resolve(String.format(Locale.ROOT, "%012d%s", segmentNumber, SUFFIX));
    }

    static long parseSegmentNumber(Path file) {
        return Long.parseLong(String.valueOf(file.getFileName()).replace(SUFFIX, ""));
    }

    static ByteBuffer encodeFileHeader(int nodeId) {
        ByteBuffer header = ByteBuffer.allocate(FILE_HEADER_BYTES)
                .putInt(MAGIC)
                .putInt(VERSION)
                .putInt(nodeId);
        return header.putInt(Disk.computeChecksum(header.slice(0, header.position())))
                .flip();
    }

    /** Refuses a file of another version or node. A corrupt header passes, because each frame is verified alone. */
    static void checkFileHeader(Path file, ByteBuffer content, int nodeId) throws IOException {
        if (!hasIntactHeader(content)) {
            return;
        }
        if (content.getInt(4) < 1 || content.getInt(4) > VERSION) {
            throw new IOException(file + " has format version " + content.getInt(4) + ", expected 1 to " + VERSION);
        }
        if (content.getInt(8) != nodeId) {
            throw new IOException(file + " belongs to node " + content.getInt(8) + ", expected node " + nodeId);
        }
    }

    /** Returns whether {@code content} starts with the header of version 1, which has no cluster record. */
    static boolean isFirstVersion(ByteBuffer content) {
        return hasIntactHeader(content) && content.getInt(4) == 1;
    }

    private static boolean hasIntactHeader(ByteBuffer content) {
        return content.limit() >= FILE_HEADER_BYTES
                && content.getInt(0) == MAGIC
                && content.getInt(12) == Disk.computeChecksum(content.slice(0, 12));
    }

    /** Fills in the header of {@code frame}, whose records lie between the header and the limit. */
    static void sealFrame(ByteBuffer frame, long address) {
        int length = frame.limit() - FRAME_HEADER_BYTES;
        int checksum = Disk.computeChecksum(frame.slice(FRAME_HEADER_BYTES, length));
        frame.putInt(0, length).putInt(4, checksum).putInt(8, computeHeaderChecksum(address, length, checksum));
    }

    /** Returns the records of the frame at {@code address}, or null if no intact frame starts there. */
    static @Nullable ByteBuffer readFrame(ByteBuffer content, long address) {
        int offset = getOffset(address);
        int availableBytes = content.limit() - offset - FRAME_HEADER_BYTES;
        if (availableBytes < 0) {
            return null;
        }
        int length = content.getInt(offset);
        int checksum = content.getInt(offset + 4);
        if (length < 0
                || length > availableBytes
                || content.getInt(offset + 8) != computeHeaderChecksum(address, length, checksum)) {
            return null;
        }
        ByteBuffer records = content.slice(offset + FRAME_HEADER_BYTES, length);
        return Disk.computeChecksum(records.duplicate()) == checksum ? records : null;
    }

    private static int computeHeaderChecksum(long address, int length, int checksum) {
        return Disk.computeChecksum(ByteBuffer.allocate(16)
                .putLong(address)
                .putInt(length)
                .putInt(checksum)
                .flip());
    }
}

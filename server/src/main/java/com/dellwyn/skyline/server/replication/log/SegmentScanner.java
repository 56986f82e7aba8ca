package com.dellwyn.skyline.server.replication.log;

import com.dellwyn.skyline.server.replication.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the write-ahead log at start-up. Only the last frame can be torn, because a frame is written after the one
 * before it is synced. So unreadable bytes at the very end are truncated, unless the {@link SyncMark} covers them. Any others
 * are reported as corruption.
 */
final class SegmentScanner {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentScanner.class);

    interface Visitor {
        /** Receives the records of an intact frame, the first of which is at {@code address}. */
        void onFrame(ByteBuffer records, long address);

        /** Reports that records that were once synced are missing at this point. */
        void onCorruption();
    }

    /** The bytes of the last intact frame, which include the file's header for the first one. Both are 0 without a frame. */
    private record LastFrame(int startOffset, int endOffset) {}

    private SegmentScanner() {}

    /** Visits the log in order, and returns the size of each segment by its number. */
    static NavigableMap<Long, Integer> scanSegments(Path directory, int nodeId, Disk disk, Visitor visitor)
            throws IOException {
        disk.renewEntries(directory);
        long markAddress = SyncMark.readAddress(directory);
        padLastSegment(directory, markAddress, disk);
        NavigableMap<Long, Integer> sizes = new TreeMap<>();
        List<Path> files = Disk.listFiles(directory, SegmentFormat.SUFFIX);
        for (Path file : files) {
            long number = SegmentFormat.parseSegmentNumber(file);
            if (!sizes.isEmpty() && sizes.lastKey() != number - 1) {
                reportCorruption(file, "the segment before it is missing", visitor);
            }
            ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
            SegmentFormat.checkFileHeader(file, content, nodeId);
            LastFrame lastFrame = scanFrames(file, number, content, visitor);
            int intactBytes = lastFrame.endOffset();
            boolean mayBeTorn =
                    file.equals(files.getLast()) && SegmentFormat.toAddress(number, intactBytes) >= markAddress;
            if (mayBeTorn && intactBytes == 0) {
                Files.delete(file);
                continue;
            }
            if (mayBeTorn) {
                rewriteTail(file, content, lastFrame, disk);
            } else if (intactBytes == 0 || intactBytes < content.limit()) {
                reportCorruption(file, "no intact frame after offset " + intactBytes, visitor);
            }
            sizes.put(number, intactBytes);
        }
        disk.syncDirectory(directory);
        return sizes;
    }

    /** Replaces missing bytes before {@code markAddress} with zeros, which show the loss to later starts too. */
    private static void padLastSegment(Path directory, long markAddress, Disk disk) throws IOException {
        Path file = SegmentFormat.resolveFile(directory, SegmentFormat.getSegmentNumber(markAddress));
        if (markAddress == 0
                || Disk.listFiles(directory, SegmentFormat.SUFFIX).stream()
                        .anyMatch(other -> other.compareTo(file) > 0)) {
            return;
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (channel.size() < SegmentFormat.getOffset(markAddress)) {
                disk.write(channel, ByteBuffer.allocate(1), SegmentFormat.getOffset(markAddress) - 1L);
                disk.sync(channel);
            }
        }
    }

    private static LastFrame scanFrames(Path file, long number, ByteBuffer content, Visitor visitor) {
        int lastWriteOffset = 0;
        int intactBytes = 0;
        int offset = SegmentFormat.FILE_HEADER_BYTES;
        while (offset < content.limit()) {
            ByteBuffer records = SegmentFormat.readFrame(content, SegmentFormat.toAddress(number, offset));
            if (records == null) {
                offset++;
                continue;
            }
            if (offset > Math.max(intactBytes, SegmentFormat.FILE_HEADER_BYTES)) {
                reportCorruption(file, "checksum mismatch between offsets " + intactBytes + " and " + offset, visitor);
            }
            lastWriteOffset = offset == SegmentFormat.FILE_HEADER_BYTES ? 0 : offset;
            offset += SegmentFormat.FRAME_HEADER_BYTES;
            intactBytes = offset + records.remaining();
            visitor.onFrame(records, SegmentFormat.toAddress(number, offset));
            offset = intactBytes;
        }
        return new LastFrame(lastWriteOffset, intactBytes);
    }

    /**
     * Makes the file end durably with {@code frame}. That may exist only in the page cache, and if its sync has failed, Linux
     * has marked its pages as clean, so another sync alone would not write them.
     */
    private static void rewriteTail(Path file, ByteBuffer content, LastFrame frame, Disk disk) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            if (channel.size() > frame.endOffset()) {
                LOG.info("Truncating an incomplete write at offset {} of {}", frame.endOffset(), file);
            }
            channel.truncate(frame.endOffset());
            disk.write(
                    channel,
                    content.slice(frame.startOffset(), frame.endOffset() - frame.startOffset()),
                    frame.startOffset());
            disk.sync(channel);
        }
    }

    private static void reportCorruption(Path file, String cause, Visitor visitor) {
        LOG.error("Log segment {} is corrupt: {}. Its groups must catch up from other replicas", file, cause);
        visitor.onCorruption();
    }
}

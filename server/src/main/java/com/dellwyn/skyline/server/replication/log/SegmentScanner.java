package com.dellwyn.skyline.server.replication.log;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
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
 * before it is synced. So unreadable bytes at the very end are truncated, and any others are reported as corruption.
 */
final class SegmentScanner {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentScanner.class);

    interface Visitor {
        /** Receives the records of an intact frame, the first of which is at {@code address}. */
        void onFrame(ByteBuffer records, long address);

        /** Reports that records that were once synced are missing at this point. */
        void onCorruption();
    }

    private SegmentScanner() {}

    /** Visits the log in order, and returns the size of each segment by its number. */
    static NavigableMap<Long, Integer> scanSegments(Path directory, int nodeId, Visitor visitor) throws IOException {
        NavigableMap<Long, Integer> sizes = new TreeMap<>();
        List<Path> files = Disk.listFiles(directory, SegmentFormat.SUFFIX);
        for (Path file : files) {
            long number = SegmentFormat.parseSegmentNumber(file);
            if (!sizes.isEmpty() && sizes.lastKey() != number - 1) {
                reportCorruption(file, "the segment before it is missing", visitor);
            }
            ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
            SegmentFormat.checkFileHeader(file, content, nodeId);
            int intactBytes = scanFrames(file, number, content, visitor);
            if (file.equals(files.getLast())) {
                truncateTail(file, intactBytes);
            } else if (intactBytes == 0 || intactBytes < content.limit()) {
                reportCorruption(file, "no intact frame after offset " + intactBytes, visitor);
            }
            if (Files.exists(file)) {
                sizes.put(number, intactBytes);
            }
        }
        AtomicFiles.syncPath(directory);
        return sizes;
    }

    /** Returns the end of the last intact frame, or 0. */
    private static int scanFrames(Path file, long number, ByteBuffer content, Visitor visitor) {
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
            offset += SegmentFormat.FRAME_HEADER_BYTES;
            intactBytes = offset + records.remaining();
            visitor.onFrame(records, SegmentFormat.toAddress(number, offset));
            offset = intactBytes;
        }
        return intactBytes;
    }

    /** Also syncs the file: after a crash of the process, its last frame may exist only in the page cache. */
    private static void truncateTail(Path file, int intactBytes) throws IOException {
        if (intactBytes == 0) {
            Files.delete(file);
            return;
        }
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            if (channel.size() > intactBytes) {
                LOG.info("Truncating an incomplete write at offset {} of {}", intactBytes, file);
            }
            channel.truncate(intactBytes).force(true);
        }
    }

    private static void reportCorruption(Path file, String cause, Visitor visitor) {
        LOG.error("Log segment {} is corrupt: {}. Its groups must catch up from other replicas", file, cause);
        visitor.onCorruption();
    }
}

package com.dellwyn.skyline.server.replication.log;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.replication.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Converts log segments of version 1, which name no cluster. Every record keeps its address. */
public final class SegmentMigration {
    private SegmentMigration() {}

    /** Omits a file without a frame, whose damage an added frame would hide. */
    public static List<Path> listUnlabelledFiles(Path directory) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path file : Disk.listFiles(directory, SegmentFormat.SUFFIX)) {
            try (InputStream input = Files.newInputStream(file)) {
                if (SegmentFormat.isFirstVersion(ByteBuffer.wrap(input.readNBytes(SegmentFormat.FILE_HEADER_BYTES)))
                        && input.read() >= 0) {
                    files.add(file);
                }
            }
        }
        return files;
    }

    /** Atomically replaces the header of {@code file}, which must have no torn tail, and appends a cluster record. */
    public static void labelFile(Path file, int nodeId, String clusterId) throws IOException {
        byte[] content = Files.readAllBytes(file);
        byte[] record = LogRecords.encodeClusterId(clusterId);
        int frameLength = SegmentFormat.FRAME_HEADER_BYTES + record.length;
        ByteBuffer labelled = ByteBuffer.allocate(content.length + frameLength)
                .put(0, content)
                .put(content.length + SegmentFormat.FRAME_HEADER_BYTES, record)
                .put(SegmentFormat.encodeFileHeader(nodeId));
        SegmentFormat.sealFrame(
                labelled.slice(content.length, frameLength),
                SegmentFormat.toAddress(SegmentFormat.parseSegmentNumber(file), content.length));
        AtomicFiles.replaceContent(file, labelled.array());
    }
}

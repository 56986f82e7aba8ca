package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.replication.log.SegmentFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Changes the data directory of a stopped node. */
public final class TestFiles {
    private TestFiles() {}

    public static void deleteDirectory(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList().reversed()) {
                Files.delete(path);
            }
        }
    }

    /** Makes {@code target} a copy of {@code source}. */
    public static void copyDirectory(Path source, Path target) throws IOException {
        if (Files.exists(target)) {
            deleteDirectory(target);
        }
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    public static void flipByte(Path file, long offset) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[(int) offset] ^= 0x40;
        Files.write(file, content);
    }

    public static List<Path> listSegments(Path dataDirectory) throws IOException {
        return Disk.listFiles(dataDirectory.resolve("raft/log"), SegmentFormat.SUFFIX);
    }

    static void corruptFirstSegment(Path dataDirectory) throws IOException {
        Path segment = listSegments(dataDirectory).getFirst();
        flipByte(segment, Files.size(segment) / 2);
    }

    static void corruptSnapshot(Path dataDirectory) throws IOException {
        Path snapshot = Disk.listFiles(dataDirectory.resolve("raft/snapshots"), ".snapshot")
                .getFirst();
        flipByte(snapshot, Files.size(snapshot) - 1);
    }
}

package com.dellwyn.skyline.server.replication;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The file operations that fail on a full or broken disk. Tests replace them. */
public interface Disk {
    Disk SYSTEM = new Disk() {};

    /** Writes all remaining bytes of {@code source} at {@code offset}. */
    default void write(FileChannel file, ByteBuffer source, long offset) throws IOException {
        long nextOffset = offset;
        while (source.hasRemaining()) {
            nextOffset += file.write(source, nextOffset);
        }
    }

    default void sync(FileChannel file) throws IOException {
        file.force(false);
    }

    /** Throws unless a new file in {@code directory} can be written. It does not sync, which could block for long. */
    default void checkWritable(Path directory) throws IOException {
        Path path = directory.resolve("probe.tmp");
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            write(file, ByteBuffer.allocate(4096), 0);
        }
        Files.delete(path);
    }

    /** Like {@link #readBytes}, for the reads of snapshots. */
    default byte[] readRange(FileChannel file, long offset, int length) throws IOException {
        return readBytes(file, offset, length);
    }

    static byte[] readBytes(FileChannel file, long offset, int length) throws IOException {
        ByteBuffer target = ByteBuffer.allocate(length);
        while (target.hasRemaining()) {
            if (file.read(target, offset + target.position()) < 0) {
                throw new EOFException("file ends before offset " + (offset + length));
            }
        }
        return target.array();
    }

    static List<Path> listFiles(Path directory, String suffix) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    /** Returns the CRC32C of the remaining bytes, which it consumes. */
    static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}

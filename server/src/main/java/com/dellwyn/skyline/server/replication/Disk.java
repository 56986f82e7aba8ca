package com.dellwyn.skyline.server.replication;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;

/** The file operations that fail on a full or broken disk. Tests replace them. */
public interface Disk {
    Disk SYSTEM = new Disk() {};

    /** Ends the name of a file during {@link #renewEntry}. */
    String RENEWAL_SUFFIX = ".renewal.tmp";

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

    default void syncDirectory(Path directory) throws IOException {
        AtomicFiles.syncPath(directory);
    }

    /** Replaces {@code target} atomically. */
    default void moveFile(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE, StandardCopyOption.REPLACE_EXISTING);
    }

    /**
     * Makes the next sync of the directory write the entry of {@code file}, which a failed sync may have marked as clean. The file
     * has another name meanwhile, which {@link #renewEntries} restores after a crash.
     */
    default void renewEntry(Path file) throws IOException {
        Path renamedFile = file.resolveSibling(file.getFileName() + RENEWAL_SUFFIX);
        // An earlier attempt may have failed between the two steps.
        if (!Files.notExists(file)) {
            moveFile(file, renamedFile);
        }
        moveFile(renamedFile, file);
    }

    /** Calls {@link #renewEntry} for each file in {@code directory}, unless the file cannot be renamed. */
    default void renewEntries(Path directory) throws IOException {
        restoreRenamedFiles(directory);
        for (Path file : listFiles(directory, "")) {
            try {
                if (Files.isRegularFile(file)) {
                    renewEntry(file);
                }
            } catch (IOException e) {
                // A full disk must not prevent a start.
                LoggerFactory.getLogger(Disk.class).warn("Cannot rename {}: {}", file, e.toString());
                restoreRenamedFiles(directory);
            }
        }
    }

    private void restoreRenamedFiles(Path directory) throws IOException {
        for (Path renamedFile : listFiles(directory, RENEWAL_SUFFIX)) {
            Path file =
                    directory.resolve(String.valueOf(renamedFile.getFileName()).replace(RENEWAL_SUFFIX, ""));
            if (Files.notExists(file)) {
                moveFile(renamedFile, file);
            } else {
                Files.delete(renamedFile);
            }
        }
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

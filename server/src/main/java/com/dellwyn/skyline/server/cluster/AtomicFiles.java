package com.dellwyn.skyline.server.cluster;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Replaces small files so that a reader, or a restart after a power loss, sees the old content or the new. */
public final class AtomicFiles {
    private AtomicFiles() {}

    public static void replaceContent(Path file, byte[] content) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.write(temporaryFile, content);
        syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE, StandardCopyOption.REPLACE_EXISTING);
        syncPath(file.toAbsolutePath().resolveSibling("."));
    }

    /** Creates {@code directory} and its missing ancestors so that they survive a power loss, and returns it. */
    @CanIgnoreReturnValue
    public static Path createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent =
                    createDirectories(requireNonNull(directory.toAbsolutePath().getParent()));
            Files.createDirectories(directory);
            try {
                syncPath(parent);
            } catch (IOException e) {
                // A retry would find the directory, and take it for durable.
                Files.deleteIfExists(directory);
                throw e;
            }
        }
        return directory;
    }

    /** Makes the content of a file, or the entries of a directory, survive a power loss. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}

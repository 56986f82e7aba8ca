package com.dellwyn.skyline.server.node;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares {@code data_dir} for one process. */
final class DataDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private DataDirectory() {}

    /** Creates {@code directory} if needed, makes it owner-only, and returns the open file that locks it. */
    static FileChannel lockDirectory(Path directory) throws IOException {
        AtomicFiles.createDirectories(directory);
        try {
            restrictAccess(directory);
        } catch (FileSystemException e) {
            // A volume's root may belong to another user. The trucks are in subdirectories that the node owns.
            LOG.warn("Cannot make data_dir owner-only: {}", e.getMessage());
        }
        for (String name : List.of("raft", "feed")) {
            restrictAccess(AtomicFiles.createDirectories(directory.resolve(name)));
        }
        FileChannel lockFile =
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lockFile.tryLock() == null) {
            lockFile.close();
            throw new ConfigException("data_dir %s is in use by another process".formatted(directory));
        }
        return lockFile;
    }

    /** Adds no permission, so a directory that the operator has made read-only stays so. */
    private static void restrictAccess(Path directory) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(directory);
        if (permissions.retainAll(OWNER_ONLY)) {
            Files.setPosixFilePermissions(directory, permissions);
        }
    }
}

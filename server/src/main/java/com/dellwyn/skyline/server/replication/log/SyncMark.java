package com.dellwyn.skyline.server.replication.log;

import com.dellwyn.skyline.server.replication.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * A file with an address up to which the log was synced, and its checksum. A log that ends before that address has lost synced
 * frames, which its segments alone cannot tell from a torn write. The mark may lag by any amount. For one thread at a time.
 */
final class SyncMark implements Closeable {
    private static final String FILE_NAME = "synced";
    private static final int FILE_BYTES = Long.BYTES + Integer.BYTES;

    private final Path directory;
    private final Disk disk;
    private @Nullable FileChannel file;
    private boolean isEntrySynced;

    SyncMark(Path directory, Disk disk) {
        this.directory = directory;
        this.disk = disk;
    }

    /** Returns the stored address, or 0 if the file is missing or corrupt. */
    static long readAddress(Path directory) throws IOException {
        try {
            ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(FILE_NAME)));
            return content.limit() == FILE_BYTES && content.equals(encodeAddress(content.getLong(0)))
                    ? content.getLong(0)
                    : 0;
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    /** Stores {@code address} durably. All bytes of the log before it must be synced. */
    void storeAddress(long address) throws IOException {
        Path path = directory.resolve(FILE_NAME);
        if (file == null || !file.isOpen()) {
            file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            file.truncate(FILE_BYTES);
        }
        disk.write(file, encodeAddress(address), 0);
        disk.sync(file);
        if (!isEntrySynced) {
            disk.renewEntry(path);
            disk.syncDirectory(directory);
            isEntrySynced = true;
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private static ByteBuffer encodeAddress(long address) {
        ByteBuffer content = ByteBuffer.allocate(FILE_BYTES).putLong(address);
        return content.putInt(Disk.computeChecksum(content.slice(0, Long.BYTES)))
                .flip();
    }
}

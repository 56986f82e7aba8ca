package com.dellwyn.skyline.server.simulation;

import com.dellwyn.skyline.server.replication.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The data directory of one process, in memory. Syncs of the log and of snapshots take virtual time, and a power loss
 * tears what they have not covered. Directory entries and other files are durable at once.
 */
public final class SimulatedDisk implements Disk {
    static final String FULL_DISK_MESSAGE = "No space left on device";

    /** The content of each file by its relative path. */
    public record Image(Map<String, byte[]> files) {
        public static final Image EMPTY = new Image(Map.of());
    }

    private final Simulation simulation;
    private final SimulatedProcess process;
    private final Path directory;
    private final Map<FileChannel, Long> firstUnsyncedOffsets = new LinkedHashMap<>();
    private Duration extraSyncTime = Duration.ZERO;
    private Duration maxSyncTime = Duration.ofMillis(3);
    private boolean full;
    private boolean feedFull;
    private boolean stalled;

    SimulatedDisk(Simulation simulation, SimulatedProcess process, Image image) {
        this.simulation = simulation;
        this.process = process;
        directory = simulation.createPath();
        try {
            Files.createDirectories(directory);
            for (Map.Entry<String, byte[]> file : image.files().entrySet()) {
                Path path = directory.resolve(file.getKey());
                Files.createDirectories(path.getParent());
                Files.write(path, file.getValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Path getDirectory() {
        return directory;
    }

    public void setFull(boolean full) {
        this.full = full;
    }

    /** Fails only the writes of the change feed, which are the little-endian ones. */
    public void setFeedFull(boolean feedFull) {
        this.feedFull = feedFull;
    }

    /** Blocks every sync while {@code stalled}. */
    public void setStalled(boolean stalled) {
        this.stalled = stalled;
    }

    /** Adds {@code time} to the random time of every sync. */
    public void setExtraSyncTime(Duration time) {
        extraSyncTime = time;
    }

    public void setMaxSyncTime(Duration time) {
        maxSyncTime = time;
    }

    @Override
    public void write(FileChannel file, ByteBuffer source, long offset) throws IOException {
        firstUnsyncedOffsets.keySet().removeIf(other -> !other.isOpen());
        firstUnsyncedOffsets.merge(file, offset, Math::min);
        if (full || (feedFull && source.order() == ByteOrder.LITTLE_ENDIAN)) {
            Disk.super.write(file, source.slice(source.position(), source.remaining() / 2), offset);
            throw new IOException(FULL_DISK_MESSAGE);
        }
        Disk.super.write(file, source, offset);
    }

    @Override
    public void sync(FileChannel file) throws IOException {
        try {
            process.sleepFor(extraSyncTime.plusNanos(simulation.getRandom().nextLong(maxSyncTime.toNanos())));
            while (stalled) {
                process.sleepFor(Duration.ofMillis(100));
            }
        } catch (InterruptedException e) {
            throw new IOException(e);
        }
        firstUnsyncedOffsets.remove(file);
    }

    /** Returns the files as they are now, with unsynced writes. */
    Image copyFiles() {
        Map<String, byte[]> files = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                // The lock of a killed process is never released, and here it would block reads.
                files.put(
                        directory.relativize(path).toString(),
                        Files.size(path) == 0 ? new byte[0] : Files.readAllBytes(path));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Image(files);
    }

    void dropUnsyncedWrites() {
        try {
            for (Map.Entry<FileChannel, Long> entry : firstUnsyncedOffsets.entrySet()) {
                FileChannel file = entry.getKey();
                if (file.isOpen()) {
                    file.truncate(simulation.getRandom().nextLong(entry.getValue(), file.size() + 1));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package com.dellwyn.skyline.server.replication;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Models Linux after a failed sync: the dirty pages become clean, so they stay readable until their eviction, but no later
 * sync writes them. That also holds for the new entries of a directory. The model outlasts the restart of a process.
 */
public final class PageCacheDisk implements Disk {
    public volatile boolean isSyncFailing;
    public volatile boolean isDirectorySyncFailing;

    private final Path directory;
    private final Map<Path, RangeSet<Long>> dirtyRanges = new HashMap<>();
    private final Map<Path, RangeSet<Long>> unwrittenRanges = new HashMap<>();
    private final Set<Path> cleanEntries = new HashSet<>();
    private final Set<Path> unwrittenEntries = new HashSet<>();

    public PageCacheDisk(Path directory) {
        this.directory = directory;
    }

    @Override
    public synchronized void write(FileChannel file, ByteBuffer source, long offset) throws IOException {
        dirtyRanges
                .computeIfAbsent(findPath(file), _ -> TreeRangeSet.create())
                .add(Range.closedOpen(offset, offset + source.remaining()));
        Disk.super.write(file, source, offset);
    }

    @Override
    public synchronized void sync(FileChannel file) throws IOException {
        Path path = findPath(file);
        RangeSet<Long> dirty = dirtyRanges.getOrDefault(path, TreeRangeSet.create());
        dirtyRanges.remove(path);
        RangeSet<Long> unwritten = unwrittenRanges.computeIfAbsent(path, _ -> TreeRangeSet.create());
        if (isSyncFailing) {
            unwritten.addAll(dirty);
            throw new IOException("Input/output error");
        }
        unwritten.removeAll(dirty);
    }

    @Override
    public synchronized void syncDirectory(Path syncedDirectory) throws IOException {
        for (Path file : Disk.listFiles(syncedDirectory, "")) {
            if (cleanEntries.add(file) && isDirectorySyncFailing) {
                unwrittenEntries.add(file);
            }
        }
        if (isDirectorySyncFailing) {
            throw new IOException("Input/output error");
        }
    }

    @Override
    public synchronized void moveFile(Path source, Path target) throws IOException {
        Disk.super.moveFile(source, target);
        for (Map<Path, RangeSet<Long>> ranges : List.of(dirtyRanges, unwrittenRanges)) {
            RangeSet<Long> moved = ranges.remove(source);
            ranges.compute(target, (_, _) -> moved);
        }
        cleanEntries.remove(target);
        unwrittenEntries.remove(target);
    }

    public synchronized boolean hasUnwrittenEntries() {
        return !unwrittenEntries.isEmpty();
    }

    /** Drops the bytes and entries that a failed sync has left unwritten, as an eviction or a reboot does. Bytes become zeros. */
    public synchronized void evictPages() throws IOException {
        for (Map.Entry<Path, RangeSet<Long>> unwritten : unwrittenRanges.entrySet()) {
            try (FileChannel file = FileChannel.open(unwritten.getKey(), StandardOpenOption.WRITE)) {
                for (Range<Long> range : unwritten.getValue().asRanges()) {
                    int length = Math.toIntExact(range.upperEndpoint() - range.lowerEndpoint());
                    Disk.super.write(file, ByteBuffer.allocate(length), range.lowerEndpoint());
                }
            }
        }
        unwrittenRanges.clear();
        for (Path file : unwrittenEntries) {
            Files.deleteIfExists(file);
        }
        unwrittenEntries.clear();
    }

    /** A channel does not tell its path, but two locks of one process overlap only on the same file. */
    private Path findPath(FileChannel file) throws IOException {
        try (FileLock _ = file.lock();
                Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                try (FileChannel other = FileChannel.open(path, StandardOpenOption.WRITE)) {
                    other.lock().release();
                } catch (OverlappingFileLockException _) {
                    return path;
                }
            }
        }
        throw new IllegalArgumentException("file is not in " + directory);
    }
}

package com.dellwyn.skyline.server.replication.snapshot;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.proto.RaftPosition;
import com.dellwyn.skyline.server.proto.RaftSnapshotHeader;
import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.replication.Positions;
import com.dellwyn.skyline.server.replication.ReplicaHost;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file per group with its latest snapshot: a magic number, a version, then checksummed blocks, of which the first
 * is the header. Methods block, and are for one thread at a time.
 */
public final class SnapshotFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotFiles.class);
    private static final String SUFFIX = ".snapshot";
    private static final String TEMPORARY_SUFFIX = ".tmp";
    private static final int MAGIC = 0x534b534e;
    private static final int VERSION = 1;
    private static final int FILE_HEADER_BYTES = 12;
    private static final int BLOCK_HEADER_BYTES = 8;
    /** A sync of the log can wait for all dirty pages of the file system, so few are left unsynced. */
    private static final int SYNC_INTERVAL_BYTES = 2 << 20;

    /** The content of a file is not what was written. */
    public static final class CorruptFileException extends IOException {
        CorruptFileException(Path file, String cause) {
            super("snapshot " + file + " is corrupt: " + cause);
        }
    }

    private final Path directory;
    private final Disk disk;
    private final Map<Integer, RaftPosition> positions = new HashMap<>();
    private final Map<Path, String> clusterIds = new TreeMap<>();

    public SnapshotFiles(Path directory, Disk disk) throws IOException {
        this.directory = directory;
        this.disk = disk;
        disk.renewEntries(AtomicFiles.createDirectories(directory));
        for (Path file : Disk.listFiles(directory, TEMPORARY_SUFFIX)) {
            Files.delete(file);
        }
        for (Path file : Disk.listFiles(directory, SUFFIX)) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
                RaftSnapshotHeader header = readHeader(file, channel);
                clusterIds.put(file, header.getClusterId());
                verifyChunks(file, channel, header);
                positions.put(header.getGroupId(), header.getPosition());
            } catch (CorruptFileException e) {
                LOG.error("{}", e.getMessage());
            }
        }
        disk.syncDirectory(directory);
    }

    /** The replay of the log skips the entries that a snapshot covers, which may be the only intact copy. */
    private void verifyChunks(Path file, FileChannel channel, RaftSnapshotHeader header) throws CorruptFileException {
        try {
            readChunks(file, channel, header, _ -> {});
        } catch (CorruptFileException e) {
            throw e;
        } catch (IOException e) {
            LOG.warn("Cannot verify snapshot {}: {}", file, e.toString());
        }
    }

    /** Returns the cluster id in each file that existed at the start. */
    public Map<Path, String> getClusterIds() {
        return clusterIds;
    }

    /** Returns the intact files that existed at the start and name no cluster. */
    public List<Path> listUnlabelledFiles() {
        return positions.keySet().stream()
                .map(groupId -> resolveFile(groupId, SUFFIX))
                .filter(file -> "".equals(clusterIds.get(file)))
                .toList();
    }

    /** Rewrites each of {@link #listUnlabelledFiles} with {@code clusterId}. */
    public void labelFiles(String clusterId) throws IOException {
        for (int groupId : List.copyOf(positions.keySet())) {
            if ("".equals(clusterIds.get(resolveFile(groupId, SUFFIX)))) {
                Snapshot snapshot = readSnapshot(groupId).orElseThrow();
                writeSnapshot(new Snapshot(
                        snapshot.header().toBuilder().setClusterId(clusterId).build(), snapshot.chunks()));
            }
        }
    }

    public Map<Integer, RaftPosition> getPositions() {
        return Map.copyOf(positions);
    }

    Optional<Snapshot> readSnapshot(int groupId) throws IOException {
        Path file = resolveFile(groupId, SUFFIX);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
            RaftSnapshotHeader header = readHeader(file, channel);
            List<byte[]> chunks = new ArrayList<>();
            readChunks(file, channel, header, chunks::add);
            return Optional.of(new Snapshot(header, chunks));
        } catch (NoSuchFileException e) {
            if (positions.containsKey(groupId)) {
                throw e;
            }
            return Optional.empty();
        } catch (CorruptFileException e) {
            positions.remove(groupId);
            throw e;
        }
    }

    /** Replaces the group's file atomically, unless that holds a later snapshot. */
    void writeSnapshot(Snapshot snapshot) throws IOException {
        RaftSnapshotHeader header = snapshot.header();
        int groupId = header.getGroupId();
        if (Positions.isBefore(header.getPosition(), positions.getOrDefault(groupId, Positions.ZERO))) {
            return;
        }
        Path temporaryFile = resolveFile(groupId, TEMPORARY_SUFFIX);
        try {
            writeFile(temporaryFile, snapshot);
            disk.moveFile(temporaryFile, resolveFile(groupId, SUFFIX));
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        disk.syncDirectory(directory);
        positions.put(groupId, header.getPosition());
    }

    void deleteSnapshot(int groupId) throws IOException {
        positions.remove(groupId);
        Files.deleteIfExists(resolveFile(groupId, SUFFIX));
        disk.syncDirectory(directory);
    }

    private void writeFile(Path file, Snapshot snapshot) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            disk.write(
                    channel,
                    ByteBuffer.allocate(FILE_HEADER_BYTES)
                            .putInt(MAGIC)
                            .putInt(VERSION)
                            .putInt(~VERSION)
                            .flip(),
                    0);
            writeBlock(channel, snapshot.header().toByteArray());
            long syncedBytes = 0;
            for (byte[] chunk : snapshot.chunks()) {
                if (channel.size() - syncedBytes >= SYNC_INTERVAL_BYTES) {
                    disk.sync(channel);
                    syncedBytes = channel.size();
                }
                writeBlock(channel, chunk);
            }
            disk.sync(channel);
        }
    }

    private void writeBlock(FileChannel channel, byte[] block) throws IOException {
        int checksum = computeBlockChecksum(block);
        disk.write(
                channel,
                ByteBuffer.allocate(BLOCK_HEADER_BYTES)
                        .putInt(block.length)
                        .putInt(checksum)
                        .flip(),
                channel.size());
        disk.write(channel, ByteBuffer.wrap(block), channel.size());
    }

    private RaftSnapshotHeader readHeader(Path file, FileChannel channel) throws IOException {
        ByteBuffer fileHeader = ByteBuffer.wrap(readNextBytes(file, channel, FILE_HEADER_BYTES));
        int version = fileHeader.getInt(4);
        if (fileHeader.getInt(0) != MAGIC || fileHeader.getInt(8) != ~version) {
            throw new CorruptFileException(file, "invalid file header");
        }
        if (version != VERSION) {
            throw new IOException(file + " has format version " + version + ", expected " + VERSION);
        }
        return RaftSnapshotHeader.parseFrom(readBlock(file, channel));
    }

    /** Reads and checks all that follows {@code header}. */
    private void readChunks(Path file, FileChannel channel, RaftSnapshotHeader header, Consumer<byte[]> consumer)
            throws IOException {
        if (!file.equals(resolveFile(header.getGroupId(), SUFFIX))) {
            throw new CorruptFileException(file, "it belongs to group " + header.getGroupId());
        }
        for (int index = 0; index < header.getChunkCount(); index++) {
            consumer.accept(readBlock(file, channel));
        }
        if (channel.position() < channel.size()) {
            throw new CorruptFileException(file, "bytes follow the last chunk at offset " + channel.position());
        }
    }

    private byte[] readBlock(Path file, FileChannel channel) throws IOException {
        ByteBuffer blockHeader = ByteBuffer.wrap(readNextBytes(file, channel, BLOCK_HEADER_BYTES));
        byte[] block = readNextBytes(file, channel, blockHeader.getInt());
        if (computeBlockChecksum(block) != blockHeader.getInt()) {
            throw new CorruptFileException(file, "checksum mismatch before offset " + channel.position());
        }
        return block;
    }

    /** The complement keeps a run of zero bytes from passing as empty blocks. */
    private static int computeBlockChecksum(byte[] block) {
        return ~Disk.computeChecksum(ByteBuffer.wrap(block));
    }

    private byte[] readNextBytes(Path file, FileChannel channel, int length) throws IOException {
        long offset = channel.position();
        if (length < 0 || length > channel.size() - offset) {
            throw new CorruptFileException(file, "no " + length + " bytes at offset " + offset);
        }
        channel.position(offset + length);
        return disk.readRange(channel, offset, length);
    }

    private Path resolveFile(int groupId, String suffix) {
        return directory.resolve((groupId == ReplicaHost.CONTROL_GROUP_ID ? "control" : "group-" + groupId) + suffix);
    }
}

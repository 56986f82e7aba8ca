package com.dellwyn.skyline.server.partition.export;

import com.dellwyn.skyline.server.partition.state.RowRange;
import com.dellwyn.skyline.server.proto.partition.ExportRows;
import com.dellwyn.skyline.server.replication.Disk;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one capture in a temporary file, which does not outlive its process. For one thread at a time. */
final class SpillFile implements Closeable {
    private static final int BLOCK_SLOT_COUNT = 2048;

    private record Block(long offset, int length, int checksum) {}

    private final FileChannel channel;
    private final Disk disk;
    private final List<Block> blocks = new ArrayList<>();
    private ExportRows cachedRows = ExportRows.getDefaultInstance();
    private int cachedBlockIndex = -1;

    SpillFile(Path directory, Disk disk) throws IOException {
        this.disk = disk;
        channel = FileChannel.open(
                Files.createTempFile(directory, "export-", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Encodes the slots of {@code rows} that follow the written ones. The result is empty after the last slot. */
    byte[] encodeNextBlock(RowRange rows) {
        ExportRows.Builder block = ExportRows.newBuilder();
        int firstSlot = blocks.size() * BLOCK_SLOT_COUNT;
        for (int slot = firstSlot; slot < Math.min(rows.getSlotCount(), firstSlot + BLOCK_SLOT_COUNT); slot++) {
            byte[] row = rows.getRow(slot);
            block.addRows(row == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(row));
        }
        return block.build().toByteArray();
    }

    void appendBlock(byte[] bytes) throws IOException {
        long offset = channel.size();
        disk.write(channel, ByteBuffer.wrap(bytes), offset);
        blocks.add(new Block(offset, bytes.length, Disk.computeChecksum(ByteBuffer.wrap(bytes))));
    }

    /** Returns the row in {@code slot}, or null for a free slot. Keeps its block until {@link #clearCache}. */
    byte @Nullable [] readRow(int slot) throws IOException {
        int blockIndex = slot / BLOCK_SLOT_COUNT;
        if (blockIndex != cachedBlockIndex) {
            Block block = blocks.get(blockIndex);
            byte[] bytes = Disk.readBytes(channel, block.offset(), block.length());
            if (Disk.computeChecksum(ByteBuffer.wrap(bytes)) != block.checksum()) {
                throw new IOException("checksum mismatch at offset " + block.offset());
            }
            cachedRows = ExportRows.parseFrom(bytes);
            cachedBlockIndex = blockIndex;
        }
        ByteString row = cachedRows.getRows(slot % BLOCK_SLOT_COUNT);
        return row.isEmpty() ? null : row.toByteArray();
    }

    void clearCache() {
        cachedRows = ExportRows.getDefaultInstance();
        cachedBlockIndex = -1;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}

package com.dellwyn.skyline.server.partition.feed;

import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.replication.Disk;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A file with the blocks of consecutive log entries, which {@link FeedFiles} names. It covers the entries up to its first invalid block. Only {@link #syncFile} is thread-safe.
 */
final class FeedSegment {
    /** The file has lost blocks that it held. */
    static final class CorruptFileException extends IOException {
        CorruptFileException(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }

    static final int PAGE_BYTES = 512 << 10;

    /** The index has one entry per run of blocks of about this size, so that a long retention takes little memory. */
    private static final int RUN_BYTES = 16 << 10;

    private final Path file;
    private final Disk disk;
    private final long startSequence;

    /** The sequence of the last block of each run. */
    private final LongArrayList sequences = new LongArrayList();

    /** The offset of each run, then the end of the last one. */
    private final IntArrayList offsets = IntArrayList.of(0);

    private final AtomicLong syncedWriteCount = new AtomicLong();

    /** Starts at 1, because a process that was killed may have left unsynced writes. */
    private long writeCount = 1;

    private boolean isIndexed;
    private boolean isFromEarlierProcess;
    private long lastWriteNanos;

    private FeedSegment(Path file, Disk disk, long startSequence, boolean isNew, long nowNanos) {
        this.file = file;
        this.disk = disk;
        this.startSequence = startSequence;
        this.isIndexed = isNew;
        this.isFromEarlierProcess = !isNew;
        this.lastWriteNanos = nowNanos;
    }

    static FeedSegment createSegment(Path file, Disk disk, long startSequence, long nowNanos) throws IOException {
        Files.write(file, new byte[0]);
        return new FeedSegment(file, disk, startSequence, true, nowNanos);
    }

    /** Defers reading the file to {@link #buildIndex}, so that a restart does not wait for it. */
    static FeedSegment openSegment(Path file, Disk disk, long startSequence, long nowNanos) {
        return new FeedSegment(file, disk, startSequence, false, nowNanos);
    }

    long getStartSequence() {
        return startSequence;
    }

    /** Returns the sequence of the last indexed block, or the start sequence if there is none. */
    long getLastKnownSequence() {
        return sequences.isEmpty() ? startSequence : sequences.getLong(sequences.size() - 1);
    }

    /** Reads the file only if it starts at 0, which is in every log. */
    boolean isOfAnotherLog(long knownSequence) throws IOException {
        if (startSequence == 0) {
            buildIndex();
        }
        long sequence = startSequence == 0 ? getLastKnownSequence() : startSequence;
        // The file may be ahead of a replaying log, and from after its recovery.
        return Sequences.areOfDifferentLogs(sequence, knownSequence);
    }

    /** The blocks of a lost history are the last of their file, so they end a run. */
    boolean hasIndexedBlockBetween(long after, long before) {
        return sequences.longStream().anyMatch(sequence -> after < sequence && sequence < before);
    }

    long getLastWriteNanos() {
        return lastWriteNanos;
    }

    int getByteCount() {
        return offsets.getInt(offsets.size() - 1);
    }

    /** Appends the little-endian blocks in {@code buffer}, which must be at position 0. */
    void appendBlocks(ByteBuffer buffer, long nowNanos) throws IOException {
        writeBytes(buffer, getByteCount());
        indexBlocks(buffer);
        lastWriteNanos = nowNanos;
    }

    /**
     * Returns a page of the blocks in (after, limit], or null if this segment does not have the first of them. Only a single
     * block can exceed {@code maxByteCount}, which counts unpacked lengths.
     */
    @Nullable
    FeedPage readPage(long after, long limit, int maxByteCount) throws IOException {
        buildIndex();
        int position = Arrays.binarySearch(sequences.elements(), 0, sequences.size(), after + 1);
        int firstRun = position >= 0 ? position : -position - 1;
        if (firstRun == sequences.size()) {
            return null;
        }
        int endRun = firstRun + 1;
        while (endRun < sequences.size()
                && sequences.getLong(endRun - 1) < limit
                && offsets.getInt(endRun) - offsets.getInt(firstRun + 1) < maxByteCount) {
            endRun++;
        }
        int fileOffset = offsets.getInt(firstRun);
        ByteBuffer buffer = readBytes(fileOffset, offsets.getInt(endRun) - fileOffset);
        int start = 0;
        int end = 0;
        int unpackedByteCount = 0;
        long through = after;
        while (end < buffer.limit()) {
            int length = FeedBlocks.verifyBlock(buffer, end);
            if (length == 0) {
                throw new CorruptFileException(
                        "block at offset %d of %s is corrupt".formatted(fileOffset + end, file), null);
            }
            long sequence = FeedBlocks.getSequence(buffer, end);
            unpackedByteCount += sequence > after ? FeedBlocks.getUnpackedLength(buffer, end) : 0;
            if (sequence > limit || (end > start && unpackedByteCount > maxByteCount)) {
                break;
            }
            end += length;
            start = sequence <= after ? end : start;
            through = sequence;
            if (sequence == limit) {
                break;
            }
        }
        return end == start ? null : FeedBlocks.createPage(buffer.slice(start, end - start), through);
    }

    /** Writes the file's present bytes again, and indexes those. They may lack blocks that the index had. */
    void rewriteFile() throws IOException {
        ByteBuffer content = readFile();
        clearIndex();
        indexBlocks(content);
        isIndexed = true;
        if (content.hasRemaining()) {
            writeBytes(content, 0);
        }
        isFromEarlierProcess = false;
    }

    /** Returns whether this process has neither created nor rewritten the file, so it would not know of a failed sync. */
    boolean isFromEarlierProcess() {
        return isFromEarlierProcess;
    }

    /** Returns the argument for {@link #syncFile}, unless every write is synced. */
    OptionalLong prepareSync() {
        return syncedWriteCount.get() < writeCount ? OptionalLong.of(writeCount) : OptionalLong.empty();
    }

    void syncFile(long preparedWriteCount) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            disk.sync(channel);
            syncedWriteCount.accumulateAndGet(preparedWriteCount, Math::max);
        } catch (NoSuchFileException _) {
            // The segment was deleted since prepareSync.
        }
    }

    void deleteFile() throws IOException {
        Files.deleteIfExists(file);
    }

    void buildIndex() throws IOException {
        if (!isIndexed) {
            indexBlocks(readFile());
            isIndexed = true;
        }
    }

    /** Makes the next read verify the whole file again. */
    void clearIndex() {
        sequences.clear();
        offsets.size(1);
        isIndexed = false;
    }

    private void indexBlocks(ByteBuffer buffer) {
        for (int offset = 0, length; (length = FeedBlocks.verifyBlock(buffer, offset)) > 0; offset += length) {
            int end = getByteCount() + length;
            if (!sequences.isEmpty() && end - offsets.getInt(sequences.size() - 1) <= RUN_BYTES) {
                sequences.removeLong(sequences.size() - 1);
                offsets.removeInt(offsets.size() - 1);
            }
            sequences.add(FeedBlocks.getSequence(buffer, offset));
            offsets.add(end);
        }
    }

    private void writeBytes(ByteBuffer buffer, int offset) throws IOException {
        writeCount++;
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            disk.write(channel, buffer, offset);
        }
    }

    /** A missing file has no blocks. */
    private ByteBuffer readFile() throws IOException {
        return Files.notExists(file) ? ByteBuffer.allocate(0) : readBytes(0, Math.toIntExact(Files.size(file)));
    }

    private ByteBuffer readBytes(int offset, int length) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return ByteBuffer.wrap(Disk.readBytes(channel, offset, length)).order(ByteOrder.LITTLE_ENDIAN);
        } catch (EOFException | NoSuchFileException exception) {
            throw new CorruptFileException(file + " is truncated or missing", exception);
        }
    }
}

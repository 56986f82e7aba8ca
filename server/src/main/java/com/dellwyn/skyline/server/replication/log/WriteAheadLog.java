package com.dellwyn.skyline.server.replication.log;

import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.replication.EventLoop;
import com.dellwyn.skyline.server.replication.StorageOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The append-only log that all groups of a node share. Records collect in one frame while the previous frame is being
 * synced. Recent payloads stay on the heap, and older ones are read back from their segment. For the event loop only.
 */
public final class WriteAheadLog {
    private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);
    private static final int MAX_FRAME_BUFFER_BYTES = 1 << 20;
    private static final long MAX_UNSYNCED_BYTES =
            Math.clamp(Runtime.getRuntime().maxMemory() / 32, 8 << 20, 64 << 20);
    /** A shorter stall may affect all disks of a group at once, and elections would only prolong it. */
    private static final long SYNC_TIMEOUT_MS = 10_000;

    /** Bounds the number of cached payloads when they are tiny. */
    private static final int CACHE_OVERHEAD_BYTES = 64;

    private final Path directory;
    private final StorageOptions options;
    private final SegmentWriter writer;
    /** The sizes of the segments before the current one. */
    private final NavigableMap<Long, Integer> closedSegmentSizes;

    private final Queue<Payload> cache = new ArrayDeque<>();
    private long cacheBytes;
    private final int frameBufferBytes;
    private ByteBuffer openFrame;
    /** Null while the writer has it. */
    private @Nullable ByteBuffer spareFrame;

    private long openFrameAddress;
    private long syncedAddress;

    /** The address in the {@link SyncMark}. */
    private long verifiableAddress;

    private boolean isFrameRequested;
    private boolean isMarkRequested;
    private long submitTimeMs;
    private volatile boolean isStalled;

    WriteAheadLog(
            Path directory, NavigableMap<Long, Integer> segmentSizes, SegmentWriter writer, StorageOptions options) {
        this.directory = directory;
        this.options = options;
        this.writer = writer;
        frameBufferBytes = Math.min(MAX_FRAME_BUFFER_BYTES, options.segmentBytes());
        openFrame = allocateFrame(frameBufferBytes);
        spareFrame = allocateFrame(frameBufferBytes);
        closedSegmentSizes = segmentSizes;
        long segmentNumber = segmentSizes.isEmpty() ? 1 : segmentSizes.lastKey() + 1;
        openFrameAddress = SegmentFormat.toAddress(segmentNumber, SegmentFormat.FILE_HEADER_BYTES);
        syncedAddress = openFrameAddress;
    }

    /** Returns the buffer into which the caller puts the next {@code length} bytes. */
    ByteBuffer reserveBytes(int length) {
        if (openFrame.remaining() < length) {
            int capacity = Math.max(openFrame.position() + length, openFrame.position() * 2);
            openFrame = ByteBuffer.allocate(capacity).put(openFrame.flip());
        }
        return openFrame;
    }

    void appendPayload(Payload payload, byte[] bytes) {
        payload.address = getEndAddress();
        payload.cachedBytes = bytes;
        reserveBytes(bytes.length).put(bytes);
        cache.add(payload);
        cacheBytes += payload.length + CACHE_OVERHEAD_BYTES;
    }

    /** Returns the bytes of {@code payload}. Fails if its segment is deleted or corrupt. */
    public byte[] readPayload(Payload payload) throws IOException {
        if (payload.cachedBytes != null) {
            return payload.cachedBytes;
        }
        Path file = SegmentFormat.resolveFile(directory, SegmentFormat.getSegmentNumber(payload.address));
        int offset = SegmentFormat.getOffset(payload.address);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ)) {
            byte[] bytes = Disk.readBytes(channel, offset, payload.length);
            if (Disk.computeChecksum(ByteBuffer.wrap(bytes)) != payload.checksum) {
                throw new IOException("checksum mismatch at offset " + offset + " of " + file);
            }
            return bytes;
        }
    }

    /** Returns the address after the last appended byte. */
    long getEndAddress() {
        return openFrameAddress + openFrame.position();
    }

    /** Returns whether all bytes before {@code endAddress} are durable. */
    boolean isSynced(long endAddress) {
        return endAddress <= syncedAddress;
    }

    /** Returns whether corruption of the bytes before {@code endAddress} can no longer pass as a torn write. */
    boolean isVerifiable(long endAddress) {
        return endAddress <= verifiableAddress;
    }

    /** Makes the next call of {@link #submitFrame} write a frame, even an empty one. */
    void requestFrame() {
        isFrameRequested = true;
    }

    /** Makes the next frame verifiable, with all before it, at the cost of a second sync. */
    void requestMark() {
        isMarkRequested = true;
    }

    /** Returns why no more entries should be appended now, or null. */
    @Nullable
    public String getRefusal() {
        String failure = getFailure();
        if (failure != null) {
            return failure;
        }
        return openFrame.position() > MAX_UNSYNCED_BYTES
                ? "over " + MAX_UNSYNCED_BYTES + " bytes are waiting for the disk"
                : null;
    }

    /** Returns why the log cannot be written or synced, or null. Thread-safe. */
    public @Nullable String getFailure() {
        String failure = writer.getFailure();
        if (failure != null) {
            return "the log cannot be written: " + failure;
        }
        return isStalled ? "a sync of the log has taken over " + SYNC_TIMEOUT_MS + " ms" : null;
    }

    public boolean isFailing() {
        return isStalled || writer.getFailure() != null;
    }

    public long getRecentSyncMs() {
        return Math.min(writer.getRecentSyncMs(), SYNC_TIMEOUT_MS);
    }

    /**
     * Hands the open frame to the writer, unless it is empty or the writer is busy.
     *
     * @param onSynced runs on {@code loop} once the frame is durable
     * @return whether the next frame begins a new segment
     */
    boolean submitFrame(EventLoop loop, Runnable onSynced) {
        if (spareFrame == null && !isStalled && loop.getTimeMs() - submitTimeMs > SYNC_TIMEOUT_MS) {
            isStalled = true;
            LOG.warn("The replicas are silent until the disk of {} works: {}", directory, getFailure());
        }
        if (spareFrame == null || (openFrame.position() == SegmentFormat.FRAME_HEADER_BYTES && !isFrameRequested)) {
            return false;
        }
        boolean isMarked = isMarkRequested;
        isMarkRequested = false;
        isFrameRequested = false;
        submitTimeMs = loop.getTimeMs();
        long endAddress = getEndAddress();
        ByteBuffer frame = openFrame.flip();
        openFrame = spareFrame;
        spareFrame = null;
        writer.submitFrame(
                frame,
                openFrameAddress,
                isMarked,
                () -> loop.tryExecute(() -> {
                    verifiableAddress = isMarked ? endAddress : verifiableAddress;
                    onFrameSynced(frame, endAddress);
                    onSynced.run();
                }));
        openFrameAddress = endAddress;
        if (SegmentFormat.getOffset(endAddress) < options.segmentBytes()) {
            return false;
        }
        long segmentNumber = SegmentFormat.getSegmentNumber(endAddress);
        closedSegmentSizes.put(segmentNumber, SegmentFormat.getOffset(endAddress));
        openFrameAddress = SegmentFormat.toAddress(segmentNumber + 1, SegmentFormat.FILE_HEADER_BYTES);
        return true;
    }

    public long getClosedBytes() {
        return closedSegmentSizes.values().stream()
                .mapToLong(Integer::longValue)
                .sum();
    }

    /** Returns the address after the oldest closed segment, which must exist. */
    long getOldestSegmentEndAddress() {
        return SegmentFormat.toAddress(closedSegmentSizes.firstKey() + 1, 0);
    }

    /** Forgets the oldest segment, and returns its file for the caller to delete. */
    Path removeOldestSegment() {
        return SegmentFormat.resolveFile(
                directory, closedSegmentSizes.pollFirstEntry().getKey());
    }

    /** Ends the log with an empty frame, so that corruption of the last records cannot pass as a torn write. */
    public void close() throws IOException {
        long endAddress = getEndAddress();
        writer.submitFrame(openFrame.flip(), openFrameAddress, false, () -> {});
        writer.submitFrame(allocateFrame(SegmentFormat.FRAME_HEADER_BYTES).flip(), endAddress, false, () -> {});
        writer.close();
    }

    private void onFrameSynced(ByteBuffer frame, long endAddress) {
        isStalled = false;
        syncedAddress = endAddress;
        spareFrame = frame.capacity() > frameBufferBytes
                ? allocateFrame(frameBufferBytes)
                : frame.clear().position(SegmentFormat.FRAME_HEADER_BYTES);
        while (cacheBytes > options.cacheBytes() && isSynced(cache.element().address + cache.element().length)) {
            Payload payload = cache.remove();
            payload.evictBytes();
            cacheBytes -= payload.length + CACHE_OVERHEAD_BYTES;
        }
    }

    private static ByteBuffer allocateFrame(int capacity) {
        return ByteBuffer.allocate(capacity).position(SegmentFormat.FRAME_HEADER_BYTES);
    }
}

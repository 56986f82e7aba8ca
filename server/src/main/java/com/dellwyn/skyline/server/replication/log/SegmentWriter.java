package com.dellwyn.skyline.server.replication.log;

import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.replication.ReplicationMetrics;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and syncs frames on its own thread, so that the groups keep running during a sync. */
final class SegmentWriter {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Path directory;
    private final int nodeId;
    private final Disk disk;
    private final ReplicationMetrics metrics;
    private final NodeRuntime runtime;
    private final ExecutorService thread;
    private final SyncMark mark;
    private @Nullable FileChannel file;
    private long fileSegmentNumber;
    private volatile @Nullable String failure;
    private volatile long recentSyncNanos;
    private volatile boolean closing;

    SegmentWriter(Path directory, int nodeId, Disk disk, ReplicationMetrics metrics, NodeRuntime runtime) {
        this.directory = directory;
        this.nodeId = nodeId;
        this.disk = disk;
        this.metrics = metrics;
        this.runtime = runtime;
        mark = new SyncMark(directory, disk);
        thread =
                Executors.newFixedThreadPool(1, runtime.createThreadFactory("raft-log-" + nodeId, Thread.MAX_PRIORITY));
    }

    /**
     * Stores {@code frame}, and its end in the {@link SyncMark} if {@code isMarked}. Then runs {@code onSynced} on the writer's
     * thread. Retries until the disk accepts both.
     */
    void submitFrame(ByteBuffer frame, long address, boolean isMarked, Runnable onSynced) {
        thread.execute(() -> {
            SegmentFormat.sealFrame(frame, address);
            // After an abandoned frame, a later one would make the torn tail look like corruption.
            while (!(closing && failure != null)) {
                if (tryWriteFrame(frame.duplicate(), address, isMarked)) {
                    onSynced.run();
                    return;
                }
                runtime.parkThread(RETRY_INTERVAL_NANOS);
            }
        });
    }

    /** Returns why the current frame cannot be written, or null if the disk works. */
    @Nullable
    String getFailure() {
        return failure;
    }

    /** Returns a decaying maximum of the time to write and sync a frame. */
    long getRecentSyncMs() {
        return TimeUnit.NANOSECONDS.toMillis(recentSyncNanos);
    }

    void close() throws IOException {
        closing = true;
        thread.close();
        try (mark) {
            closeFile();
        }
    }

    /** A failed sync may mark pages clean, so each attempt writes the whole frame again. */
    private boolean tryWriteFrame(ByteBuffer frame, long address, boolean isMarked) {
        long startNanos = runtime.getMonotonicNs();
        try {
            FileChannel segment = openSegment(SegmentFormat.getSegmentNumber(address));
            int offset = SegmentFormat.getOffset(address);
            boolean isFirstFrame = offset == SegmentFormat.FILE_HEADER_BYTES;
            if (isFirstFrame) {
                disk.write(segment, SegmentFormat.encodeFileHeader(nodeId), 0);
            }
            disk.write(segment, frame, offset);
            disk.sync(segment);
            if (isFirstFrame) {
                if (failure != null) {
                    disk.renewEntry(SegmentFormat.resolveFile(directory, fileSegmentNumber));
                }
                disk.syncDirectory(directory);
            }
            if (isMarked) {
                mark.storeAddress(address + frame.limit());
            }
        } catch (IOException | RuntimeException | Error e) {
            // A write copies the frame to direct memory, so it can also fail with an OutOfMemoryError.
            if (failure == null) {
                LOG.error(
                        "Cannot write the log in {}; refusing writes until that succeeds: {}", directory, e.toString());
            }
            failure = e.toString();
            metrics.diskErrors().increment();
            return false;
        }
        if (failure != null) {
            LOG.info("The log in {} is writable again", directory);
            failure = null;
        }
        long elapsedNanos = runtime.getMonotonicNs() - startNanos;
        long decayedNanos = recentSyncNanos / 2;
        recentSyncNanos = Math.max(elapsedNanos, decayedNanos);
        metrics.syncTime().record(elapsedNanos, TimeUnit.NANOSECONDS);
        metrics.logBytes().increment(frame.limit());
        return true;
    }

    private FileChannel openSegment(long segmentNumber) throws IOException {
        if (file == null || !file.isOpen() || fileSegmentNumber != segmentNumber) {
            closeFile();
            file = FileChannel.open(
                    SegmentFormat.resolveFile(directory, segmentNumber),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.WRITE);
            fileSegmentNumber = segmentNumber;
        }
        return file;
    }

    private void closeFile() throws IOException {
        FileChannel previous = file;
        file = null;
        if (previous != null) {
            previous.close();
        }
    }
}

package com.dellwyn.skyline.server.replication.snapshot;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.cluster.AtomicFiles;
import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.replication.EventLoop;
import com.dellwyn.skyline.server.replication.ReplicationMetrics;
import com.dellwyn.skyline.server.replication.log.SegmentFormat;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs all work on snapshot files in order on one background thread. Futures complete on the event loop. */
public final class SnapshotStore {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotStore.class);

    /** Well above the time that a slow disk takes for the largest snapshot. */
    private static final long BLOCKED_TIMEOUT_MS = 120_000;

    private static final long NO_TASK = Long.MAX_VALUE;

    private interface FileTask<T> {
        T run() throws IOException;
    }

    private final SnapshotFiles files;
    private final EventLoop loop;
    private final ReplicationMetrics metrics;
    private final NodeRuntime runtime;
    private final ExecutorService thread;
    private final AtomicInteger pendingTaskCount = new AtomicInteger();
    private volatile long taskDeadlineMs = NO_TASK;

    public SnapshotStore(
            int nodeId, SnapshotFiles files, EventLoop loop, ReplicationMetrics metrics, NodeRuntime runtime) {
        this.files = files;
        this.loop = loop;
        this.metrics = metrics;
        this.runtime = runtime;
        thread = Executors.newFixedThreadPool(
                1, runtime.createThreadFactory("raft-snapshot-" + nodeId, Thread.NORM_PRIORITY));
    }

    public boolean isIdle() {
        return pendingTaskCount.get() == 0;
    }

    /** Returns why the log is not compacted and no snapshot is served, or null. Thread-safe. */
    public @Nullable String getFailure() {
        return runtime.getMonotonicMs() > taskDeadlineMs
                ? "the snapshot thread has been blocked for over " + BLOCKED_TIMEOUT_MS + " ms"
                : null;
    }

    public CompletableFuture<Optional<Snapshot>> readSnapshot(int groupId) {
        return submitTask(() -> files.readSnapshot(groupId));
    }

    /** Calls {@code encoder} on the background thread, and stores nothing. */
    public CompletableFuture<Snapshot> encodeSnapshot(Supplier<Snapshot> encoder) {
        return submitTask(encoder::get);
    }

    /** Calls {@code encoder} on the background thread, and stores its result. */
    public CompletableFuture<Snapshot> writeSnapshot(Supplier<Snapshot> encoder) {
        return submitTask(() -> {
            long startNanos = runtime.getMonotonicNs();
            Snapshot snapshot = encoder.get();
            files.writeSnapshot(snapshot);
            metrics.snapshotTime().record(runtime.getMonotonicNs() - startNanos, TimeUnit.NANOSECONDS);
            return snapshot;
        });
    }

    public void deleteSnapshot(int groupId) {
        var unused = submitTask(() -> {
            files.deleteSnapshot(groupId);
            return true;
        });
    }

    /**
     * Also deletes the earlier segments, whose deletion may have failed, and syncs the directory after each. A gap in the
     * segment numbers would count as corruption.
     */
    public void deleteSegment(Path file) {
        var unused = submitTask(() -> {
            Path directory = requireNonNull(file.getParent());
            for (Path segment : Disk.listFiles(directory, SegmentFormat.SUFFIX)) {
                if (segment.compareTo(file) <= 0) {
                    Files.delete(segment);
                    AtomicFiles.syncPath(directory);
                }
            }
            return true;
        });
    }

    public void close() {
        thread.close();
    }

    private <T> CompletableFuture<T> submitTask(FileTask<T> task) {
        CompletableFuture<T> future = new CompletableFuture<>();
        pendingTaskCount.incrementAndGet();
        thread.execute(() -> {
            taskDeadlineMs = runtime.getMonotonicMs() + BLOCKED_TIMEOUT_MS;
            try {
                T result = task.run();
                loop.tryExecute(() -> future.complete(result));
            } catch (IOException | RuntimeException | Error e) {
                LOG.error("A snapshot or compaction task failed", e);
                metrics.diskErrors().increment();
                loop.tryExecute(() -> future.completeExceptionally(e));
            } finally {
                taskDeadlineMs = NO_TASK;
                loop.tryExecute(pendingTaskCount::decrementAndGet);
            }
        });
        return future;
    }
}

package com.dellwyn.skyline.server.partition.export;

import com.dellwyn.skyline.server.proto.partition.Capture;
import com.dellwyn.skyline.server.proto.partition.CaptureRequest;
import com.dellwyn.skyline.server.proto.partition.ExportRowsRequest;
import com.dellwyn.skyline.server.replication.Disk;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The captures that a node holds for open exports. A capture retains the rows that updates overwrite, and moves to disk
 * when the captures retain too much of the heap.
 */
public final class ExportCaptures {
    /** How often a gateway renews the lease of an open export. */
    public static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(3);

    private static final Logger LOG = LoggerFactory.getLogger(ExportCaptures.class);
    private static final int MAX_EXPORT_COUNT = 8;

    /** Above this share of the heap, the capture that retains the most moves to disk. */
    private static final double SPILL_HEAP_SHARE = 0.02;

    /** Above this share, the disk is failing or too slow, and the newest export is dropped. */
    private static final double MAX_HEAP_SHARE = 0.1;

    private static final Duration MEMORY_CHECK_INTERVAL = Duration.ofMillis(100);
    private static final Duration SPILL_RETRY_DELAY = Duration.ofSeconds(5);

    /** Frees the captures of a gateway that failed before it closed its export. */
    private static final Duration LEASE_DURATION = RENEWAL_INTERVAL.multipliedBy(5);
    /** Frees the captures of a client that has stopped reading. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

    private record CaptureKey(int partition, long sequence) {}

    private final class OpenExport {
        final Map<CaptureKey, CapturedPartition> captures = new LinkedHashMap<>();
        long lastUseNanos = runtime.getMonotonicNs();
        long lastRenewalNs = lastUseNanos;
    }

    private final SequencedMap<Long, OpenExport> exports = new LinkedHashMap<>();
    private final NodeRuntime runtime;
    private final Path spillDirectory;
    private final Disk disk;
    private final long heapBytes;
    private boolean isMonitorRunning;
    private volatile boolean isSpilling;
    private volatile long sampledBytes;

    public ExportCaptures(NodeRuntime runtime, Path spillDirectory, Disk disk, long heapBytes) {
        this.runtime = runtime;
        this.spillDirectory = spillDirectory;
        this.disk = disk;
        this.heapBytes = heapBytes;
    }

    /** Takes ownership of {@code capture}, also if it throws. */
    public synchronized Capture addCapture(CaptureRequest request, CapturedPartition capture) {
        removeExpiredExports();
        if (!exports.containsKey(request.getExportId()) && exports.size() >= MAX_EXPORT_COUNT) {
            capture.releaseRows();
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(MAX_EXPORT_COUNT + " exports are open, which is the limit")
                    .asRuntimeException();
        }
        CapturedPartition existing = exports.computeIfAbsent(request.getExportId(), _ -> new OpenExport())
                .captures
                .putIfAbsent(
                        new CaptureKey(
                                request.getPartition(), capture.getSummary().getSequence()),
                        capture);
        if (existing != null) {
            capture.releaseRows();
        }
        if (!isMonitorRunning) {
            isMonitorRunning = true;
            runtime.startVirtualThread(this::monitorMemory);
        }
        return capture.getSummary();
    }

    public synchronized CapturedPartition getCapture(ExportRowsRequest request) {
        OpenExport export = exports.getOrDefault(request.getExportId(), new OpenExport());
        export.lastUseNanos = runtime.getMonotonicNs();
        CapturedPartition capture = export.captures.get(new CaptureKey(request.getPartition(), request.getSequence()));
        if (capture == null) {
            throw Tasks.createUnavailable(
                    "the node restarted, had neither memory nor disk space for the capture, the gateway was silent for %d s, or the export was idle for %d minutes"
                            .formatted(LEASE_DURATION.toSeconds(), IDLE_TIMEOUT.toMinutes()));
        }
        return capture;
    }

    public synchronized void removeExport(long exportId) {
        OpenExport export = exports.remove(exportId);
        if (export != null) {
            // A capture's monitor is held during a read of its file, and the caller may be an event loop.
            runtime.startVirtualThread(() -> export.captures.values().forEach(CapturedPartition::releaseRows));
        }
    }

    public synchronized void renewLease(long exportId) {
        OpenExport export = exports.get(exportId);
        if (export != null) {
            export.lastRenewalNs = runtime.getMonotonicNs();
        }
    }

    public synchronized void removeExpiredExports() {
        long nowNs = runtime.getMonotonicNs();
        new LinkedHashMap<>(exports).forEach((exportId, export) -> {
            if (nowNs - export.lastRenewalNs > LEASE_DURATION.toNanos()
                    || nowNs - export.lastUseNanos > IDLE_TIMEOUT.toNanos()) {
                removeExport(exportId);
            }
        });
    }

    synchronized long getRetainedBytes() {
        return streamCaptures().mapToLong(CapturedPartition::getRetainedBytes).sum();
    }

    private Stream<CapturedPartition> streamCaptures() {
        return exports.values().stream().flatMap(export -> export.captures.values().stream());
    }

    /** Returns what the captures have recently kept on the heap. Takes no lock. */
    public long getSampledBytes() {
        return sampledBytes;
    }

    private void monitorMemory() {
        do {
            runtime.parkThread(MEMORY_CHECK_INTERVAL.toNanos());
        } while (enforceLimits());
    }

    /** Returns whether an export is still open. */
    private synchronized boolean enforceLimits() {
        while (isSpilling && getRetainedBytes() > MAX_HEAP_SHARE * heapBytes) {
            LOG.warn(
                    "An export is dropped: captures retain {} MB of a heap of {} MB, and cannot move to disk in time",
                    getRetainedBytes() >> 20,
                    heapBytes >> 20);
            removeExport(exports.lastEntry().getKey());
        }
        if (!isSpilling && findCaptureToSpill().isPresent()) {
            isSpilling = true;
            runtime.startVirtualThread(this::spillCaptures);
        }
        sampledBytes = getRetainedBytes();
        isMonitorRunning = !exports.isEmpty();
        return isMonitorRunning;
    }

    private synchronized Optional<CapturedPartition> findCaptureToSpill() {
        return getRetainedBytes() > SPILL_HEAP_SHARE * heapBytes
                ? streamCaptures().max(Comparator.comparingLong(CapturedPartition::getRetainedBytes))
                : Optional.empty();
    }

    private void spillCaptures() {
        try {
            for (var capture = findCaptureToSpill(); capture.isPresent(); capture = findCaptureToSpill()) {
                capture.get().spillRows(spillDirectory, disk, runtime);
            }
        } catch (IOException exception) {
            LOG.warn("Cannot write the capture of an export to {}: {}", spillDirectory, exception.toString());
            runtime.parkThread(SPILL_RETRY_DELAY.toNanos());
        } finally {
            isSpilling = false;
        }
    }
}

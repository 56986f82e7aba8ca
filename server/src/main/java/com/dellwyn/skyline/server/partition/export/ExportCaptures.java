package com.dellwyn.skyline.server.partition.export;

import com.dellwyn.skyline.server.partition.routing.Tasks;
import com.dellwyn.skyline.server.proto.partition.Capture;
import com.dellwyn.skyline.server.proto.partition.CaptureRequest;
import com.dellwyn.skyline.server.proto.partition.ExportRowsRequest;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** The captures that a node holds for open exports. Each is a copy of its rows, so they are limited. */
public final class ExportCaptures {
    /** How often a gateway renews the lease of an open export. */
    public static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(3);

    private static final int MAX_EXPORT_COUNT = 8;

    /** Frees the captures of a gateway that failed before it closed its export. */
    private static final Duration LEASE_DURATION = RENEWAL_INTERVAL.multipliedBy(5);
    /** Frees the captures of a client that has stopped reading. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

    private record CaptureKey(int partition, long sequence) {}

    private final class OpenExport {
        final Map<CaptureKey, CapturedPartition> captures = new HashMap<>();
        long lastUseNanos = runtime.getMonotonicNs();
        long lastRenewalNs = lastUseNanos;
    }

    private final Map<Long, OpenExport> exports = new HashMap<>();
    private final NodeRuntime runtime;

    public ExportCaptures(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    public synchronized Capture addCapture(CaptureRequest request, CapturedPartition capture) {
        removeExpiredExports();
        if (!exports.containsKey(request.getExportId()) && exports.size() >= MAX_EXPORT_COUNT) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription(MAX_EXPORT_COUNT + " exports are open, which is the limit")
                    .asRuntimeException();
        }
        exports.computeIfAbsent(request.getExportId(), _ -> new OpenExport())
                .captures
                .put(new CaptureKey(request.getPartition(), capture.getSummary().getSequence()), capture);
        return capture.getSummary();
    }

    public synchronized CapturedPartition getCapture(ExportRowsRequest request) {
        OpenExport export = exports.getOrDefault(request.getExportId(), new OpenExport());
        export.lastUseNanos = runtime.getMonotonicNs();
        CapturedPartition capture = export.captures.get(new CaptureKey(request.getPartition(), request.getSequence()));
        if (capture == null) {
            throw Tasks.createUnavailable(
                    "the node restarted, the gateway was silent for %d s, or the export was idle for %d minutes"
                            .formatted(LEASE_DURATION.toSeconds(), IDLE_TIMEOUT.toMinutes()));
        }
        return capture;
    }

    public synchronized void removeExport(long exportId) {
        exports.remove(exportId);
    }

    public synchronized void renewLease(long exportId) {
        OpenExport export = exports.get(exportId);
        if (export != null) {
            export.lastRenewalNs = runtime.getMonotonicNs();
        }
    }

    public synchronized void removeExpiredExports() {
        long nowNs = runtime.getMonotonicNs();
        exports.values()
                .removeIf(export -> nowNs - export.lastRenewalNs > LEASE_DURATION.toNanos()
                        || nowNs - export.lastUseNanos > IDLE_TIMEOUT.toNanos());
    }
}

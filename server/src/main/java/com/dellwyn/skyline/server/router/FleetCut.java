package com.dellwyn.skyline.server.router;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.partition.export.ExportCaptures;
import com.dellwyn.skyline.server.partition.export.ExportCut;
import com.dellwyn.skyline.server.proto.partition.Capture;
import com.dellwyn.skyline.server.proto.partition.CaptureRequest;
import com.dellwyn.skyline.server.proto.partition.CloseExportRequest;
import com.dellwyn.skyline.server.proto.partition.CloseExportResponse;
import com.dellwyn.skyline.server.proto.partition.ExportRows;
import com.dellwyn.skyline.server.proto.partition.ExportRowsRequest;
import com.dellwyn.skyline.server.proto.partition.RenewExportRequest;
import com.dellwyn.skyline.server.proto.partition.RenewExportResponse;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.transport.PeerChannels.Lane;
import com.google.common.collect.Comparators;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Every partition, captured at its leader at one causally closed cut. The nodes keep the captures until this is closed. */
final class FleetCut implements AutoCloseable {
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    /** A round takes milliseconds, and a partition commits a few dependencies per second, so few rounds are needed. */
    private static final Duration CAPTURE_TIMEOUT = Duration.ofSeconds(15);

    private final NodeRuntime runtime;
    private final Peers peers;
    private final Leaders leaders;
    private final long exportId;
    private final boolean keepsRows;
    private final Set<Integer> usedNodeIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Leaders.Answer<Capture>> captures = new TreeMap<>();
    private ExportCut cut = new ExportCut(List.of());
    private volatile boolean isClosed;

    private FleetCut(Peers peers, Leaders leaders, boolean keepsRows) {
        runtime = peers.getRuntime();
        exportId = runtime.createUniqueId();
        this.keepsRows = keepsRows;
        this.peers = peers;
        this.leaders = leaders;
    }

    /** Blocks until the captures form a cut. The result is thread-safe. */
    static FleetCut captureCut(Peers peers, Leaders leaders, int partitionCount) {
        FleetCut cut = new FleetCut(peers, leaders, true);
        cut.runtime.startVirtualThread(cut::renewLeasesUntilClosed);
        try {
            cut.capturePartitions(partitionCount);
            return cut;
        } catch (StatusRuntimeException exception) {
            cut.close();
            throw exception;
        }
    }

    /** Blocks. Returns a cut whose rows cannot be read, and which the nodes do not keep. */
    static ExportCut captureSummary(Peers peers, Leaders leaders, int partitionCount) {
        FleetCut cut = new FleetCut(peers, leaders, false);
        cut.capturePartitions(partitionCount);
        return cut.cut;
    }

    ExportCut getCut() {
        return cut;
    }

    /** Closes this and throws UNAVAILABLE if the cut may hold only a part of a restore. */
    FleetCut requireNoRestore() {
        if (cut.hasLockedPartition()) {
            close();
            throw RestoreGate.RESTORING.asRuntimeException();
        }
        return this;
    }

    /** Blocks. Omits the trucks that another partition has adopted at the cut. */
    ExportRows readRows(int partition, int firstSlot) {
        Leaders.Answer<Capture> capture = requireNonNull(captures.get(partition));
        try {
            return peers.createBlockingStub(capture.nodeId(), Lane.BULK, CALL_TIMEOUT)
                    .readExport(ExportRowsRequest.newBuilder()
                            .setExportId(exportId)
                            .setPartition(partition)
                            .setSequence(capture.response().getSequence())
                            .setFirstSlot(firstSlot)
                            .addAllExcludedTargets(cut.listExcludedTargets(partition))
                            .build());
        } catch (StatusRuntimeException exception) {
            throw Tasks.createUnavailable("node %d cannot continue the export of partition %d: %s"
                    .formatted(
                            capture.nodeId(), partition, exception.getStatus().getDescription()));
        }
    }

    @Override
    public void close() {
        isClosed = true;
        CloseExportRequest request =
                CloseExportRequest.newBuilder().setExportId(exportId).build();
        usedNodeIds.forEach(nodeId ->
                peers.<CloseExportResponse>startCall(nodeId, CALL_TIMEOUT, stub -> stub.closeExport(request), _ -> {}));
    }

    private void capturePartitions(int partitionCount) {
        long startNanos = runtime.getMonotonicNs();
        Collection<Integer> lagging = IntStream.range(0, partitionCount).boxed().toList();
        while (!lagging.isEmpty()) {
            Duration timeout = scaleTimeout(CAPTURE_TIMEOUT, lagging);
            if (runtime.getMonotonicNs() - startNanos > timeout.toNanos()) {
                throw Tasks.createUnavailable(
                        "partitions %s did not reach a common cut within %d ms".formatted(lagging, timeout.toMillis()));
            }
            Map<Integer, CompletableFuture<Leaders.Answer<Capture>>> calls = new TreeMap<>();
            lagging.forEach(
                    partition -> calls.put(partition, Tasks.startBlocking(runtime, () -> capturePartition(partition))));
            // Every call must end before a failure closes the export, or a late capture would stay on its node.
            Tasks.collectResults(runtime, calls.values(), scaleTimeout(CALL_TIMEOUT, lagging));
            calls.forEach(
                    (partition, call) -> captures.put(partition, Tasks.awaitResult(runtime, call, Duration.ZERO)));
            cut = new ExportCut(
                    captures.values().stream().map(Leaders.Answer::response).toList());
            lagging = cut.findLaggingPartitions();
        }
    }

    private Duration scaleTimeout(Duration baseTimeout, Collection<Integer> partitions) {
        return partitions.stream()
                .map(partition -> leaders.scaleTimeout(baseTimeout, partition))
                .reduce(baseTimeout, Comparators::max);
    }

    private void renewLeasesUntilClosed() {
        RenewExportRequest request =
                RenewExportRequest.newBuilder().setExportId(exportId).build();
        while (!isClosed) {
            usedNodeIds.forEach(nodeId -> peers.<RenewExportResponse>startCall(
                    nodeId, CALL_TIMEOUT, stub -> stub.renewExport(request), _ -> {}));
            runtime.parkThread(ExportCaptures.RENEWAL_INTERVAL.toNanos());
        }
    }

    private Leaders.Answer<Capture> capturePartition(int partition) {
        CaptureRequest request = CaptureRequest.newBuilder()
                .setExportId(exportId)
                .setPartition(partition)
                .setSummaryOnly(!keepsRows)
                .build();
        Leaders.Answer<Capture> answer = leaders.callLeader(partition, stub -> {
            // An attempt whose response is lost also leaves a capture.
            usedNodeIds.add(leaders.getLeader(partition));
            return stub.captureExport(request);
        });
        usedNodeIds.add(answer.nodeId());
        return answer;
    }
}

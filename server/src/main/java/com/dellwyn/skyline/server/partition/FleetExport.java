package com.dellwyn.skyline.server.partition;

import static java.util.Objects.requireNonNull;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.server.partition.export.ExportCaptures;
import com.dellwyn.skyline.server.partition.export.ExportCut;
import com.dellwyn.skyline.server.partition.routing.Leaders;
import com.dellwyn.skyline.server.partition.routing.Peers;
import com.dellwyn.skyline.server.partition.routing.Tasks;
import com.dellwyn.skyline.server.partition.state.RowMessages;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.Capture;
import com.dellwyn.skyline.server.proto.partition.CaptureRequest;
import com.dellwyn.skyline.server.proto.partition.CloseExportRequest;
import com.dellwyn.skyline.server.proto.partition.CloseExportResponse;
import com.dellwyn.skyline.server.proto.partition.ExportRows;
import com.dellwyn.skyline.server.proto.partition.ExportRowsRequest;
import com.dellwyn.skyline.server.proto.partition.RenewExportRequest;
import com.dellwyn.skyline.server.proto.partition.RenewExportResponse;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.transport.PeerChannels.Lane;
import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** A gateway's side of one export: it captures every partition at a causally closed cut, then pages through them. */
final class FleetExport implements Fleet.Export {
    /** A round takes milliseconds, and a partition commits a few dependencies per second, so few rounds are needed. */
    private static final Duration CAPTURE_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    /** The pages that are read and converted while the client receives an earlier one. */
    private static final int READ_AHEAD_COUNT = 3;

    private record PartitionPage(int partition, ExportPage content, OptionalInt nextSlot) {}

    private final NodeRuntime runtime;
    private final Peers peers;
    private final Leaders leaders;
    private final long exportId;
    private final Set<Integer> usedNodeIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Leaders.Answer<Capture>> captures = new TreeMap<>();
    private final Queue<CompletableFuture<PartitionPage>> pendingPages = new ArrayDeque<>();
    private ExportCut cut = new ExportCut(List.of());
    private int nextPartition;

    private volatile boolean isClosed;

    FleetExport(Peers peers, Leaders leaders) {
        runtime = peers.getRuntime();
        exportId = runtime.createUniqueId();

        this.peers = peers;
        this.leaders = leaders;
    }

    /** Blocks until the captures form a cut. Closes this export if it fails. */
    synchronized void captureCut(int partitionCount) {
        runtime.startVirtualThread(this::renewLeasesUntilClosed);
        long startNanos = runtime.getMonotonicNs();
        Collection<Integer> lagging = IntStream.range(0, partitionCount).boxed().toList();
        try {
            while (!lagging.isEmpty()) {
                Duration timeout = scaleTimeout(CAPTURE_TIMEOUT, lagging);
                if (runtime.getMonotonicNs() - startNanos > timeout.toNanos()) {
                    throw Tasks.createUnavailable("partitions %s did not reach a common cut within %d ms"
                            .formatted(lagging, timeout.toMillis()));
                }
                Map<Integer, CompletableFuture<Leaders.Answer<Capture>>> calls = new TreeMap<>();
                lagging.forEach(partition ->
                        calls.put(partition, Tasks.startBlocking(runtime, () -> capturePartition(partition))));
                // Every call must end before a failure closes the export, or a late capture would stay on its node.
                Tasks.collectResults(runtime, calls.values(), scaleTimeout(CALL_TIMEOUT, lagging));
                calls.forEach(
                        (partition, call) -> captures.put(partition, Tasks.awaitResult(runtime, call, Duration.ZERO)));
                cut = new ExportCut(
                        captures.values().stream().map(Leaders.Answer::response).toList());
                lagging = cut.findLaggingPartitions();
            }
        } catch (StatusRuntimeException exception) {
            close();
            throw exception;
        }
    }

    @Override
    public CompletableFuture<Optional<ExportPage>> readPage() {
        return Tasks.startBlocking(runtime, this::readNextPage);
    }

    @Override
    public void close() {
        isClosed = true;
        CloseExportRequest request =
                CloseExportRequest.newBuilder().setExportId(exportId).build();
        usedNodeIds.forEach(nodeId ->
                peers.<CloseExportResponse>startCall(nodeId, CALL_TIMEOUT, stub -> stub.closeExport(request), _ -> {}));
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
                .build();
        Leaders.Answer<Capture> answer = leaders.callLeader(partition, stub -> {
            // An attempt whose response is lost also leaves a capture.
            usedNodeIds.add(leaders.getLeader(partition));
            return stub.captureExport(request);
        });
        usedNodeIds.add(answer.nodeId());
        return answer;
    }

    /** Takes pages from up to {@link #READ_AHEAD_COUNT} partitions in rotation. */
    private synchronized Optional<ExportPage> readNextPage() {
        for (; pendingPages.size() < READ_AHEAD_COUNT && nextPartition < captures.size(); nextPartition++) {
            startRead(nextPartition, 0);
        }
        if (pendingPages.isEmpty()) {
            return Optional.empty();
        }
        // A failed read stays at the head, so that no later call can skip its rows.
        PartitionPage page = Tasks.awaitResult(runtime, pendingPages.element(), CALL_TIMEOUT.multipliedBy(2));
        var _ = pendingPages.remove();
        page.nextSlot().ifPresent(slot -> startRead(page.partition(), slot));
        return Optional.of(page.content());
    }

    private void startRead(int partition, int firstSlot) {
        pendingPages.add(Tasks.startBlocking(runtime, () -> readPartitionPage(partition, firstSlot)));
    }

    private PartitionPage readPartitionPage(int partition, int firstSlot) {
        Leaders.Answer<Capture> capture = requireNonNull(captures.get(partition));
        ExportRows rows;
        try {
            rows = peers.createBlockingStub(capture.nodeId(), Lane.BULK, CALL_TIMEOUT)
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
        ExportPage.Builder page = ExportPage.newBuilder()
                .addAllCut(cut.getSequences())
                .setTotalTruckCount(cut.countTrucks())
                .setTotalAbsentTruckCount(cut.countAbsentTrucks());
        for (ByteString stored : rows.getRowsList()) {
            byte[] row = stored.toByteArray();
            if (Rows.isTruck(row)) {
                page.addTrucks(RowMessages.toUpdate(row));
            } else {
                page.addAbsentTrucks(RowMessages.toUpdate(row));
            }
        }
        return new PartitionPage(
                partition, page.build(), rows.hasNextSlot() ? OptionalInt.of(rows.getNextSlot()) : OptionalInt.empty());
    }
}

package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.server.model.Messages;
import com.dellwyn.skyline.server.partition.export.ExportCut;
import com.dellwyn.skyline.server.partition.routing.Leaders;
import com.dellwyn.skyline.server.partition.routing.Peers;
import com.dellwyn.skyline.server.partition.routing.Tasks;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.peer.PeerChannels.Lane;
import com.dellwyn.skyline.server.proto.partition.Capture;
import com.dellwyn.skyline.server.proto.partition.CaptureRequest;
import com.dellwyn.skyline.server.proto.partition.CloseExportRequest;
import com.dellwyn.skyline.server.proto.partition.CloseExportResponse;
import com.dellwyn.skyline.server.proto.partition.ExportRows;
import com.dellwyn.skyline.server.proto.partition.ExportRowsRequest;
import io.grpc.StatusRuntimeException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    private final Peers peers;
    private final Leaders leaders;
    private final long exportId = new SecureRandom().nextLong();
    private final Set<Integer> usedNodeIds = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Leaders.Answer<Capture>> captures = new TreeMap<>();
    private ExportCut cut = new ExportCut(List.of());
    private int nextPartition;
    private int nextSlot;

    FleetExport(Peers peers, Leaders leaders) {
        this.peers = peers;
        this.leaders = leaders;
    }

    /** Blocks until the captures form a cut. Closes this export if it fails. */
    synchronized void captureCut(int partitionCount) {
        long startNanos = System.nanoTime();
        Collection<Integer> lagging = IntStream.range(0, partitionCount).boxed().toList();
        try {
            while (!lagging.isEmpty()) {
                if (System.nanoTime() - startNanos > CAPTURE_TIMEOUT.toNanos()) {
                    throw Tasks.createUnavailable("partitions %s did not reach a common cut within %d ms"
                            .formatted(lagging, CAPTURE_TIMEOUT.toMillis()));
                }
                Map<Integer, CompletableFuture<Leaders.Answer<Capture>>> calls = new TreeMap<>();
                lagging.forEach(
                        partition -> calls.put(partition, Tasks.startBlocking(() -> capturePartition(partition))));
                // Every call must end before a failure closes the export, or a late capture would stay on its node.
                Tasks.collectResults(calls.values(), CALL_TIMEOUT);
                calls.forEach((partition, call) -> captures.put(partition, Tasks.awaitResult(call, Duration.ZERO)));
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
        return Tasks.startBlocking(this::readNextPage);
    }

    @Override
    public void close() {
        CloseExportRequest request =
                CloseExportRequest.newBuilder().setExportId(exportId).build();
        usedNodeIds.forEach(nodeId ->
                peers.<CloseExportResponse>startCall(nodeId, CALL_TIMEOUT, stub -> stub.closeExport(request), _ -> {}));
    }

    private Leaders.Answer<Capture> capturePartition(int partition) {
        CaptureRequest request = CaptureRequest.newBuilder()
                .setExportId(exportId)
                .setPartition(partition)
                .build();
        Leaders.Answer<Capture> answer = leaders.callLeader(partition, stub -> stub.captureExport(request));
        usedNodeIds.add(answer.nodeId());
        return answer;
    }

    private synchronized Optional<ExportPage> readNextPage() {
        Leaders.Answer<Capture> capture = captures.get(nextPartition);
        if (capture == null) {
            return Optional.empty();
        }
        ExportRows rows;
        try {
            rows = peers.createBlockingStub(capture.nodeId(), Lane.BULK, CALL_TIMEOUT)
                    .readExport(ExportRowsRequest.newBuilder()
                            .setExportId(exportId)
                            .setPartition(nextPartition)
                            .setSequence(capture.response().getSequence())
                            .setFirstSlot(nextSlot)
                            .addAllExcludedTargets(cut.listExcludedTargets(nextPartition))
                            .build());
        } catch (StatusRuntimeException exception) {
            throw Tasks.createUnavailable("node %d cannot continue the export of partition %d: %s"
                    .formatted(
                            capture.nodeId(),
                            nextPartition,
                            exception.getStatus().getDescription()));
        }
        nextSlot = rows.getNextSlot();
        nextPartition += rows.hasNextSlot() ? 0 : 1;
        ExportPage.Builder page =
                ExportPage.newBuilder().addAllCut(cut.getSequences()).setTotalTruckCount(cut.countTrucks());
        rows.getRowsList().forEach(row -> page.addTrucks(toUpdate(row.toByteArray())));
        return Optional.of(page.build());
    }

    private static Update toUpdate(byte[] row) {
        Truck truck = Messages.toTruck(row);
        Update.Builder update = Update.newBuilder()
                .setTruckId(truck.getTruckId())
                .setPricePerMile(truck.getPricePerMile())
                .setRating(truck.getRating())
                .setHoursLeft(truck.getHoursLeft())
                .addAllFixes(truck.getFixesList())
                .setObservedAtMs(Rows.getNewestTimeMs(row));
        return (truck.hasEquipment() ? update.setEquipment(truck.getEquipment()) : update).build();
    }
}

package com.dellwyn.skyline.server.partition;

import com.dellwyn.skyline.server.model.Sequences;
import com.dellwyn.skyline.server.partition.export.ExportCaptures;
import com.dellwyn.skyline.server.partition.handoff.OwnershipRepair;
import com.dellwyn.skyline.server.partition.state.Formats;
import com.dellwyn.skyline.server.partition.state.PartitionState;
import com.dellwyn.skyline.server.partition.state.Rows;
import com.dellwyn.skyline.server.proto.partition.BatchReplies;
import com.dellwyn.skyline.server.proto.partition.Capture;
import com.dellwyn.skyline.server.proto.partition.CaptureRequest;
import com.dellwyn.skyline.server.proto.partition.Claims;
import com.dellwyn.skyline.server.proto.partition.ClaimsRequest;
import com.dellwyn.skyline.server.proto.partition.CloseExportRequest;
import com.dellwyn.skyline.server.proto.partition.CloseExportResponse;
import com.dellwyn.skyline.server.proto.partition.Command;
import com.dellwyn.skyline.server.proto.partition.ConfirmRequest;
import com.dellwyn.skyline.server.proto.partition.ConfirmResponse;
import com.dellwyn.skyline.server.proto.partition.ExportRows;
import com.dellwyn.skyline.server.proto.partition.ExportRowsRequest;
import com.dellwyn.skyline.server.proto.partition.FeedPage;
import com.dellwyn.skyline.server.proto.partition.FeedRequest;
import com.dellwyn.skyline.server.proto.partition.FindOwnersRequest;
import com.dellwyn.skyline.server.proto.partition.FindOwnersResponse;
import com.dellwyn.skyline.server.proto.partition.Leaderships;
import com.dellwyn.skyline.server.proto.partition.LeadershipsRequest;
import com.dellwyn.skyline.server.proto.partition.Ownership;
import com.dellwyn.skyline.server.proto.partition.PartitionsGrpc;
import com.dellwyn.skyline.server.proto.partition.ReadTruckRequest;
import com.dellwyn.skyline.server.proto.partition.ReadTruckResponse;
import com.dellwyn.skyline.server.proto.partition.RenewExportRequest;
import com.dellwyn.skyline.server.proto.partition.RenewExportResponse;
import com.dellwyn.skyline.server.proto.partition.RowMemory;
import com.dellwyn.skyline.server.proto.partition.RowMemoryRequest;
import com.dellwyn.skyline.server.proto.partition.SequenceGap;
import com.dellwyn.skyline.server.proto.partition.StepRequest;
import com.dellwyn.skyline.server.proto.partition.StepResponse;
import com.dellwyn.skyline.server.proto.partition.UpdateBatches;
import com.dellwyn.skyline.server.proto.partition.WallTime;
import com.dellwyn.skyline.server.proto.partition.WallTimeRequest;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.runtime.TickSchedule;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** The peer service of the partitions on this node. Calls that wait run on virtual threads. */
final class PartitionService extends PartitionsGrpc.PartitionsImplBase {
    /** How long a partition without a quorum may delay the response for the others. */
    private static final Duration CONFIRM_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration SEARCH_TIMEOUT = Duration.ofMillis(200);

    private final NodeRuntime runtime;
    private final Map<Integer, HostedPartition> partitions;
    private final Executor groupExecutor;
    private final ProposalBatcher batcher;
    private final ExportCaptures exports;
    private final RemoteLeaders remotes;
    private final OwnerHints hints = new OwnerHints();

    PartitionService(
            Map<Integer, HostedPartition> partitions,
            ExportCaptures exports,
            RemoteLeaders remotes,
            ProposalBatcher batcher,
            Executor groupExecutor,
            NodeRuntime runtime) {
        this.runtime = runtime;
        this.groupExecutor = groupExecutor;
        this.partitions = partitions;
        this.batcher = batcher;
        this.exports = exports;
        this.remotes = remotes;
    }

    @Override
    public StreamObserver<UpdateBatches> applyBatches(StreamObserver<BatchReplies> observer) {
        return new BatchReceiver(
                (ServerCallStreamObserver<BatchReplies>) observer,
                partitions,
                batcher,
                hints,
                groupExecutor,
                runtime.getMaxHeapBytes());
    }

    @Override
    public void getLeaderships(LeadershipsRequest request, StreamObserver<Leaderships> observer) {
        Leaderships.Builder response = Leaderships.newBuilder();
        partitions.forEach((partition, hosted) -> {
            long term = hosted.getLeaderTerm();
            if (term != HostedPartition.NOT_LEADER) {
                response.putTerms(partition, term);
            }
            hosted.getFollowedNodeId().ifPresent(nodeId -> response.putFollowedNodeIds(partition, nodeId));
        });
        observer.onNext(response.build());
        observer.onCompleted();
    }

    @Override
    public void getWallTime(WallTimeRequest request, StreamObserver<WallTime> observer) {
        observer.onNext(WallTime.newBuilder()
                .setTimeMs(runtime.getWallTime().toEpochMilli())
                .build());
        observer.onCompleted();
    }

    @Override
    public void getRowMemory(RowMemoryRequest request, StreamObserver<RowMemory> observer) {
        observer.onNext(RowMemory.newBuilder()
                .setRowBytes(partitions.values().stream()
                        .mapToLong(HostedPartition::getRowByteCount)
                        .sum())
                .setCandidateBytes(partitions.values().stream()
                        .mapToLong(HostedPartition::getCandidateByteCount)
                        .sum())
                .setHeapBytes(runtime.getMaxHeapBytes())
                .build());
        observer.onCompleted();
    }

    @Override
    public void confirmSequences(ConfirmRequest request, StreamObserver<ConfirmResponse> observer) {
        // The reads of all gateways then share the round of the heartbeats.
        batcher.runAtTick(TickSchedule::raftHeartbeat, () -> readSequences(request, observer));
    }

    private void readSequences(ConfirmRequest request, StreamObserver<ConfirmResponse> observer) {
        List<CompletableFuture<Map.Entry<Integer, Long>>> reads = request.getPartitionsList().stream()
                .map(partitions::get)
                .filter(Objects::nonNull)
                .map(hosted -> hosted.readLinearizable(state -> Map.entry(hosted.getPartition(), state.getSequence())))
                .toList();
        sendResponse(
                observer, Tasks.gatherResults(runtime, reads, CONFIRM_TIMEOUT).thenApply(results -> {
                    ConfirmResponse.Builder response = ConfirmResponse.newBuilder();
                    results.forEach(read -> response.putSequences(read.getKey(), read.getValue()));
                    results.stream()
                            .filter(read -> Sequences.isAboveBases(read.getValue()))
                            .forEach(read -> Optional.ofNullable(partitions.get(read.getKey()))
                                    .flatMap(hosted -> hosted.getRestarts().findOrigin())
                                    .ifPresent(gap -> response.putOriginSequences(read.getKey(), gap.getAfter())));
                    response.setRestoring(results.stream()
                            .map(read -> partitions.get(read.getKey()))
                            .anyMatch(hosted -> hosted != null && hosted.isLockedForRestore()));
                    return response.build();
                }));
    }

    @Override
    public void readTruck(ReadTruckRequest request, StreamObserver<ReadTruckResponse> observer) {
        respondBlocking(observer, () -> readLinearizable(request.getPartition(), state -> state.readTruck(request)));
    }

    @Override
    public void findOwners(FindOwnersRequest request, StreamObserver<FindOwnersResponse> observer) {
        respondBlocking(observer, () -> {
            List<CompletableFuture<List<Ownership>>> reads = partitions.values().stream()
                    .filter(hosted -> hosted.getLeaderTerm() != HostedPartition.NOT_LEADER)
                    .map(hosted -> hosted.readLocal(state -> state.findOwnedTrucks(request.getTruckIdsList())))
                    .toList();
            FindOwnersResponse.Builder response = FindOwnersResponse.newBuilder();
            Tasks.collectResults(runtime, reads, SEARCH_TIMEOUT).forEach(response::addAllTrucks);
            return response.build();
        });
    }

    @Override
    public void commitStep(StepRequest request, StreamObserver<StepResponse> observer) {
        respondBlocking(observer, () -> {
            if (request.getRelay()) {
                return remotes.sendStep(request.toBuilder().clearRelay().build());
            }
            HostedPartition hosted = getPartition(request.getPartition());
            Command command = request.getCommand();
            hosted.requireRestarted();
            if (!hosted.isServing() && !OwnershipRepair.isRepairStep(command)) {
                throw HostedPartition.createNotLeader(request.getPartition());
            }
            try {
                Formats.checkCommand(command);
            } catch (IllegalArgumentException exception) {
                throw toInvalidArgument(exception);
            }
            // Each new leader of a source repeats its last settlement with every target, and a slow step is retried.
            boolean isDone = hosted.readState(state -> state.getHandoffs().isApplied(command));
            long sequence = isDone ? hosted.getAppliedSequence() : hosted.commitCommand(command.toBuilder());
            for (ByteString row : command.getAdopt().getTrucks().getRowsList()) {
                hints.addArrival(Rows.getId(row.toByteArray()), request.getPartition());
            }
            return StepResponse.newBuilder().setSequence(sequence).build();
        });
    }

    @Override
    public void readClaims(ClaimsRequest request, StreamObserver<Claims> observer) {
        respondBlocking(observer, () -> getPartition(request.getPartition()).readClaims(request));
    }

    @Override
    public void readFeed(FeedRequest request, StreamObserver<FeedPage> observer) {
        respondBlocking(observer, () -> {
            HostedPartition hosted = getPartition(request.getPartition());
            if (!request.getProbe()) {
                hosted.getFeed().deleteForeignSegments(hosted.getAppliedSequence());
            }
            if (request.getRepair()) {
                return hosted.getFeed().readPage(request.getAfter(), Long.MAX_VALUE).toBuilder()
                        .setSkippedSequenceCount(hosted.getRestarts().getSkippedCount())
                        .setAppliedSequence(hosted.getAppliedSequence())
                        .build();
            }
            if (hosted.isServing() && hosted.isLockedForRestore()) {
                return FeedPage.newBuilder()
                        .setCoverage(FeedPage.Coverage.RESTORING)
                        .build();
            }
            long sequence = hosted.getAppliedSequence();
            if (sequence <= request.getAfter()) {
                // An empty page says that the reader has every change, which only a confirmed leader knows.
                sequence = readLinearizable(request.getPartition(), PartitionState::getSequence);
            }
            Optional<SequenceGap> gap = hosted.getRestarts().findGap(request.getAfter());
            if (gap.isPresent()) {
                return FeedPage.newBuilder()
                        .setCoverage(FeedPage.Coverage.SKIPPED)
                        .setThrough(gap.get().getBefore())
                        .build();
            }
            long recoverySequence = hosted.getRestarts().getRecoverySequence(request.getPartition());
            if (request.getAfter() < recoverySequence) {
                return FeedPage.newBuilder()
                        .setCoverage(FeedPage.Coverage.RECOVERED)
                        .setThrough(recoverySequence)
                        .build();
            }
            if (sequence > request.getAfter()) {
                FeedPage page = request.getProbe()
                        ? FeedPage.newBuilder().setThrough(sequence).build()
                        : hosted.getFeed()
                                .readPage(
                                        hosted.getRestarts().toSequence(request.getAfter()),
                                        sequence,
                                        request.getMaxByteCount());
                return page.toBuilder()
                        .setThrough(hosted.getRestarts().toCursor(page.getThrough()))
                        .build();
            }
            return FeedPage.newBuilder()
                    .setCoverage(
                            sequence == request.getAfter() ? FeedPage.Coverage.COVERED : FeedPage.Coverage.NOT_REACHED)
                    .setThrough(sequence)
                    .build();
        });
    }

    @Override
    public void captureExport(CaptureRequest request, StreamObserver<Capture> observer) {
        respondBlocking(observer, () -> {
            HostedPartition hosted = getPartition(request.getPartition());
            return request.getSummaryOnly()
                    ? hosted.captureSummary()
                    : exports.addCapture(request, hosted.captureRows());
        });
    }

    @Override
    public void readExport(ExportRowsRequest request, StreamObserver<ExportRows> observer) {
        respondBlocking(observer, () -> exports.getCapture(request).readRows(request));
    }

    @Override
    public void renewExport(RenewExportRequest request, StreamObserver<RenewExportResponse> observer) {
        exports.renewLease(request.getExportId());
        observer.onNext(RenewExportResponse.getDefaultInstance());
        observer.onCompleted();
    }

    @Override
    public void closeExport(CloseExportRequest request, StreamObserver<CloseExportResponse> observer) {
        exports.removeExport(request.getExportId());
        observer.onNext(CloseExportResponse.getDefaultInstance());
        observer.onCompleted();
    }

    private HostedPartition getPartition(int partition) {
        HostedPartition hosted = partitions.get(partition);
        if (hosted == null) {
            throw HostedPartition.createNotLeader(partition);
        }
        return hosted;
    }

    private <T> T readLinearizable(int partition, Function<PartitionState, T> reader) {
        HostedPartition hosted = getPartition(partition);
        return hosted.awaitReplica(hosted.readLinearizable(reader));
    }

    private static StatusRuntimeException toInvalidArgument(IllegalArgumentException exception) {
        return Status.INVALID_ARGUMENT.withDescription(exception.getMessage()).asRuntimeException();
    }

    private <T> void respondBlocking(StreamObserver<T> observer, Supplier<T> handler) {
        sendResponse(observer, Tasks.startBlocking(runtime, handler));
    }

    private static <T> void sendResponse(StreamObserver<T> observer, CompletableFuture<T> result) {
        Tasks.observeFuture(
                result,
                response -> {
                    observer.onNext(response);
                    observer.onCompleted();
                },
                status -> observer.onError(status.asRuntimeException()));
    }
}

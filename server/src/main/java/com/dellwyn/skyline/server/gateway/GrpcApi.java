package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.AddPartitionsResponse;
import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.BackupRequest;
import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.api.ChangePageRequest;
import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.DrainNodeRequest;
import com.dellwyn.skyline.api.DrainNodeResponse;
import com.dellwyn.skyline.api.ExplainRequest;
import com.dellwyn.skyline.api.ExplainResponse;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.FinalizeUpgradeRequest;
import com.dellwyn.skyline.api.FinalizeUpgradeResponse;
import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.PackedDetails;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.RestoreRequest;
import com.dellwyn.skyline.api.RestoreResponse;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.StatusRequest;
import com.dellwyn.skyline.api.StatusResponse;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.api.WatchFrame;
import com.dellwyn.skyline.server.cluster.ClusterAdmin;
import com.dellwyn.skyline.server.gateway.admission.PageReadQueue;
import com.dellwyn.skyline.server.gateway.admission.RequestAdmission;
import com.dellwyn.skyline.server.gateway.admission.RequestBudget;
import com.dellwyn.skyline.server.gateway.watch.PackedEncoder;
import com.dellwyn.skyline.server.gateway.watch.PlainEncoder;
import com.dellwyn.skyline.server.gateway.watch.QueryService;
import com.dellwyn.skyline.server.gateway.watch.SlicedExecutor;
import com.dellwyn.skyline.server.router.Fleet;
import com.google.protobuf.Message;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The gRPC form of the API. */
final class GrpcApi extends SkylineGrpc.SkylineImplBase {
    private final Fleet fleet;
    private final ApiMetrics metrics;
    private final QueryService queries;
    private final ClusterAdmin admin;
    private final Executor workers;
    private final RequestAdmission admission;
    private final ResponseBudget responseBudget;
    private final PageReadQueue pageReads;

    /** The end of an outage completes thousands of calls at once, which must not delay the loops' timers. */
    private final Map<EventLoop, Executor> responseExecutors = new ConcurrentHashMap<>();

    GrpcApi(
            Fleet fleet,
            ApiMetrics metrics,
            QueryService queries,
            ClusterAdmin admin,
            Executor workers,
            RequestAdmission admission,
            ResponseBudget responseBudget,
            PageReadQueue pageReads) {
        this.fleet = fleet;
        this.metrics = metrics;
        this.queries = queries;
        this.admin = admin;
        this.workers = workers;
        this.admission = admission;
        this.responseBudget = responseBudget;
        this.pageReads = pageReads;
    }

    @Override
    public void applyUpdates(UpdateRequest request, StreamObserver<UpdateResponse> responses) {
        sendResult(
                responses,
                () -> UpdateBatch.decodeProtobuf(request)
                        .applyTo(fleet, metrics, admission, ServiceRequestContext.current()));
    }

    @Override
    public void holdTruck(HoldRequest request, StreamObserver<HoldResponse> responses) {
        sendResult(
                responses,
                () -> HoldCalls.holdTruck(fleet, UnknownFields.requireNone(request), ServiceRequestContext.current()));
    }

    @Override
    public void releaseHold(ReleaseRequest request, StreamObserver<HoldResponse> responses) {
        sendResult(
                responses,
                () -> HoldCalls.releaseHold(
                        fleet, UnknownFields.requireNone(request), ServiceRequestContext.current()));
    }

    @Override
    public void getTruck(GetTruckRequest request, StreamObserver<GetTruckResponse> responses) {
        sendResult(
                responses,
                () -> fleet.getTruck(UnknownFields.requireNone(request).getTruckId()));
    }

    @Override
    public void querySkyline(SkylineRequest request, StreamObserver<SkylineResponse> responses) {
        sendResult(
                responses,
                () -> admission
                        .runOneShot(
                                ServiceRequestContext.current(),
                                UnknownFields.requireNone(request),
                                queries::querySkyline)
                        .thenApply(response -> EquipmentHint.addHint(response, request, admin)));
    }

    @Override
    public void explainTruck(ExplainRequest request, StreamObserver<ExplainResponse> responses) {
        sendResult(
                responses,
                () -> admission.runExplanation(
                        ServiceRequestContext.current(),
                        () -> queries.explainTruck(UnknownFields.requireNone(request))));
    }

    @Override
    public StreamObserver<WatchCommand> watch(StreamObserver<WatchFrame> responses) {
        return new GrpcWatchStream(queries, responses, PlainEncoder.createForGrpc());
    }

    @Override
    public StreamObserver<WatchCommand> watchPacked(StreamObserver<PackedFrames> responses) {
        boolean acceptsPackedDetails = ServiceRequestContext.current()
                .request()
                .headers()
                .contains(PackedDetails.HEADER_NAME, PackedDetails.HEADER_VALUE);
        return new GrpcWatchStream(queries, responses, new PackedEncoder(!acceptsPackedDetails));
    }

    @Override
    public void readChanges(ChangePageRequest request, StreamObserver<ChangePage> responses) {
        ChangePoll poll = new ChangePoll(ServiceRequestContext.current(), pageReads, queries);
        sendResult(responses, () -> fleet.readChanges(UnknownFields.requireNone(request), poll));
    }

    @Override
    public void getChanges(ChangesRequest request, StreamObserver<ChangesResponse> responses) {
        ServiceRequestContext context = ServiceRequestContext.current();
        sendResult(
                responses,
                () -> fleet.getChanges(
                        UnknownFields.requireNone(request),
                        (nodeId, read) -> pageReads.readFeedPage(context, nodeId, read)));
    }

    @Override
    public void exportFleet(ExportRequest request, StreamObserver<ExportPage> responses) {
        UnknownFields.requireNone(request);
        var _ = sendPages(responses, fleet::openExport);
    }

    @Override
    public void backupFleet(BackupRequest request, StreamObserver<BackupPage> responses) {
        UnknownFields.requireNone(request);
        var _ = sendPages(responses, fleet::openBackup)
                .whenComplete((_, failure) -> metrics.countBackup(failure == null));
    }

    @Override
    public void restoreFleet(RestoreRequest request, StreamObserver<RestoreResponse> responses) {
        sendResult(responses, () -> fleet.restoreFleet(UnknownFields.requireNone(request)));
    }

    private <P> CompletableFuture<Void> sendPages(
            StreamObserver<P> responses, Supplier<CompletableFuture<Fleet.Export<P>>> opener) {
        PageWriter<P> writer = new PageWriter<>((ServerCallStreamObserver<P>) responses);
        // Cancelling the request would discard the status together with the pages that a slow client has yet to read.
        AccessControl.setStreamEnd(ServiceRequestContext.current(), writer::fail);
        return ExportPump.copyPages(opener, pageReads, workers, writer::writePage)
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        responses.onCompleted();
                    } else {
                        responses.onError(Errors.convertToStatus(failure).asRuntimeException());
                    }
                });
    }

    @Override
    public void getStatus(StatusRequest request, StreamObserver<StatusResponse> responses) {
        UnknownFields.requireNone(request);
        sendResult(responses, () -> FleetStatus.getStatus(admin, fleet));
    }

    @Override
    public void drainNode(DrainNodeRequest request, StreamObserver<DrainNodeResponse> responses) {
        AuditLog.setTarget(ServiceRequestContext.current(), "node " + request.getNodeId());
        sendResult(
                responses,
                () -> admin.drainNode(UnknownFields.requireNone(request).getNodeId())
                        .thenApply(_ -> DrainNodeResponse.getDefaultInstance()));
    }

    @Override
    public void finalizeUpgrade(FinalizeUpgradeRequest request, StreamObserver<FinalizeUpgradeResponse> responses) {
        UnknownFields.requireNone(request);
        sendResult(responses, admin::finalizeUpgrade);
    }

    @Override
    public void addPartitions(AddPartitionsRequest request, StreamObserver<AddPartitionsResponse> responses) {
        AuditLog.setTarget(ServiceRequestContext.current(), request.getPartitionCount() + " partitions");
        sendResult(
                responses,
                () -> admin.addPartitions(UnknownFields.requireNone(request))
                        .thenApply(_ -> AddPartitionsResponse.getDefaultInstance()));
    }

    private <T extends Message> void sendResult(StreamObserver<T> responses, Supplier<CompletableFuture<T>> call) {
        // With a handler, the response to a cancelled call is dropped instead of throwing.
        ((ServerCallStreamObserver<T>) responses).setOnCancelHandler(() -> {});
        ServiceRequestContext context = ServiceRequestContext.current();
        Executor executor = responseExecutors.computeIfAbsent(
                context.eventLoop().withoutContext(),
                eventLoop -> new SlicedExecutor(eventLoop, queries::getMonotonicNs));
        var _ = RequestBudget.holdUntilDone(
                        context,
                        CompletableFuture.completedFuture(call)
                                .thenCompose(pendingCall -> AccessControl.runAuthorized(context, pendingCall)))
                .whenCompleteAsync(
                        (response, failure) -> {
                            if (failure == null) {
                                responseBudget.addResponse(context, response.getSerializedSize());
                                responses.onNext(response);
                                responses.onCompleted();
                            } else {
                                responses.onError(
                                        Errors.convertToStatus(failure).asRuntimeException());
                            }
                        },
                        executor);
    }

    /** Turns the readiness of a call into one future per page. */
    private static final class PageWriter<P> {
        private final ServerCallStreamObserver<P> responses;
        private volatile CompletableFuture<Boolean> readiness = new CompletableFuture<>();
        private volatile Status endStatus = Status.OK;

        PageWriter(ServerCallStreamObserver<P> responses) {
            this.responses = responses;
            responses.setOnReadyHandler(() -> readiness.complete(true));
            responses.setOnCancelHandler(() -> readiness.cancel(false));
        }

        CompletableFuture<?> writePage(P page) {
            CompletableFuture<Boolean> next = new CompletableFuture<>();
            readiness = next;
            Status status = endStatus;
            if (!status.isOk()) {
                next.completeExceptionally(status.asRuntimeException());
            } else if (responses.isCancelled()) {
                next.cancel(false);
            } else {
                responses.onNext(page);
            }
            return next;
        }

        /** Ends the call with {@code status} after the pages that are already written. */
        void fail(Status status) {
            endStatus = status;
            readiness.completeExceptionally(status.asRuntimeException());
        }
    }
}

package com.dellwyn.skyline.bench.simulation.cluster;

import com.dellwyn.skyline.api.AddPartitionsRequest;
import com.dellwyn.skyline.api.AddPartitionsResponse;
import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.DrainNodeRequest;
import com.dellwyn.skyline.api.DrainNodeResponse;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.PackedFrames;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.SkylineGrpc;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.WatchCommand;
import com.dellwyn.skyline.server.cluster.ClusterAdmin;
import com.dellwyn.skyline.server.control.view.ViewStore;
import com.dellwyn.skyline.server.gateway.GatewayOptions;
import com.dellwyn.skyline.server.gateway.watch.QueryService;
import com.dellwyn.skyline.server.gateway.watch.Reachability;
import com.dellwyn.skyline.server.memory.HeapLedger;
import com.dellwyn.skyline.server.node.NodeEnvironment;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.router.FleetClient;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.TaskGuard;
import com.dellwyn.skyline.server.security.Caller;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Serves the public gRPC API from the production update routing and query service. It replaces the HTTP server. */
final class SimulatedGateway extends SkylineGrpc.SkylineImplBase {
    private static final Duration HEALTH_INTERVAL = Duration.ofMillis(100);

    private final NodeRuntime runtime;
    private final ClusterAdmin admin;
    final FleetClient fleet;
    private final List<ScheduledExecutorService> eventLoops;
    final QueryService queries;
    private int streamCount;

    SimulatedGateway(int nodeId, NodeEnvironment environment, ViewStore views, ClusterAdmin admin) {
        this.admin = admin;
        runtime = environment.runtime();
        fleet = new FleetClient(environment.channels(), views, admin::getClusterLoad, environment.registry(), runtime);
        eventLoops = Stream.generate(() -> runtime.createUrgentScheduler("gateway"))
                .limit(runtime.getCoreCount() > 2 ? 2 : 1)
                .toList();
        GatewayOptions.Limits limits = GatewayOptions.Limits.DEFAULT;
        queries = new QueryService(
                nodeId,
                runtime,
                fleet,
                environment.channels(),
                views,
                eventLoops,
                environment.registry(),
                limits.maxQueriesPerStream(),
                limits.maxUnsentBytes(),
                new HeapLedger(Runtime.getRuntime().maxMemory()),
                ClusterLoad::getDefaultInstance);
        TaskGuard.repeatTask(eventLoops.getFirst(), HEALTH_INTERVAL, this::isReady);
    }

    boolean isReady() {
        return queries.checkReadiness().isOk();
    }

    Reachability checkReachability() {
        return queries.checkReachability();
    }

    void close() {
        queries.close();
        fleet.close();
    }

    @Override
    public void applyUpdates(UpdateRequest request, StreamObserver<UpdateResponse> responses) {
        sendResult(() -> fleet.applyUpdates(request), responses);
    }

    @Override
    public void holdTruck(HoldRequest request, StreamObserver<HoldResponse> responses) {
        sendResult(() -> fleet.holdTruck(request, Caller.ANONYMOUS), responses);
    }

    @Override
    public void releaseHold(ReleaseRequest request, StreamObserver<HoldResponse> responses) {
        sendResult(() -> fleet.releaseHold(request, Caller.ANONYMOUS), responses);
    }

    @Override
    public void getTruck(GetTruckRequest request, StreamObserver<GetTruckResponse> responses) {
        sendResult(() -> fleet.getTruck(request.getTruckId()), responses);
    }

    @Override
    public void querySkyline(SkylineRequest request, StreamObserver<SkylineResponse> responses) {
        sendResult(() -> queries.querySkyline(request), responses);
    }

    @Override
    public void getChanges(ChangesRequest request, StreamObserver<ChangesResponse> responses) {
        sendResult(() -> fleet.getChanges(request), responses);
    }

    @Override
    public void addPartitions(AddPartitionsRequest request, StreamObserver<AddPartitionsResponse> responses) {
        sendResult(
                () -> admin.addPartitions(request).thenApply(_ -> AddPartitionsResponse.getDefaultInstance()),
                responses);
    }

    @Override
    public void drainNode(DrainNodeRequest request, StreamObserver<DrainNodeResponse> responses) {
        sendResult(
                () -> admin.drainNode(request.getNodeId()).thenApply(_ -> DrainNodeResponse.getDefaultInstance()),
                responses);
    }

    /** Sends all pages as one. */
    @Override
    public void exportFleet(ExportRequest request, StreamObserver<ExportPage> responses) {
        sendResult(() -> CompletableFuture.supplyAsync(this::readAllPages, runtime::startVirtualThread), responses);
    }

    @Override
    public StreamObserver<WatchCommand> watchPacked(StreamObserver<PackedFrames> responses) {
        return new SimulatedWatchStream(
                runtime, queries, eventLoops.get(streamCount++ % eventLoops.size()), (ServerCallStreamObserver<
                                PackedFrames>)
                        responses);
    }

    private ExportPage readAllPages() {
        ExportPage.Builder merged = ExportPage.newBuilder();
        try (Fleet.Export<ExportPage> export = fleet.openExport().join()) {
            for (Optional<ExportPage> page = export.readPage().join();
                    page.isPresent();
                    page = export.readPage().join()) {
                merged.clearCut().mergeFrom(page.get());
            }
        }
        return merged.build();
    }

    private <T> void sendResult(Supplier<CompletableFuture<T>> call, StreamObserver<T> responses) {
        ((ServerCallStreamObserver<T>) responses).setOnCancelHandler(() -> {});
        var _ = CompletableFuture.completedFuture(call)
                .thenComposeAsync(Supplier::get, eventLoops.getFirst())
                .whenComplete((response, failure) -> {
                    if (failure == null) {
                        responses.onNext(response);
                        responses.onCompleted();
                    } else {
                        Status status = failure.getCause() instanceof TimeoutException
                                ? Status.DEADLINE_EXCEEDED
                                : Status.fromThrowable(failure);
                        responses.onError(
                                status.withDescription(failure.getMessage()).asRuntimeException());
                    }
                });
    }
}

package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.api.ChangePageRequest;
import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.Fix;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.RestoreRequest;
import com.dellwyn.skyline.api.RestoreResponse;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.engine.geometry.FacePoint;
import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.export.ExportPages;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.proto.ClusterLoad;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.dellwyn.skyline.server.runtime.Tasks;
import com.dellwyn.skyline.server.security.Caller;
import com.dellwyn.skyline.server.transport.PeerChannels;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;

/** The {@link Fleet} of one gateway, over the peer services of the nodes that host partitions. */
public final class FleetClient implements Fleet, AutoCloseable {
    private static final int MAX_PENDING_READ_COUNT = 10_000;

    /** Long polls have a limit of their own, so that they cannot lock out reads. */
    private static final int MAX_PENDING_POLL_COUNT = 1_000;

    private final NodeRuntime runtime;
    private final Peers peers;
    private final Supplier<ClusterView> views;
    private final Leaders leaders;
    private final OwnerCache owners = new OwnerCache();
    private final UpdateRouter router;
    private final TruckReader truckReader;
    private final FeedReader feedReader;
    private final SequenceConfirmer confirmer;
    private final Semaphore readPermits = new Semaphore(MAX_PENDING_READ_COUNT);
    private final Semaphore pollPermits = new Semaphore(MAX_PENDING_POLL_COUNT);

    public FleetClient(
            PeerChannels channels,
            Supplier<ClusterView> views,
            Supplier<ClusterLoad> loads,
            MeterRegistry registry,
            NodeRuntime runtime) {
        this.runtime = runtime;
        this.peers = new Peers(channels, runtime);
        this.views = views;
        this.leaders = new Leaders(peers, views);
        confirmer = new SequenceConfirmer(peers, views, leaders);
        router = new UpdateRouter(peers, views, loads, leaders, owners, confirmer, registry);
        truckReader = new TruckReader(peers, views, leaders, owners);
        feedReader = new FeedReader(peers, views, leaders);
    }

    /** Returns the heap usage of the cache of the trucks' owners. */
    public long countCacheBytes() {
        return owners.countBytes();
    }

    @Override
    public CompletableFuture<UpdateResponse> applyUpdates(UpdateRequest request) {
        return startWrite(() -> router.applyUpdates(request));
    }

    @Override
    public CompletableFuture<UpdateResponse> applyCarrierUpdates(UpdateRequest request, String carrierId) {
        return startWrite(
                () -> router.applyUpdates(request, index -> CarrierUpdates.validateUpdate(request, index, carrierId)));
    }

    @Override
    public CompletableFuture<HoldResponse> holdTruck(HoldRequest request, Caller caller) {
        return startWrite(() -> HoldRequests.holdTruck(router, request, caller));
    }

    @Override
    public CompletableFuture<HoldResponse> releaseHold(ReleaseRequest request, Caller caller) {
        return startWrite(() -> HoldRequests.releaseHold(router, request, caller));
    }

    @Override
    public Map<Integer, Status> findInvalidUpdates(UpdateRequest request) {
        return UpdateValidator.findInvalidUpdates(request);
    }

    @Override
    public int guessPartition(Update update) {
        int owner = owners.findOwner(TruckIds.computeHash(update.getTruckIdBytes()));
        if (owner >= 0 || update.getFixesCount() == 0) {
            return owner;
        }
        Fix fix = update.getFixes(0);
        return Math.abs(fix.getLat()) <= 90 && Math.abs(fix.getLon()) <= 180
                ? views.get().findRegion(FacePoint.fromE7((int) (1e7 * fix.getLat()), (int) (1e7 * fix.getLon())))
                : -1;
    }

    @Override
    public void checkBulkCapacity() {
        router.checkBulkCapacity();
    }

    @Override
    public CompletableFuture<GetTruckResponse> getTruck(String truckId) {
        return startRead(() -> truckReader.readTruck(truckId));
    }

    @Override
    public CompletableFuture<ChangesResponse> getChanges(ChangesRequest request, PageScheduler scheduler) {
        return startRead(() -> feedReader.findReplicaWithChanges(request))
                .thenCompose(nodeId -> nodeId.isPresent()
                        ? scheduler.scheduleRead(
                                nodeId.getAsInt(),
                                () -> startRead(() -> feedReader.readChanges(request, nodeId.getAsInt())))
                        : CompletableFuture.completedFuture(ChangesResponse.newBuilder()
                                .setThrough(request.getAfter())
                                .build()));
    }

    @Override
    public CompletableFuture<ChangePage> readChanges(ChangePageRequest request, Poll poll) {
        return startLimited(
                pollPermits,
                MAX_PENDING_POLL_COUNT + " pending requests for changes",
                () -> new FleetFeed(peers, leaders, confirmer, feedReader, views).pollChanges(request, poll));
    }

    @Override
    public CompletableFuture<Export<ExportPage>> openExport() {
        return openPages(pages -> (_, rows) -> pages.buildExportPage(rows));
    }

    @Override
    public CompletableFuture<Export<BackupPage>> openBackup() {
        return openPages(pages -> pages::buildBackupPage);
    }

    @Override
    public CompletableFuture<RestoreResponse> restoreFleet(RestoreRequest request) {
        return startRead(() -> new FleetRestore(peers, leaders, router, views.get(), request).executeStep());
    }

    @Override
    public boolean isRestoring() {
        return confirmer.isRestoring();
    }

    @Override
    public boolean isCutOff(long[] sequences) {
        return confirmer.isCutOff(sequences);
    }

    @Override
    public CompletableFuture<long[]> confirmSequences() {
        return confirmer.confirmSequences();
    }

    @Override
    public long getOriginSequence(int partition) {
        return confirmer.getOriginSequence(partition);
    }

    @Override
    public Optional<Confirmation> findLatestConfirmation() {
        return confirmer.findLatestConfirmation();
    }

    @Override
    public void close() {
        router.close();
    }

    private <P> CompletableFuture<Export<P>> openPages(Function<ExportPages, FleetExport.PageBuilder<P>> builder) {
        return startRead(() -> {
            FleetCut cut = FleetCut.captureCut(peers, leaders, views.get().getPartitionCount())
                    .requireNoRestore();
            return new FleetExport<>(cut, builder.apply(new ExportPages(cut.getCut())), runtime);
        });
    }

    private static <T> CompletableFuture<T> startWrite(Supplier<CompletableFuture<T>> write) {
        try {
            return write.get();
        } catch (StatusRuntimeException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    private <T> CompletableFuture<T> startRead(Supplier<T> read) {
        return startLimited(readPermits, MAX_PENDING_READ_COUNT + " pending reads", read);
    }

    private <T> CompletableFuture<T> startLimited(Semaphore permits, String limit, Supplier<T> read) {
        if (!permits.tryAcquire()) {
            return CompletableFuture.failedFuture(Status.RESOURCE_EXHAUSTED
                    .withDescription("the gateway has " + limit + ", which is the limit")
                    .asRuntimeException());
        }
        return Tasks.startBlocking(runtime, () -> {
            try {
                return read.get();
            } finally {
                permits.release();
            }
        });
    }
}

package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.BackupPage;
import com.dellwyn.skyline.api.Change;
import com.dellwyn.skyline.api.ChangePage;
import com.dellwyn.skyline.api.ChangePageRequest;
import com.dellwyn.skyline.api.ChangesRequest;
import com.dellwyn.skyline.api.ChangesResponse;
import com.dellwyn.skyline.api.ExportPage;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.RestoreRequest;
import com.dellwyn.skyline.api.RestoreResponse;
import com.dellwyn.skyline.api.Truck;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.router.UpdateValidator;
import com.dellwyn.skyline.server.security.Caller;
import io.grpc.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/** Two partitions. The sequence of partition 0 indexes a history of answers, and partition 1 stays at 7. */
class FakeFleet implements Fleet {
    static final long IDLE_SEQUENCE = 7;
    static final int LEADER_NODE_ID = 8;

    final List<Update> appliedUpdates = new CopyOnWriteArrayList<>();
    final AtomicInteger openExportCount = new AtomicInteger();
    volatile CompletableFuture<Boolean> updateCompletion = CompletableFuture.completedFuture(true);
    final AtomicInteger feedReadCount = new AtomicInteger();
    volatile CompletableFuture<Boolean> feedReadCompletion = CompletableFuture.completedFuture(true);
    volatile boolean isOverloaded;
    volatile boolean isPartitionOneReachable = true;
    volatile int exportPageCount = 3;
    volatile int failingExportPageIndex = -1;
    volatile LongSupplier truckVersions = () -> 1;

    private final Map<Long, Map<String, Double>> history = new ConcurrentHashMap<>(Map.of(0L, Map.of()));
    private volatile long sequence;

    /** Commits one change of the answer, in which probability 0 is a removal. Returns its sequence. */
    synchronized long commitChanges(Map<String, Double> changes) {
        Map<String, Double> members = new HashMap<>(history.get(sequence));
        members.putAll(changes);
        members.values().removeIf(probability -> probability == 0);
        long next = sequence + 1;
        history.put(next, members);
        sequence = next;
        return next;
    }

    long getSequence() {
        return sequence;
    }

    /** Every answer also has one member that names its pickup. */
    Map<String, Double> computeAnswer(long atSequence, int latE7) {
        Map<String, Double> answer = new HashMap<>(history.get(atSequence));
        answer.put("lat:" + latE7, 1.0);
        return answer;
    }

    @Override
    public CompletableFuture<long[]> confirmSequences() {
        return CompletableFuture.completedFuture(new long[] {sequence, isPartitionOneReachable ? IDLE_SEQUENCE : -1});
    }

    @Override
    public CompletableFuture<UpdateResponse> applyUpdates(UpdateRequest request) {
        appliedUpdates.addAll(request.getUpdatesList());
        UpdateResponse.Builder response = UpdateResponse.newBuilder();
        request.getUpdatesList()
                .forEach(update -> response.addResults(UpdateResult.newBuilder()
                        .setTruckId(update.getTruckId())
                        .setPartition(0)
                        .setSequence(sequence)
                        .setApplied(false)));
        return updateCompletion.thenApply(_ -> response.build());
    }

    @Override
    public Map<Integer, Status> findInvalidUpdates(UpdateRequest request) {
        return UpdateValidator.findInvalidUpdates(request);
    }

    @Override
    public void checkBulkCapacity() {
        if (isOverloaded) {
            throw Status.RESOURCE_EXHAUSTED.withDescription("overloaded").asRuntimeException();
        }
    }

    @Override
    public CompletableFuture<UpdateResponse> applyCarrierUpdates(UpdateRequest request, String carrierId) {
        return applyUpdates(request);
    }

    @Override
    public CompletableFuture<HoldResponse> holdTruck(HoldRequest request, Caller caller) {
        return CompletableFuture.completedFuture(
                HoldResponse.newBuilder().setTruckId(request.getTruckId()).build());
    }

    @Override
    public CompletableFuture<HoldResponse> releaseHold(ReleaseRequest request, Caller caller) {
        return CompletableFuture.completedFuture(
                HoldResponse.newBuilder().setTruckId(request.getTruckId()).build());
    }

    @Override
    public CompletableFuture<GetTruckResponse> getTruck(String truckId) {
        if (truckId.equals("absent")) {
            return CompletableFuture.failedFuture(
                    Status.NOT_FOUND.withDescription("no such truck").asRuntimeException());
        }
        long version = truckVersions.getAsLong();
        return CompletableFuture.completedFuture(GetTruckResponse.newBuilder()
                .setTruck(Truck.newBuilder().setTruckId(truckId).setRating((double) version))
                .setSequence(sequence)
                .setVersion(version)
                .build());
    }

    @Override
    public CompletableFuture<ChangesResponse> getChanges(ChangesRequest request, PageScheduler scheduler) {
        return scheduler.scheduleRead(LEADER_NODE_ID, () -> readChanges(request));
    }

    private CompletableFuture<ChangesResponse> readChanges(ChangesRequest request) {
        feedReadCount.incrementAndGet();
        return feedReadCompletion.thenApply(_ -> ChangesResponse.newBuilder()
                .addChanges(Change.newBuilder()
                        .setSequence(request.getAfter() + 1)
                        .setTruckId("p" + request.getPartition()))
                .setThrough(request.getAfter() + 1)
                .build());
    }

    @Override
    public CompletableFuture<ChangePage> readChanges(ChangePageRequest request, Poll poll) {
        return poll.scheduleRead(() -> CompletableFuture.completedFuture(
                ChangePage.newBuilder().addAllThrough(request.getAfterList()).build()));
    }

    @Override
    public CompletableFuture<Export<BackupPage>> openBackup() {
        return openPages(_ -> BackupPage.getDefaultInstance());
    }

    @Override
    public CompletableFuture<RestoreResponse> restoreFleet(RestoreRequest request) {
        return CompletableFuture.completedFuture(RestoreResponse.getDefaultInstance());
    }

    @Override
    public CompletableFuture<Export<ExportPage>> openExport() {
        return openPages(index -> ExportPage.newBuilder()
                .addAllCut(List.of(sequence, IDLE_SEQUENCE))
                .addTrucks(Update.newBuilder().setTruckId("T" + index))
                .setTotalTruckCount(exportPageCount)
                .build());
    }

    private <P> CompletableFuture<Export<P>> openPages(IntFunction<P> createPage) {
        openExportCount.incrementAndGet();
        return CompletableFuture.completedFuture(new Export<>() {
            private int pageIndex;

            @Override
            public CompletableFuture<Optional<P>> readPage() {
                int index = pageIndex++;
                if (index == failingExportPageIndex) {
                    return CompletableFuture.failedFuture(Status.UNAVAILABLE.asRuntimeException());
                }
                P page = createPage.apply(index);
                return CompletableFuture.completedFuture(Optional.of(page).filter(_ -> index < exportPageCount));
            }

            @Override
            public void close() {
                openExportCount.decrementAndGet();
            }
        });
    }
}

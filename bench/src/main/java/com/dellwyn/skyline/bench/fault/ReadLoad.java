package com.dellwyn.skyline.bench.fault;

import com.dellwyn.skyline.api.ExportRequest;
import com.dellwyn.skyline.api.GetTruckRequest;
import com.dellwyn.skyline.api.GetTruckResponse;
import com.dellwyn.skyline.api.SkylineGrpc.SkylineBlockingStub;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.api.Subscribe;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.bench.history.History;
import com.dellwyn.skyline.bench.history.History.Export;
import com.dellwyn.skyline.bench.history.History.Frame;
import com.dellwyn.skyline.bench.history.History.QueryTrace;
import com.dellwyn.skyline.bench.history.History.Read;
import com.dellwyn.skyline.bench.history.History.Sample;
import com.dellwyn.skyline.bench.history.PackedRecords;
import com.dellwyn.skyline.bench.history.Promise;
import com.dellwyn.skyline.bench.history.Violations;
import com.dellwyn.skyline.bench.measure.Cuts;
import com.dellwyn.skyline.bench.transport.Requests;
import com.dellwyn.skyline.bench.workload.QueryGenerator;
import com.dellwyn.skyline.bench.workload.RandomWindows;
import com.dellwyn.skyline.bench.workload.Workload;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Records reads of trucks, one-shot queries and exports through every gateway, also one that is cut off. */
final class ReadLoad {
    private static final double READS_PER_SECOND = 50;
    private static final double ONE_SHOTS_PER_SECOND = 8;
    private static final int ONE_SHOT_SAMPLE_INTERVAL = 7;
    private static final double EXPORTED_TRUCKS_PER_SECOND = 3_000;
    private static final double MAX_EXPORTS_PER_SECOND = 0.2;
    private static final int FINAL_READ_COUNT = 2_000;
    private static final Duration FINAL_TIMEOUT = Duration.ofSeconds(60);

    /** The errors that a fault may cause. */
    static final Set<Status.Code> TRANSIENT_CODES =
            Set.of(Status.Code.UNAVAILABLE, Status.Code.DEADLINE_EXCEEDED, Status.Code.RESOURCE_EXHAUSTED);

    private final History history;
    private final Violations violations;
    private final Gateways gateways;
    private final AtomicInteger callCount = new AtomicInteger();

    ReadLoad(History history, Violations violations, Gateways gateways) {
        this.history = history;
        this.violations = violations;
        this.gateways = gateways;
    }

    void startStreams(LoadTasks tasks, WriteLoad writes, Workload workload) {
        SplittableRandom readRandom = workload.createRandom(102);
        tasks.repeatTask(READS_PER_SECOND, () -> {
            String crossingId = WriteLoad.getCrossingTruckId(readRandom.nextInt(WriteLoad.CROSSING_TRUCK_COUNT));
            String truckId = writes.drawRecentResult(readRandom)
                    .filter(_ -> readRandom.nextBoolean())
                    .map(UpdateResult::getTruckId)
                    .orElse(crossingId);
            tasks.startCall(() -> readTruck(truckId));
        });
        SplittableRandom queryRandom = workload.createRandom(103);
        RandomWindows windows = new RandomWindows(workload.createRandom(131), 0.5);
        QueryGenerator generator = new QueryGenerator(workload);
        tasks.repeatTask(ONE_SHOTS_PER_SECOND, () -> {
            Subscribe.Builder query = generator.createQuery().toBuilder();
            writes.drawRecentResult(queryRandom)
                    .filter(_ -> queryRandom.nextInt(3) == 0)
                    .ifPresent(result -> {
                        query.addAllMinCut(Collections.nCopies(history.getPartitionCount(), 0L));
                        query.setMinCut(result.getPartition(), result.getSequence());
                    });
            boolean isSampled =
                    queryRandom.nextInt(ONE_SHOT_SAMPLE_INTERVAL * RecordedLoad.computeSamplingDivisor(workload)) == 0;
            tasks.startCall(() -> runQuery(query.build(), isSampled));
            Subscribe window = windows.drawOpening(query.build());
            if (isSampled && window.hasLimit()) {
                tasks.startCall(() -> runQuery(window, true));
            }
        });
        tasks.repeatTask(
                Math.min(MAX_EXPORTS_PER_SECOND, EXPORTED_TRUCKS_PER_SECOND / history.writes.size()),
                () -> tasks.startCall(this::exportFleet));
    }

    /** Reads the most recently written trucks, and exports all. */
    void readFinalState() {
        List<String> truckIds = List.copyOf(history.writes).reversed().stream()
                .map(write -> write.parseUpdate().getTruckId())
                .distinct()
                .limit(FINAL_READ_COUNT)
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Lists.partition(truckIds, 50)
                    .forEach(chunk -> executor.execute(() -> retryCall(
                            "the reads of " + chunk, () -> chunk.stream().allMatch(this::readTruck))));
        }
        retryCall("the export", this::exportFleet);
    }

    private void retryCall(String name, BooleanSupplier call) {
        if (!Waits.waitUntil(call, FINAL_TIMEOUT)) {
            violations.addViolation(Promise.RECOVERY, history.getTimeNs(), name + " failed after the last fault");
        }
    }

    boolean readTruck(String truckId) {
        long sentNs = history.getTimeNs();
        GetTruckResponse response = null;
        try {
            response = createStub()
                    .getTruck(GetTruckRequest.newBuilder().setTruckId(truckId).build());
        } catch (StatusRuntimeException e) {
            if (e.getStatus().getCode() != Status.Code.NOT_FOUND) {
                checkFailure("a read of truck " + truckId, e);
                return false;
            }
        }
        history.reads.add(new Read(truckId, sentNs, history.getTimeNs(), response));
        return true;
    }

    private void runQuery(Subscribe query, boolean isSampled) {
        String name = "one-shot query " + query.getQueryId();
        long sentNs = history.getTimeNs();
        try {
            SkylineResponse response = createStub().querySkyline(Requests.toRequest(query));
            var frame =
                    new Frame(sentNs, history.getTimeNs(), 1, Cuts.toArray(response.getCutList()), response.getStale());
            history.queries.add(
                    new QueryTrace(name, false, Cuts.toArray(query.getMinCutList()), List.of(frame), List.of()));
            if (isSampled) {
                history.samples.add(new Sample(
                        name,
                        frame.receivedNs(),
                        query,
                        frame.cut(),
                        response.getTrucksList(),
                        response.getTotalCount()));
            }
        } catch (StatusRuntimeException e) {
            checkFailure(name, e);
        }
    }

    private boolean exportFleet() {
        List<long[]> cuts = new ArrayList<>();
        List<ByteString> packedTrucks = new ArrayList<>();
        try {
            createStub()
                    .withDeadlineAfter(FINAL_TIMEOUT)
                    .exportFleet(ExportRequest.getDefaultInstance())
                    .forEachRemaining(page -> {
                        cuts.add(Cuts.toArray(page.getCutList()));
                        page.getTrucksList().forEach(truck -> packedTrucks.add(PackedRecords.packUpdate(truck)));
                    });
        } catch (StatusRuntimeException e) {
            checkFailure("an export", e);
            return false;
        }
        history.exports.add(new Export(history.getTimeNs(), cuts.getFirst(), packedTrucks));
        return true;
    }

    private SkylineBlockingStub createStub() {
        return gateways.createStub(callCount.incrementAndGet());
    }

    private void checkFailure(String name, StatusRuntimeException failure) {
        // A connection that a kill cuts short fails with a transport error, which has a local cause.
        if (!TRANSIENT_CODES.contains(failure.getStatus().getCode()) && failure.getCause() == null) {
            violations.addViolation(
                    Promise.API_RULES, history.getTimeNs(), name + " failed with " + failure.getMessage());
        }
    }
}

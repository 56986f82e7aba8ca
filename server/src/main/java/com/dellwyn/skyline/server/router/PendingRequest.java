package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.partition.backup.RestoreGate;
import com.dellwyn.skyline.server.partition.state.ClockRules;
import com.dellwyn.skyline.server.partition.state.Field;
import com.dellwyn.skyline.server.proto.partition.Absence;
import com.dellwyn.skyline.server.proto.partition.BatchReply;
import com.dellwyn.skyline.server.proto.partition.BatchResult;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.dellwyn.skyline.server.runtime.NodeRuntime;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The results of one client request so far. After construction, only the router's thread uses it. */
final class PendingRequest {
    static final Duration BASE_TIMEOUT = Duration.ofSeconds(5);

    static final Status NO_MEMORY = Status.RESOURCE_EXHAUSTED.withDescription(
            "this update or an earlier one of its truck adds a truck, fixes or a longer equipment name, or has a new"
                    + " writer_id, but a node has no memory for that; raise heap_mb of the node that status names, add nodes, or free"
                    + " removed and incomplete trucks with policy.tombstone_retention_seconds");

    private static final Status FORGOTTEN =
            Status.UNKNOWN.withDescription("update_number is too old to tell whether an earlier attempt was applied");
    private static final Status SEND_TIME_REFUSED = Status.UNKNOWN.withDescription(
            "first_sent_at_ms of this update or an earlier one of its truck is too far from the cluster's clock to tell"
                    + " whether an earlier attempt was applied");

    /** Callers encode a larger response off the router's thread. */
    private static final int MAX_INLINE_RESULT_COUNT = 256;

    final CompletableFuture<UpdateResponse> response = new CompletableFuture<>();
    final List<PendingTruck> trucks = new ArrayList<>();
    final long startNanos;
    final long startWallTimeMs;

    /** The router extends it on slow links. */
    Duration timeout = BASE_TIMEOUT;

    private final NodeRuntime runtime;
    private final String[] truckIds;
    private final UpdateResult[] results;
    private int unfinishedCount;

    /** Validates {@code request}, and groups its valid updates by truck. */
    PendingRequest(UpdateRequest request, NodeRuntime runtime) {
        this(request, index -> UpdateValidator.validateUpdate(request, index), runtime);
    }

    /** {@code validator} returns the stored form of the update at an index. */
    PendingRequest(UpdateRequest request, IntFunction<FieldUpdate> validator, NodeRuntime runtime) {
        this.runtime = runtime;
        startNanos = runtime.getMonotonicNs();
        startWallTimeMs = runtime.getWallTime().toEpochMilli();
        unfinishedCount = request.getUpdatesCount();
        truckIds = new String[unfinishedCount];
        results = new UpdateResult[unfinishedCount];
        Map<String, PendingTruck> trucksById = HashMap.newHashMap(unfinishedCount);
        for (int index = 0; index < truckIds.length; index++) {
            Update update = request.getUpdates(index);
            truckIds[index] = update.getTruckId();
            try {
                ByteString id = UpdateValidator.validateId(update.getTruckId());
                FieldUpdate stored = validator.apply(index);
                PendingTruck truck = trucksById.get(update.getTruckId());
                if (truck == null) {
                    truck = new PendingTruck(this, id);
                    trucksById.put(update.getTruckId(), truck);
                    trucks.add(truck);
                }
                truck.addUpdate(index, stored);
            } catch (StatusRuntimeException exception) {
                setError(index, exception.getStatus());
            }
        }
    }

    boolean isFinished() {
        return unfinishedCount == 0;
    }

    void failRemaining(Status status) {
        trucks.forEach(truck -> truck.failRemaining(status));
    }

    void failAfterTimeout() {
        failRemaining(Status.UNAVAILABLE.withDescription(
                "the update was not acknowledged within " + timeout.toMillis() + " ms, and its outcome is unknown"));
    }

    void setOutcome(int index, FieldUpdate update, BatchReply reply, int outcomeIndex) {
        BatchResult batch = reply.getResult();
        switch (batch.getOutcomes(outcomeIndex)) {
            case TIME_AHEAD -> setError(index, describeTimeAhead(update, reply));
            case CLOCK_UNCONFIRMED -> setError(index, describeUnconfirmedClock(reply));
            case HOLD_REFUSED ->
                setError(
                        index,
                        HoldRequests.describeRefusal(
                                batch.getHoldRefusalsOrThrow(outcomeIndex), truckIds[index], update.getHold()));
            case OTHER_CARRIER -> setError(index, CarrierUpdates.describeRefusal(update));
            case BACKUP_TOO_OLD -> setError(index, RestoreGate.ROW_TOO_OLD);
            case NOT_NEWEST ->
                setError(
                        index,
                        Status.INVALID_ARGUMENT.withDescription(
                                "must_be_newest is true, but the update would change a truck that has a value from %d or later"
                                        .formatted(update.getTimeMs())));
            case NO_MEMORY -> setError(index, NO_MEMORY);
            case FORGOTTEN -> setError(index, FORGOTTEN);
            case SEND_TIME_REFUSED ->
                setResult(
                        index,
                        UpdateResult.newBuilder()
                                .setError(Statuses.toError(SEND_TIME_REFUSED))
                                .setClusterTimeMs(batch.getAcceptedSendTimeMs()));
            default -> setResult(index, createAcknowledgement(reply.getPartition(), batch, outcomeIndex));
        }
    }

    private static Status describeTimeAhead(FieldUpdate update, BatchReply reply) {
        long newestMs = ClockRules.getNewestTimeMs(update);
        return Statuses.createInvalidArgument("%s is %d, but must be in [0, %d], at most 5 minutes ahead of the server"
                        .formatted(
                                newestMs == update.getTimeMs() ? "observed_at_ms" : "a time of field_times_ms",
                                newestMs,
                                reply.getClockTimeMs() + ClockRules.MAX_CLOCK_LEAD_MS))
                .getStatus();
    }

    private static Status describeUnconfirmedClock(BatchReply reply) {
        // The reply to a resent batch can come from a later entry, whose clock is confirmed.
        String cause = reply.getClockProblem().isEmpty() ? "" : ": " + reply.getClockProblem();
        return Status.UNAVAILABLE.withDescription(
                "partition %d cannot assign or check the observed_at_ms of this update or an earlier one of its truck, because no majority of its clocks agrees%s"
                        .formatted(reply.getPartition(), cause));
    }

    private static UpdateResult.Builder createAcknowledgement(int partition, BatchResult batch, int outcomeIndex) {
        UpdateResult.Builder result = UpdateResult.newBuilder()
                .setPartition(partition)
                .setSequence(batch.getSequence())
                .setApplied(batch.getOutcomes(outcomeIndex) == Outcome.APPLIED);
        if (Collections.binarySearch(batch.getPartlySupersededIndicesList(), outcomeIndex) >= 0) {
            result.setPartlySuperseded(true);
        }
        if (Collections.binarySearch(batch.getExpiredIndicesList(), outcomeIndex) >= 0) {
            result.setExpired(true);
        }
        Absence absence = batch.getAbsencesCount() == 0 ? null : batch.getAbsencesOrDefault(outcomeIndex, null);
        if (absence != null) {
            result.addAllMissingFields(Field.listNames(absence.getMissingFieldMask()));
            if (absence.getRemoved()) {
                result.setRemoved(true);
            }
        }
        return result;
    }

    void setError(int index, Status status) {
        setResult(index, UpdateResult.newBuilder().setError(Statuses.toError(status)));
    }

    private void setResult(int index, UpdateResult.Builder result) {
        results[index] = result.setTruckId(truckIds[index]).build();
        if (--unfinishedCount > 0) {
            return;
        }
        Runnable completion = () -> response.complete(UpdateResponse.newBuilder()
                .addAllResults(Arrays.asList(results))
                .build());
        if (results.length <= MAX_INLINE_RESULT_COUNT) {
            completion.run();
        } else {
            runtime.startVirtualThread(completion);
        }
    }
}

package com.dellwyn.skyline.server.partition.routing;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.dellwyn.skyline.server.proto.partition.Outcome;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The updates of one truck in one request. At most one operation for them is in progress, and it holds the earliest
 * unfinished updates, so they apply in request order whatever redirects and retries occur.
 */
final class PendingTruck {
    private static final int MAX_UPDATES_PER_OPERATION = 128;

    final ByteString id;
    final long hash;

    /** Whether the next operation is a lookup in the directory. */
    boolean isLookup;

    /** Whether the other partitions were already searched for the truck. */
    boolean wasSearched;

    @Nullable
    Grant grant;

    int handoffRetryCount;

    private final PendingRequest request;
    private final List<FieldUpdate> updates = new ArrayList<>(1);
    private final IntArrayList requestIndices = new IntArrayList(1);
    private int finishedCount;

    PendingTruck(PendingRequest request, ByteString id) {
        this.request = request;
        this.id = id;
        this.hash = TruckIds.computeHash(id);
    }

    void addUpdate(int requestIndex, FieldUpdate update) {
        updates.add(update);
        requestIndices.add(requestIndex);
    }

    boolean isFinished() {
        return finishedCount == updates.size();
    }

    FieldUpdate getNextUpdate() {
        return updates.get(finishedCount);
    }

    Operation createOperation(ClusterView view) {
        Operation.Builder operation = Operation.newBuilder().setTruckId(id);
        if (isLookup) {
            selectFirstOwner(view).ifPresent(operation::setFirstOwner);
            return operation.build();
        }
        if (grant != null) {
            operation.setGrant(grant);
        }
        int end = Math.min(updates.size(), finishedCount + MAX_UPDATES_PER_OPERATION);
        for (int index = finishedCount; index < end; index++) {
            operation.addUpdates(updates.get(index));
        }
        return operation.build();
    }

    /** Finishes the next update with APPLIED, SUPERSEDED or NOT_FOUND, unless the request has timed out. */
    void finishNext(Outcome outcome, int partition, long sequence) {
        if (isFinished()) {
            return;
        }
        FieldUpdate update = getNextUpdate();
        int requestIndex = requestIndices.getInt(finishedCount++);
        if (outcome == Outcome.NOT_FOUND) {
            request.setError(requestIndex, describeNotFound(update));
        } else {
            request.setAcknowledged(requestIndex, partition, sequence, outcome == Outcome.APPLIED);
        }
    }

    void failRemaining(Status status) {
        while (!isFinished()) {
            request.setError(requestIndices.getInt(finishedCount++), status);
        }
    }

    /** Returns the owner for a truck that the directory lacks, or empty if the updates would store nothing. */
    private OptionalInt selectFirstOwner(ClusterView view) {
        boolean hasRemoval = false;
        for (FieldUpdate update : updates.subList(finishedCount, updates.size())) {
            if (UpdateRules.isComplete(update)) {
                return OptionalInt.of(view.findRegion(UpdateValidator.getPosition(update)));
            }
            hasRemoval |= update.getRemove();
        }
        return hasRemoval ? OptionalInt.of(TruckIds.findDirectory(id, view.getPartitionCount())) : OptionalInt.empty();
    }

    private Status describeNotFound(FieldUpdate update) {
        String missingFields = Stream.of(
                        update.hasPrice() ? "" : "price_per_mile",
                        update.hasRating() ? "" : "rating",
                        update.hasHours() ? "" : "hours_left",
                        update.getFixes().isEmpty() ? "fixes (1 to 32)" : "")
                .filter(field -> !field.isEmpty())
                .collect(Collectors.joining(", "));
        return Status.NOT_FOUND.withDescription("truck_id \"%s\" does not exist, and the update lacks %s to create it"
                .formatted(id.toStringUtf8(), missingFields));
    }
}

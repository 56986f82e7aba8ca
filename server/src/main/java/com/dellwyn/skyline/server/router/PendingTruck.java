package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.server.cluster.ClusterView;
import com.dellwyn.skyline.server.partition.state.TruckIds;
import com.dellwyn.skyline.server.partition.state.UpdateRules;
import com.dellwyn.skyline.server.proto.partition.BatchReply;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.Grant;
import com.dellwyn.skyline.server.proto.partition.HoldRefusal;
import com.dellwyn.skyline.server.proto.partition.Operation;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The updates of one truck in one request. At most one operation for them is in progress, and it holds the earliest
 * unfinished updates, so they apply in request order whatever redirects and retries occur.
 */
final class PendingTruck {
    private static final int MAX_UPDATES_PER_OPERATION = 128;

    final ByteString id;
    final long hash;

    /** What the {@link OwnerCache} returned at the truck's arrival. */
    int cachedOwner;

    /** The partition to which the truck was last routed. */
    int partition;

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

    /** Returns the error for a truck that no directory knows, unless the next update may register it. */
    Optional<Status> findAbsenceError() {
        FieldUpdate update = isFinished() ? FieldUpdate.getDefaultInstance() : getNextUpdate();
        if (update.hasHold() && !update.getHold().getRelease()) {
            return Optional.of(
                    HoldRequests.describeRefusal(HoldRefusal.TRUCK_ABSENT, id.toStringUtf8(), update.getHold()));
        }
        return update.hasRequiredCarrierId() ? Optional.of(CarrierUpdates.describeRefusal(update)) : Optional.empty();
    }

    Operation createOperation(ClusterView view, boolean mayRegister) {
        Operation.Builder operation = Operation.newBuilder().setTruckId(id);
        if (isLookup) {
            return (mayRegister && findAbsenceError().isEmpty()
                            ? operation.setFirstOwner(selectFirstOwner(view))
                            : operation)
                    .build();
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

    /** Gives the next update the outcome at {@code outcomeIndex}, unless the request has timed out. */
    void finishNext(BatchReply reply, int outcomeIndex) {
        if (!isFinished()) {
            FieldUpdate update = getNextUpdate();
            request.setOutcome(requestIndices.getInt(finishedCount++), update, reply, outcomeIndex);
        }
    }

    void failRemaining(Status status) {
        while (!isFinished()) {
            request.setError(requestIndices.getInt(finishedCount++), status);
        }
    }

    /** Returns the owner for a truck that the directory lacks: the region of its position, or else the directory. */
    private int selectFirstOwner(ClusterView view) {
        for (FieldUpdate update : updates.subList(finishedCount, updates.size())) {
            if (UpdateRules.getFixCount(update) > 0) {
                return view.findRegion(UpdateValidator.getPosition(update));
            }
        }
        return TruckIds.findDirectory(id, view.getDirectoryCount());
    }
}

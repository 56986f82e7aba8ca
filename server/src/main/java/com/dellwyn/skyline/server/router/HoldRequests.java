package com.dellwyn.skyline.server.router;

import com.dellwyn.skyline.api.HoldRequest;
import com.dellwyn.skyline.api.HoldResponse;
import com.dellwyn.skyline.api.ReleaseRequest;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.model.Quantity;
import com.dellwyn.skyline.server.partition.state.RowExtensions;
import com.dellwyn.skyline.server.proto.partition.FieldUpdate;
import com.dellwyn.skyline.server.proto.partition.HoldCommand;
import com.dellwyn.skyline.server.proto.partition.HoldRefusal;
import com.dellwyn.skyline.server.security.Caller;
import com.dellwyn.skyline.server.security.Scope;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;

/** Sends holds and releases the way of updates, so that they reach the truck's log through handoffs and failovers. */
public final class HoldRequests {
    private static final double MIN_TTL_SECONDS = 0.001;
    private static final double MAX_TTL_SECONDS = 100_000_000;

    private HoldRequests() {}

    /** Throws if {@code request} is invalid. */
    public static CompletableFuture<HoldResponse> holdTruck(UpdateRouter router, HoldRequest request, Caller caller) {
        HoldCommand.Builder command = createCommand(request.getHoldId(), caller);
        if (request.hasTtlSeconds()) {
            double seconds =
                    Quantity.requireInRange("ttl_seconds", request.getTtlSeconds(), MIN_TTL_SECONDS, MAX_TTL_SECONDS);
            command.setTtlMs((long) Math.ceil(seconds * 1_000));
        }
        if (request.hasMaxPricePerMile()) {
            command.setMaxPrice(Quantity.PRICE.toStoredMaximum("max_price_per_mile", request.getMaxPricePerMile()));
        }
        return sendCommand(router, request.getTruckId(), command);
    }

    /** Throws if {@code request} is invalid. */
    public static CompletableFuture<HoldResponse> releaseHold(
            UpdateRouter router, ReleaseRequest request, Caller caller) {
        return sendCommand(
                router,
                request.getTruckId(),
                createCommand(request.getHoldId(), caller).setRelease(true));
    }

    static Status describeRefusal(HoldRefusal refusal, String truckId, HoldCommand command) {
        String truck = "truck_id \"%s\"".formatted(truckId);
        String hold = "hold_id \"%s\"".formatted(command.getHoldId().toStringUtf8());
        return switch (refusal) {
            case TRUCK_ABSENT -> Status.NOT_FOUND.withDescription(truck + " does not exist");
            case TRUCK_HELD -> Status.ALREADY_EXISTS.withDescription(truck + " is held under another hold_id");
            case TRUCK_UNAVAILABLE -> Status.FAILED_PRECONDITION.withDescription(truck + " is unavailable");
            case POSITION_EXPIRED -> Status.FAILED_PRECONDITION.withDescription(truck + " has an expired position");
            case PRICE_EXCEEDED ->
                Status.FAILED_PRECONDITION.withDescription("%s costs more than max_price_per_mile, which is %s"
                        .formatted(truck, Quantity.PRICE.toDecimal(command.getMaxPrice())));
            case ID_ENDED ->
                Status.FAILED_PRECONDITION.withDescription(
                        hold + " has expired or was released; draw a new one for a new hold");
            case OTHER_SUBJECT ->
                Status.PERMISSION_DENIED.withDescription(
                        hold + " belongs to another subject, and only that or an admin can extend or release it");
            case TOO_MANY_ENDED_IDS ->
                Status.RESOURCE_EXHAUSTED.withDescription(truck
                        + " or its partition has had too many holds and releases in the last hour, and takes no "
                        + (command.getRelease() ? "release for a truck that does not exist" : "new hold"));
            case MEMORY_EXHAUSTED ->
                Status.RESOURCE_EXHAUSTED.withDescription("a node has no memory for " + hold
                        + "; raise heap_mb of the node that status names, or add nodes");
            case UNRECOGNIZED ->
                Status.INTERNAL.withDescription("the partition has refused " + hold + " for an unknown cause");
        };
    }

    private static HoldCommand.Builder createCommand(String holdId, Caller caller) {
        ByteString subject = ByteString.copyFromUtf8(caller.subject());
        if (subject.size() > RowExtensions.MAX_SUBJECT_BYTES) {
            subject = ByteString.copyFromUtf8("sha256:" + Hashing.sha256().hashBytes(subject.toByteArray()));
        }
        return HoldCommand.newBuilder()
                .setHoldId(UpdateValidator.validateName("hold_id", holdId, RowExtensions.MAX_HOLD_ID_BYTES))
                .setSubject(subject)
                .setAdmin(caller.allows(Scope.ADMIN));
    }

    private static CompletableFuture<HoldResponse> sendCommand(
            UpdateRouter router, String truckId, HoldCommand.Builder command) {
        UpdateRequest request = UpdateRequest.newBuilder()
                .addUpdates(Update.newBuilder().setTruckId(truckId))
                .build();
        FieldUpdate update = FieldUpdate.newBuilder().setHold(command).build();
        return router.applyUpdates(request, _ -> update).thenApply(response -> {
            UpdateResult result = response.getResults(0);
            if (result.hasError()) {
                throw Status.Code.valueOf(result.getError().getCode())
                        .toStatus()
                        .withDescription(result.getError().getMessage())
                        .asRuntimeException();
            }
            return HoldResponse.newBuilder()
                    .setTruckId(truckId)
                    .setPartition(result.getPartition())
                    .setSequence(result.getSequence())
                    .build();
        });
    }
}

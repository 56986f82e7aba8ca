package com.dellwyn.skyline.server.gateway;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.api.json.JsonReader;
import com.dellwyn.skyline.server.gateway.admission.RequestAdmission;
import com.dellwyn.skyline.server.gateway.admission.RequestBudget;
import com.dellwyn.skyline.server.model.Statuses;
import com.dellwyn.skyline.server.router.Fleet;
import com.dellwyn.skyline.server.router.UpdateRouter;
import com.dellwyn.skyline.server.security.Caller;
import com.dellwyn.skyline.server.security.Scope;
import com.fasterxml.jackson.databind.JsonNode;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The updates of one request. An update that cannot be decoded gets its error here, and does not fail the others. */
final class UpdateBatch {
    private static final int HEAP_BYTES_PER_UPDATE = 256;
    private static final int HEAP_BYTES_PER_LIST_ENTRY = 64;

    private final UpdateRequest.Builder decoded;
    private final SortedMap<Integer, UpdateResult> errorsByIndex = new TreeMap<>();
    private int jsonUpdateCount;

    private UpdateBatch(UpdateRequest.Builder header) {
        decoded = header;
    }

    /** Decodes one update at a time, and charges each to the budget of {@code context} before it reads the next. */
    static UpdateBatch decodeJson(byte[] json, ServiceRequestContext context) {
        UpdateBatch batch = new UpdateBatch(UpdateRequest.newBuilder());
        JsonNode header = JsonReader.parseTree(json, Map.of("updates", update -> batch.addJsonUpdate(update, context)));
        // Reports every other field, and any other type of request or of updates.
        JsonReader.mergeObject(header, batch.decoded);
        UpdateRouter.checkUpdateCount(batch.jsonUpdateCount);
        return batch;
    }

    static UpdateBatch decodeProtobuf(UpdateRequest request) {
        UnknownFields.requireNoneAtTopLevel(request);
        UpdateRouter.checkUpdateCount(request.getUpdatesCount());
        UpdateBatch batch = new UpdateBatch(request.toBuilder().clearUpdates());
        for (int index = 0; index < request.getUpdatesCount(); index++) {
            Update update = request.getUpdates(index);
            try {
                UnknownFields.requireNoneAtTopLevel(update);
                update.getFixesList().forEach(UnknownFields::requireNoneAtTopLevel);
                UnknownFields.requireNoneAtTopLevel(update.getFieldTimesMs());
                UnknownFields.requireNoneAtTopLevel(update.getTags());
                UnknownFields.requireNoneAtTopLevel(update.getSourcePosition());
                batch.decoded.addUpdates(update);
            } catch (StatusRuntimeException e) {
                batch.addError(index, update.getTruckId(), e);
            }
        }
        return batch;
    }

    CompletableFuture<UpdateResponse> applyTo(
            Fleet fleet, ApiMetrics metrics, RequestAdmission admission, ServiceRequestContext context) {
        UpdateRequest request = decoded.build();
        Caller caller = AccessControl.getCaller(context);
        UpdateTimer.Attempt attempt = metrics.startAttempt(request);
        return admission
                .runUpdates(context, request, fleet::guessPartition, part -> {
                    attempt.onAdmission();
                    return caller.allows(Scope.WRITE)
                            ? fleet.applyUpdates(part)
                            : fleet.applyCarrierUpdates(part, caller.carrierId());
                })
                .whenComplete((response, _) -> attempt.onResponse(response))
                .thenApply(response -> markInvalidUpdates(request, response, fleet))
                .exceptionallyCompose(failure -> splitRefusal(request, failure, fleet))
                .thenApply(this::insertErrors)
                .whenComplete((response, failure) -> {
                    if (failure == null) {
                        metrics.countResults(response);
                    } else {
                        metrics.countFailures(
                                Status.fromThrowable(failure).getCode().name(),
                                decoded.getUpdatesCount() + errorsByIndex.size());
                    }
                });
    }

    /** Returns a result per update if {@code failure} refuses a request that has invalid updates, else {@code failure}. */
    private CompletableFuture<UpdateResponse> splitRefusal(UpdateRequest request, Throwable failure, Fleet fleet) {
        Status status = Status.fromThrowable(failure);
        if (status.getCode() != Status.Code.RESOURCE_EXHAUSTED) {
            return CompletableFuture.failedFuture(failure);
        }
        UpdateResponse.Builder refusals = UpdateResponse.newBuilder();
        request.getUpdatesList().forEach(update -> refusals.addResults(createErrorResult(update.getTruckId(), status)));
        UpdateResponse response = markInvalidUpdates(request, refusals.build(), fleet);
        return errorsByIndex.isEmpty() && response.getResultsList().stream().allMatch(UpdateBatch::isRefusal)
                ? CompletableFuture.failedFuture(failure)
                : CompletableFuture.completedFuture(response);
    }

    /** Admission precedes validation, but a client must not retry an update that is invalid. */
    private static UpdateResponse markInvalidUpdates(UpdateRequest request, UpdateResponse response, Fleet fleet) {
        if (response.getResultsList().stream().noneMatch(UpdateBatch::isRefusal)) {
            return response;
        }
        UpdateResponse.Builder updatedResponse = response.toBuilder();
        fleet.findInvalidUpdates(request).forEach((index, status) -> {
            if (isRefusal(response.getResults(index))) {
                updatedResponse.setResults(
                        index, createErrorResult(request.getUpdates(index).getTruckId(), status));
            }
        });
        return updatedResponse.build();
    }

    private static boolean isRefusal(UpdateResult result) {
        return result.getError().getCode().equals(Status.Code.RESOURCE_EXHAUSTED.name());
    }

    private static UpdateResult createErrorResult(String truckId, Status status) {
        return UpdateResult.newBuilder()
                .setTruckId(truckId)
                .setError(Statuses.toError(status))
                .build();
    }

    private void addJsonUpdate(JsonNode update, ServiceRequestContext context) {
        int index = jsonUpdateCount++;
        if (index >= UpdateRouter.MAX_REQUEST_UPDATE_COUNT) {
            return;
        }
        String truckId = update.path("truck_id").asText("");
        long textLength = (long) truckId.length()
                + update.path("equipment").asText("").length()
                + update.path("carrier_id").asText("").length();
        for (JsonNode tag : update.path("tags")) {
            textLength += tag.asText("").length();
        }
        RequestBudget.addDecodedBytes(
                context,
                HEAP_BYTES_PER_UPDATE
                        + (long) HEAP_BYTES_PER_LIST_ENTRY
                                * (update.path("fixes").size()
                                        + update.path("tags").size())
                        + Character.BYTES * textLength);
        try {
            decoded.addUpdates(JsonReader.readUpdate(update));
        } catch (StatusRuntimeException e) {
            addError(index, truckId, e);
        }
    }

    private void addError(int index, String truckId, StatusRuntimeException failure) {
        errorsByIndex.put(index, createErrorResult(truckId, failure.getStatus()));
    }

    private UpdateResponse insertErrors(UpdateResponse response) {
        if (errorsByIndex.isEmpty()) {
            return response;
        }
        List<UpdateResult> results = new ArrayList<>(response.getResultsList());
        errorsByIndex.forEach(results::add);
        return UpdateResponse.newBuilder().addAllResults(results).build();
    }
}

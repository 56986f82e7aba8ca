package com.dellwyn.skyline.server.gateway.admission;

import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateRequest;
import com.dellwyn.skyline.api.UpdateResponse;
import com.dellwyn.skyline.api.UpdateResult;
import com.dellwyn.skyline.server.model.Statuses;
import io.grpc.Status;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A request's updates for overloaded partitions, and its other ones. All updates of one truck are in the same part. */
final class SplitRequest {
    final UpdateRequest limitedPart;
    final UpdateRequest otherPart;
    private final BitSet limitedIndices = new BitSet();

    SplitRequest(UpdateRequest request, Predicate<Update> isLimited) {
        UpdateRequest.Builder limited = request.toBuilder().clearUpdates();
        UpdateRequest.Builder other = request.toBuilder().clearUpdates();
        Map<String, Boolean> isLimitedByTruckId = new HashMap<>();
        for (int index = 0; index < request.getUpdatesCount(); index++) {
            Update update = request.getUpdates(index);
            limitedIndices.set(
                    index, isLimitedByTruckId.computeIfAbsent(update.getTruckId(), _ -> isLimited.test(update)));
            (limitedIndices.get(index) ? limited : other).addUpdates(update);
        }
        limitedPart = limited.build();
        otherPart = other.build();
    }

    /** The failure of one part becomes the result of each of its updates. The result fails only if both parts do. */
    CompletableFuture<UpdateResponse> mergeResponses(
            CompletableFuture<UpdateResponse> limited, CompletableFuture<UpdateResponse> other) {
        return CompletableFuture.allOf(limited, other).exceptionally(_ -> null).thenCompose(_ -> {
            if (limited.isCompletedExceptionally() && other.isCompletedExceptionally()) {
                Status.Code code = Status.fromThrowable(limited.exceptionNow()).getCode();
                // RESOURCE_EXHAUSTED promises that no update was applied.
                return code == Status.Code.RESOURCE_EXHAUSTED ? other : limited;
            }
            Iterator<UpdateResult> limitedResults =
                    listResults(limitedPart, limited).iterator();
            Iterator<UpdateResult> otherResults = listResults(otherPart, other).iterator();
            UpdateResponse.Builder merged = UpdateResponse.newBuilder();
            for (int index = 0; limitedResults.hasNext() || otherResults.hasNext(); index++) {
                merged.addResults((limitedIndices.get(index) ? limitedResults : otherResults).next());
            }
            return CompletableFuture.completedFuture(merged.build());
        });
    }

    private static List<UpdateResult> listResults(UpdateRequest part, CompletableFuture<UpdateResponse> response) {
        if (!response.isCompletedExceptionally()) {
            return response.resultNow().getResultsList();
        }
        UpdateResult.Builder result =
                UpdateResult.newBuilder().setError(Statuses.toError(Status.fromThrowable(response.exceptionNow())));
        return part.getUpdatesList().stream()
                .map(update -> result.setTruckId(update.getTruckId()).build())
                .toList();
    }
}

package com.dellwyn.skyline.client;

import com.dellwyn.skyline.api.Error;
import com.dellwyn.skyline.api.Update;
import com.dellwyn.skyline.api.UpdateResult;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An update that has no final result yet. */
final class PendingUpdate {
    private static final Set<String> NOT_APPLIED_CODES =
            Set.of("INVALID_ARGUMENT", "NOT_FOUND", "RESOURCE_EXHAUSTED", "UNAUTHENTICATED", "PERMISSION_DENIED");
    private static final Error QUEUE_TIMEOUT = Failures.toError(Status.DEADLINE_EXCEEDED.withDescription(
            "the gateways did not acknowledge the earlier updates within the timeout"));

    final long deadlineNanos;

    /** Why the update must not be sent, if so. */
    final @Nullable Error encodingError;

    private final UpdateNumbers numbers;
    private final Runnable retryListener;
    private final Consumer<UpdateResult> resultListener;
    private Update update;
    private Error lastError = QUEUE_TIMEOUT;
    private boolean possiblyApplied;
    private boolean wasSent;

    /** The {@code update_number} of the last attempt, or -1. */
    private long sentNumber = -1;

    PendingUpdate(
            Update update,
            UpdateNumbers numbers,
            long deadlineNanos,
            Runnable retryListener,
            Consumer<UpdateResult> resultListener) {
        this.retryListener = () -> callListener(retryListener);
        this.resultListener = result -> callListener(() -> resultListener.accept(result));
        this.update = update.hasUpdateNumber() || update.hasFirstSentAtMs()
                ? update.toBuilder().clearUpdateNumber().clearFirstSentAtMs().build()
                : update;
        this.numbers = numbers;
        this.deadlineNanos = deadlineNanos;
        encodingError = findEncodingError(update);
    }

    /** Returns another attempt of {@code abandoned}, which has the deadline of this update and reports no result. */
    PendingUpdate createRepetition(Update abandoned) {
        var repetition = new PendingUpdate(abandoned, numbers, deadlineNanos, () -> {}, result -> {});
        repetition.possiblyApplied = true;
        repetition.wasSent = true;
        return repetition;
    }

    boolean hasTime() {
        return update.hasObservedAtMs();
    }

    /** Returns the message of the next attempt. The first call assigns its number, and its send time if that is known. */
    Update prepareUpdate() {
        wasSent = true;
        update = numbers.assignNumber(update);
        if (lacksSendTime()) {
            setSendTime(numbers.estimateClusterTimeMs());
        }
        Update attempt = numbers.attachAbandonedNumber(update);
        sentNumber = attempt.hasUpdateNumber() ? attempt.getUpdateNumber() : -1;
        return attempt;
    }

    boolean shouldRetry(UpdateResult result, long nowNanos) {
        if (result.hasClusterTimeMs()) {
            numbers.recordClusterTime(result.getClusterTimeMs());
            if (update.hasUpdateNumber() && !canChangeSendTime()) {
                return false;
            }
        }
        return result.hasError() && RetryPolicy.isRetryable(result.getError().getCode()) && !isExpired(nowNanos);
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - deadlineNanos >= 0;
    }

    /** Notes the result of an attempt that will be repeated. */
    void recordAttempt(UpdateResult result) {
        if (!result.hasClusterTimeMs()) {
            possiblyApplied |= !NOT_APPLIED_CODES.contains(result.getError().getCode());
        } else if (update.hasUpdateNumber() && canChangeSendTime()) {
            setSendTime(result.getClusterTimeMs());
        }
        if (result.hasError()) {
            lastError = result.getError();
        }
        if (possiblyApplied) {
            retryListener.run();
        }
    }

    void completeAtTimeout() {
        complete(createFailure(lastError));
    }

    /** Reports the result. A code that means "not applied" is reported only if that holds for every attempt. */
    void complete(UpdateResult result) {
        if (update.hasUpdateNumber()) {
            numbers.releaseNumber(update.getUpdateNumber());
        }
        Error error = result.getError();
        if (!result.hasError()) {
            if (sentNumber >= 0) {
                numbers.recordAcknowledged(update.getTruckId(), sentNumber);
            }
        } else if (possiblyApplied || !NOT_APPLIED_CODES.contains(error.getCode())) {
            if (update.getFirstSentAtMs() != 0) {
                numbers.recordAbandoned(update);
            } else if (hasTime() && wasSent && !error.getCode().equals("INVALID_ARGUMENT")) {
                numbers.abandonedTimedUpdates.addUpdate(update);
            }
        }
        if (possiblyApplied && NOT_APPLIED_CODES.contains(error.getCode())) {
            String message = UpdateWriter.REFUSED_RETRY_PREFIX + error.getCode() + ": " + error.getMessage();
            resultListener.accept(createFailure(Failures.toError(Status.UNAVAILABLE.withDescription(message))));
        } else {
            resultListener.accept(result);
        }
    }

    UpdateResult createFailure(Error error) {
        return UpdateResult.newBuilder()
                .setTruckId(update.getTruckId())
                .setError(error)
                .build();
    }

    private static void callListener(Runnable call) {
        var unused = Listeners.tryCall(call, "The writer continues");
    }

    private boolean lacksSendTime() {
        return update.hasUpdateNumber() && update.getFirstSentAtMs() == 0;
    }

    /** Attempts with different send times could both apply. */
    private boolean canChangeSendTime() {
        return !possiblyApplied || lacksSendTime();
    }

    private void setSendTime(long timeMs) {
        if (timeMs != 0) {
            update = update.toBuilder().setFirstSentAtMs(timeMs).build();
            possiblyApplied = false;
        }
    }

    private static @Nullable Error findEncodingError(Update update) {
        try {
            Utf8Fields.requireEncodable("truck_id", update.getTruckId());
            Utf8Fields.requireEncodable("equipment", update.getEquipment());
            Utf8Fields.requireEncodable("carrier_id", update.getCarrierId());
            update.getTags().getNamesList().forEach(tag -> Utf8Fields.requireEncodable("tags", tag));
            return null;
        } catch (StatusRuntimeException e) {
            return Failures.toError(e.getStatus());
        }
    }
}
